package io.quorate.transport;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.net.HostAndPort;
import io.grpc.ServerBuilder;
import io.grpc.ServerCredentials;
import io.grpc.TlsServerCredentials;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import java.net.InetSocketAddress;

/** A site's one listening port. Only the federation's members get past the handshake. */
public final class Servers {
    // Far more than a client's long polls and transfers need, and a bound on what one connection can pin.
    private static final int MAX_CALLS_PER_CONNECTION = 256;

    // Frees the connection, and the calls, of a caller that vanished. A live peer is never this quiet.
    private static final long QUIET_SECONDS = 60;

    private Servers() {}

    public static ServerBuilder<?> builder(Identity self, FederationFile file, HostAndPort listen) {
        Gatekeeper gatekeeper = new Gatekeeper(file);
        ServerCredentials credentials = TlsServerCredentials.newBuilder()
                .keyManager(Transport.keyManager(self))
                .trustManager(new PinnedTrust(gatekeeper.certificates(), "any member of the federation"))
                .clientAuth(TlsServerCredentials.ClientAuth.REQUIRE)
                .build();
        return NettyServerBuilder.forAddress(new InetSocketAddress(listen.getHost(), listen.getPort()), credentials)
                .flowControlWindow(Transport.WINDOW_BYTES)
                .maxInboundMessageSize(Transport.MAX_MESSAGE_BYTES)
                .maxConcurrentCallsPerConnection(MAX_CALLS_PER_CONNECTION)
                .keepAliveTime(QUIET_SECONDS, SECONDS)
                .intercept(gatekeeper);
    }
}
