package io.quorate.transport;

import com.google.protobuf.ByteString;
import io.grpc.Attributes;
import io.grpc.Grpc;
import io.grpc.ServerTransportFilter;
import io.grpc.netty.shaded.io.netty.channel.Channel;
import io.grpc.netty.shaded.io.netty.channel.ChannelHandlerContext;
import io.grpc.netty.shaded.io.netty.channel.ChannelInboundHandlerAdapter;
import io.grpc.netty.shaded.io.netty.channel.ServerChannel;
import io.grpc.netty.shaded.io.netty.channel.socket.nio.NioServerSocketChannel;
import io.quorate.protocol.model.ClientRole;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Bounds a site's connections. A newcomer is never turned away, or whoever came first could keep the door shut:
 * the oldest connection of whoever has too many is closed instead. Thread-safe.
 */
final class Doorman extends ServerTransportFilter {
    /** Far more than all members begin within one round trip, and some tens of MB of TLS buffers. */
    static final int MAX_HANDSHAKES = 512;

    /** Each running command has one, and a full queue of jobs may have 288 commands waiting. */
    static final int MAX_PER_CLIENT = 512;

    /** Each may hold some tens of KB of TLS buffers, which no call is charged for. */
    static final int MAX_OF_ALL_CLIENTS = 4 * MAX_PER_CLIENT;

    /** A site has one, and up to six while it dials. A revoked client needs only to be told so. */
    static final int MAX_PER_OTHER = 16;

    /** An IPv4 address, or the half of an IPv6 address that its owner cannot choose. */
    private static final int ORIGIN_BYTES = 8;

    private record Ends(SocketAddress remote, SocketAddress local) {
        static Ends of(Attributes transport) {
            return new Ends(
                    transport.get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR), transport.get(Grpc.TRANSPORT_ATTR_LOCAL_ADDR));
        }
    }

    private record Handshake(Channel channel, ByteString origin) {}

    private final Members members;

    // Both hold the oldest connection first.
    private final Map<Ends, Handshake> handshakes = new LinkedHashMap<>();
    private final Map<Caller, Map<Ends, Channel>> admitted = new HashMap<>();

    Doorman(Members members) {
        this.members = members;
    }

    /** gRPC tells of a connection only after its handshake, so they are counted where they are accepted. */
    ServerChannel newListener() {
        ServerChannel listener = new NioServerSocketChannel();
        listener.pipeline().addFirst(new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object accepted) {
                arrive((Channel) accepted);
                context.fireChannelRead(accepted);
            }
        });
        return listener;
    }

    @Override
    public synchronized Attributes transportReady(Attributes transport) {
        Ends ends = Ends.of(transport);
        Optional<Caller> caller = members.identify(transport);
        if (caller.isPresent() && handshakes.containsKey(ends)) {
            Channel channel = handshakes.remove(ends).channel();
            Map<Ends, Channel> own = admitted.computeIfAbsent(caller.get(), first -> new LinkedHashMap<>());
            own.put(ends, channel);
            var unused = channel.closeFuture().addListener(closed -> forget(own.values(), channel));
            if (own.size() > limitOf(caller.get())) {
                closeOldest(own);
            }
            limitAllClients();
        }
        return transport;
    }

    /** Closes the connection that a call came on. */
    synchronized void hangUp(Caller caller, Attributes transport) {
        Optional.ofNullable(admitted.getOrDefault(caller, Map.of()).get(Ends.of(transport)))
                .ifPresent(Doorman::close);
    }

    /** A call's rights are checked when it begins, so whoever loses one must begin all its calls again. */
    synchronized void hangUpAll(Caller caller) {
        admitted.getOrDefault(caller, Map.of()).values().forEach(Doorman::close);
    }

    synchronized void arrive(Channel channel) {
        if (handshakes.size() >= MAX_HANDSHAKES) {
            close(handshakes.remove(oldestOfBusiestOrigin()).channel());
        }
        Handshake handshake = new Handshake(channel, originOf(channel));
        handshakes.put(new Ends(channel.remoteAddress(), channel.localAddress()), handshake);
        var unused = channel.closeFuture().addListener(closed -> forget(handshakes.values(), handshake));
    }

    /** So a flood pushes out only its own handshakes, however fast it comes. */
    private Ends oldestOfBusiestOrigin() {
        Map<ByteString, Integer> counts = new HashMap<>();
        handshakes.values().forEach(each -> counts.merge(each.origin(), 1, Integer::sum));
        int most = Collections.max(counts.values());
        return handshakes.entrySet().stream()
                .filter(each -> counts.get(each.getValue().origin()) == most)
                .findFirst()
                .orElseThrow()
                .getKey();
    }

    private void limitAllClients() {
        List<Map<Ends, Channel>> clients = admitted.entrySet().stream()
                .filter(each -> each.getKey().kind() == Caller.Kind.CLIENT)
                .map(Map.Entry::getValue)
                .toList();
        if (clients.stream().mapToInt(Map::size).sum() > MAX_OF_ALL_CLIENTS) {
            closeOldest(Collections.max(clients, Comparator.comparingInt(Map::size)));
        }
    }

    private static void closeOldest(Map<Ends, Channel> connections) {
        close(connections.remove(connections.keySet().iterator().next()));
    }

    private int limitOf(Caller caller) {
        boolean client = caller.kind() == Caller.Kind.CLIENT && members.roleOf(caller) != ClientRole.REVOKED;
        return client ? MAX_PER_CLIENT : MAX_PER_OTHER;
    }

    private synchronized <T> void forget(Collection<T> connections, T closed) {
        connections.remove(closed);
    }

    private static ByteString originOf(Channel channel) {
        if (!(channel.remoteAddress() instanceof InetSocketAddress remote)) {
            return ByteString.EMPTY;
        }
        byte[] address = remote.getAddress().getAddress();
        return ByteString.copyFrom(address, 0, Math.min(address.length, ORIGIN_BYTES));
    }

    /** Past the pipeline, whose handlers would wait for the other end to finish its calls or to say goodbye. */
    private static void close(Channel channel) {
        channel.eventLoop().execute(() -> channel.unsafe().close(channel.newPromise()));
    }
}
