package io.quorate.exchange;

import com.google.common.collect.Sets;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelProgressiveFuture;
import io.netty.channel.ChannelProgressiveFutureListener;
import io.netty.channel.ChannelProgressivePromise;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves other machines' requests, in the order of their arrival, on a fixed number of threads. A connection has at most
 * {@link Link#MOST_CALLS} of them, and replies that have not left yet have a bound too. Thread-safe.
 */
final class Server {
    private static final Logger LOG = LoggerFactory.getLogger(Server.class);

    /** Two arenas of 4 MiB chunks, and no caches for each thread, so that it holds little more than the replies. */
    static final ByteBufAllocator BUFFERS = new PooledByteBufAllocator(true, 0, 2, 8192, 9, 0, 0, false);

    /** Four for each machine of the largest site. */
    private static final int MOST_CONNECTIONS = 4096;

    /** When more have yet to prove themselves, the oldest is closed. A machine that this hits dials again. */
    static final int MOST_STRANGERS = 256;

    private static final int UNSENT_BYTES = 32 << 20;

    /** A connection that takes no byte for so long loses its replies when others need their room. It then asks again. */
    private static final Duration STUCK = Duration.ofSeconds(2);

    /** A request that has not been answered. */
    private record Asked(Served connection, long number, long sinceNanos) {}

    private final class Served extends Connection {
        private final AtomicInteger calls = new AtomicInteger();
        private final AtomicInteger unsent = new AtomicInteger();
        private volatile long progressNanos;
        private long latestNumber;

        Served() {
            super(network, true, Question.LARGEST_BYTES);
        }

        @Override
        public void channelActive(ChannelHandlerContext context) {
            super.channelActive(context);
            arrived(this);
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            left(this);
        }

        @Override
        void admitted() {
            admit(this);
        }

        @Override
        void received(long number, ByteBuffer body) throws IOException {
            if (number <= latestNumber || calls.incrementAndGet() > Link.MOST_CALLS) {
                throw new ProtocolException("a request is out of turn");
            }
            latestNumber = number;
            accept(this, number, Question.readFrom(body));
        }
    }

    private final ExchangeSettings.Network network;
    private final Store store;
    private final Shares shares;
    private final ExecutorService threads;
    private final ThreadLocal<Replier> repliers;
    private final Semaphore unsentRoom = new Semaphore(UNSENT_BYTES, true);
    private final Channel listener;

    // The monitor guards these. The oldest is first.
    private final Set<Served> strangers = new LinkedHashSet<>();
    private final Set<Served> admitted = new HashSet<>();
    private final Set<Asked> backlog = new LinkedHashSet<>();

    Server(ExchangeSettings.Network network, int threadCount, EventLoopGroup loops, Store store, Shares shares)
            throws IOException {
        this.network = network;
        this.store = store;
        this.shares = shares;
        threads = Executors.newFixedThreadPool(threadCount, Monitors.daemons("serve"));
        repliers = ThreadLocal.withInitial(() -> new Replier(store));
        ServerBootstrap bootstrap = new ServerBootstrap()
                .group(loops)
                .channel(NioServerSocketChannel.class)
                .option(ChannelOption.SO_BACKLOG, MOST_CONNECTIONS)
                .option(ChannelOption.SO_REUSEADDR, true)
                .childOption(ChannelOption.TCP_NODELAY, true)
                .childOption(ChannelOption.SO_KEEPALIVE, true)
                .childOption(ChannelOption.ALLOCATOR, BUFFERS)
                .childHandler(new ChannelInitializer<Channel>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        channel.pipeline().addLast(new Served());
                    }
                });
        listener = bind(bootstrap);
    }

    private Channel bind(ServerBootstrap bootstrap) throws IOException {
        Throwable failure = null;
        for (int port : network.ports()) {
            ChannelFuture bound = bootstrap.bind(network.host(), port).awaitUninterruptibly();
            if (bound.isSuccess()) {
                return bound.channel();
            }
            failure = bound.cause();
        }
        throw new IOException("the exchange cannot listen at " + network, failure);
    }

    int port() {
        return ((InetSocketAddress) listener.localAddress()).getPort();
    }

    private synchronized void arrived(Served connection) {
        strangers.add(connection);
        if (strangers.size() > MOST_STRANGERS) {
            Served oldest = strangers.iterator().next();
            strangers.remove(oldest);
            oldest.hangUp();
        }
    }

    private synchronized void admit(Served connection) {
        if (strangers.remove(connection) && admitted.size() < MOST_CONNECTIONS) {
            admitted.add(connection);
        } else {
            connection.hangUp();
        }
    }

    private synchronized void left(Served connection) {
        strangers.remove(connection);
        admitted.remove(connection);
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The handler throws nothing.
    private void accept(Served connection, long number, Question question) {
        shares.find(question).whenComplete((share, failure) -> {
            // A wait for the resolver is no lag of this machine's.
            Asked asked = new Asked(connection, number, System.nanoTime());
            synchronized (this) {
                backlog.add(asked);
            }
            threads.execute(() -> serve(asked, question, share));
        });
    }

    /** @param share null if it is not known now */
    private void serve(Asked asked, Question question, Optional<Shares.Known> share) {
        Served connection = asked.connection();
        int reserved = 0;
        try {
            while (connection.channel.isActive() && reserved == 0) {
                if (unsentRoom.tryAcquire(Request.LARGEST_REPLY_BYTES, STUCK.toMillis() / 4, TimeUnit.MILLISECONDS)) {
                    reserved = Request.LARGEST_REPLY_BYTES;
                } else {
                    closeStuck();
                }
            }
            if (connection.channel.isActive()) {
                long start = System.nanoTime();
                ByteBuffer reply =
                        share == null ? Reply.Status.LATER.alone() : shares.answer(question, share, repliers::get);
                ByteBuf message = connection.seal(asked.number(), reply);
                store.meters.servingNanos.add(System.nanoTime() - start);
                store.meters.servedBytes.add(reply.limit());
                store.meters.servedRequests.increment();
                reserved -= reply.limit();
                send(connection, message, reply.limit());
            }
        } catch (InterruptedException closing) {
            connection.hangUp();
        } catch (RuntimeException | Error e) {
            LOG.warn("A request broke down, and will be made again", e);
            connection.hangUp();
        } finally {
            unsentRoom.release(reserved);
            synchronized (this) {
                backlog.remove(asked);
            }
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    private void send(Served connection, ByteBuf message, int reservedBytes) {
        if (connection.unsent.get() == 0) {
            connection.progressNanos = System.nanoTime();
        }
        connection.unsent.incrementAndGet();
        connection.calls.decrementAndGet();
        ChannelProgressivePromise sent = connection.channel.newProgressivePromise();
        sent.addListener(new ChannelProgressiveFutureListener() {
            @Override
            public void operationProgressed(ChannelProgressiveFuture future, long progress, long total) {
                connection.progressNanos = System.nanoTime();
            }

            @Override
            public void operationComplete(ChannelProgressiveFuture future) {
                connection.unsent.decrementAndGet();
                unsentRoom.release(reservedBytes);
                if (!future.isSuccess()) {
                    connection.hangUp();
                }
            }
        });
        connection.channel.writeAndFlush(message, sent);
    }

    private void closeStuck() {
        List<Served> connections;
        synchronized (this) {
            connections = List.copyOf(admitted);
        }
        connections.stream()
                .filter(connection ->
                        connection.unsent.get() > 0 && System.nanoTime() - connection.progressNanos > STUCK.toNanos())
                .forEach(Connection::hangUp);
    }

    synchronized Duration backlog() {
        return backlog.stream()
                .findFirst()
                .map(asked -> Duration.ofNanos(System.nanoTime() - asked.sinceNanos()))
                .orElse(Duration.ZERO);
    }

    /** Netty 4.2 may leave connections open when their event loop ends, so they are closed here. */
    void close() {
        listener.close().awaitUninterruptibly();
        threads.shutdownNow();
        List<Served> connections;
        synchronized (this) {
            connections = List.copyOf(Sets.union(strangers, admitted));
        }
        connections.forEach(connection -> connection.channel.close().awaitUninterruptibly());
    }
}
