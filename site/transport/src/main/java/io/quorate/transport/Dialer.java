package io.quorate.transport;

import io.grpc.ManagedChannel;
import io.grpc.netty.shaded.io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.shaded.io.netty.channel.ChannelOption;
import io.grpc.netty.shaded.io.netty.channel.EventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.MultiThreadIoEventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.WriteBufferWaterMark;
import io.grpc.netty.shaded.io.netty.channel.nio.NioIoHandler;
import io.grpc.netty.shaded.io.netty.channel.socket.nio.NioSocketChannel;
import io.grpc.netty.shaded.io.netty.util.ReferenceCountUtil;
import io.grpc.netty.shaded.io.netty.util.concurrent.DefaultThreadFactory;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import java.util.logging.Logger;
import javax.net.ssl.SSLException;

/**
 * Makes a client's {@link Channels}, on threads that end when it is closed. gRPC's shared threads linger
 * in native code, and a JVM that exits waits 300 ms for such threads.
 */
public final class Dialer implements AutoCloseable {
    /** One for each site of the usual federation, so that their handshakes and uploads run side by side. */
    private static final int THREADS = 4;

    /**
     * gRPC renews a window when half is used, so this carries 100 to 200 MB/s from each site over a round trip of 80 ms.
     * A download whose disk is slower than its link holds this much memory.
     */
    private static final int WINDOW_BYTES = 16 << 20;

    /** With Netty's 64 KiB, an upload goes through the whole pipeline and to the kernel for every few records of TLS. */
    private static final WriteBufferWaterMark UNSENT_BYTES = new WriteBufferWaterMark(256 << 10, 512 << 10);

    /**
     * If a caller is interrupted before its channel has found the address, gRPC cancels the call, still tries to send it,
     * and logs a stack trace here. The field keeps the logger, and so its filter, from being collected.
     */
    private static final Logger BLOCKING_CALLS = Logger.getLogger("io.grpc.stub.ClientCalls$ThreadlessExecutor");

    static {
        BLOCKING_CALLS.setFilter(entry -> !(entry.getThrown() instanceof IllegalStateException));
    }

    private final Identity self;
    private final List<ManagedChannel> channels = new CopyOnWriteArrayList<>();
    private final EventLoopGroup threads = new MultiThreadIoEventLoopGroup(
            THREADS, new DefaultThreadFactory("quorate-network", true), NioIoHandler.newFactory());

    public Dialer(Identity self) {
        this.self = self;
    }

    /** Loads the TLS library, which takes a while the first time. Optional. */
    public static void warmUp() {
        try {
            ReferenceCountUtil.release(GrpcSslContexts.forClient()
                    .trustManager(new PinnedTrust(certificate -> false, "nobody"))
                    .build());
        } catch (SSLException e) {
            throw new IllegalStateException("TLS is not available", e);
        }
    }

    public ManagedChannel toSite(SiteEntry site) {
        return toSite(site, epoch -> {});
    }

    /** The listener is told of each answer that names an epoch. */
    public ManagedChannel toSite(SiteEntry site, IntConsumer claimedEpoch) {
        ManagedChannel channel = Channels.builder(self, site)
                .intercept(EpochHeader.hearing(claimedEpoch))
                .flowControlWindow(WINDOW_BYTES)
                .withOption(ChannelOption.WRITE_BUFFER_WATER_MARK, UNSENT_BYTES)
                .eventLoopGroup(threads)
                .channelType(NioSocketChannel.class)
                .build();
        channels.removeIf(ManagedChannel::isTerminated);
        channels.add(channel);
        return channel;
    }

    /** Ends its channels too. */
    @Override
    public void close() {
        channels.forEach(ManagedChannel::shutdownNow);
        try {
            // A channel may still be starting to connect, and logs stack traces if it finds the threads gone.
            for (ManagedChannel channel : channels) {
                channel.awaitTermination(1, TimeUnit.SECONDS);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        threads.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly(1, TimeUnit.SECONDS);
    }
}
