package io.quorate.exchange;

import com.google.common.collect.Lists;
import com.google.common.math.IntMath;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The way to one holder, which all of a machine's pulls share. The holder has a few of their requests at a time, and the
 * others wait here. So a holder that slows down is asked less, and nothing is ever asked twice on one connection. Thread-safe.
 */
final class Link {
    private static final Logger LOG = LoggerFactory.getLogger(Link.class);

    /** One is read while others are on their way. */
    static final int MOST_CALLS = 4;

    private static final long FIRST_PAUSE_MILLIS = 20;
    private static final long LONGEST_PAUSE_MILLIS = 2_000;

    /** A connection that is silent for so long is closed, in case something on its path has forgotten it. */
    private static final int SILENCE_SECONDS = 60;

    /** Compared by identity. */
    static final class Call {
        private final Question question;
        private final Consumer<ByteBuffer> onReply;
        private boolean withdrawn;

        private Call(Question question, Consumer<ByteBuffer> onReply) {
            this.question = question;
            this.onReply = onReply;
        }
    }

    private final class Caller extends Connection {
        private int silences;

        Caller() {
            super(network, false, Request.LARGEST_REPLY_BYTES);
        }

        @Override
        void admitted() {
            connected(this);
        }

        @Override
        void received(long number, ByteBuffer body) throws IOException {
            silences = 0;
            // Under no lock, since a pull holds its own while it asks.
            answered(number, body).ifPresent(call -> call.onReply.accept(body));
        }

        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) {
            if (event instanceof IdleStateEvent && losesPatience(++silences)) {
                hangUp();
            }
        }
    }

    private final Holder holder;
    private final ExchangeSettings.Network network;
    private final Bootstrap bootstrap;
    private final Deque<Call> waiting = new ArrayDeque<>();
    private final Map<Long, Call> sent = new LinkedHashMap<>();

    /** Null unless it is admitted. */
    private Caller connection;

    /** Whether there is a connection, an attempt, or a pause before one. */
    private boolean active;

    private long numbers;
    private long pauseMillis = FIRST_PAUSE_MILLIS;

    /** In silences. It doubles, so that even the slowest holder gets to answer. */
    private int patience = 1;

    Link(Holder holder, ExchangeSettings.Network network, EventLoopGroup loops) {
        this.holder = holder;
        this.network = network;
        bootstrap = new Bootstrap()
                .group(loops)
                .channel(NioSocketChannel.class)
                .option(ChannelOption.TCP_NODELAY, true)
                .option(ChannelOption.SO_KEEPALIVE, true)
                .option(ChannelOption.ALLOCATOR, Server.BUFFERS)
                .option(ChannelOption.RCVBUF_ALLOCATOR, new AdaptiveRecvByteBufAllocator(64, 2048, 256 * 1024))
                .handler(new ChannelInitializer<Channel>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        channel.pipeline().addLast(new IdleStateHandler(SILENCE_SECONDS, 0, 0), new Caller());
                    }
                });
    }

    /** The reply comes on another thread, and is never {@link Reply.Status#LATER}. */
    synchronized Call ask(Question question, Consumer<ByteBuffer> onReply) {
        Call call = new Call(question, onReply);
        waiting.add(call);
        if (!active) {
            active = true;
            dialAfter(0);
        }
        sendWaiting();
        return call;
    }

    synchronized void withdraw(Call call) {
        call.withdrawn = true;
        waiting.remove(call);
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    private void dialAfter(long millis) {
        try {
            bootstrap.config().group().schedule(this::dial, millis, TimeUnit.MILLISECONDS);
        } catch (RejectedExecutionException closed) {
            waiting.clear();
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    private void dial() {
        synchronized (this) {
            active = !waiting.isEmpty();
            if (!active) {
                return;
            }
        }
        ChannelFuture attempt = bootstrap.connect(holder.host(), holder.port());
        attempt.addListener(unused -> {
            if (attempt.isSuccess()) {
                attempt.channel().closeFuture().addListener(closed -> disconnected());
            } else {
                LOG.debug("Cannot reach {}", holder, attempt.cause());
                disconnected();
            }
        });
    }

    private synchronized void connected(Caller caller) {
        connection = caller;
        sendWaiting();
    }

    private synchronized void disconnected() {
        connection = null;
        Lists.reverse(List.copyOf(sent.values())).stream()
                .filter(call -> !call.withdrawn)
                .forEach(waiting::addFirst);
        sent.clear();
        dialAfter(ThreadLocalRandom.current().nextLong(pauseMillis / 2, pauseMillis + 1));
        pauseMillis = Math.min(2 * pauseMillis, LONGEST_PAUSE_MILLIS);
    }

    /** Only the connection's own thread sends, so that numbers arrive in order. */
    private void sendWaiting() {
        Caller caller = connection;
        if (caller == null || sent.size() == MOST_CALLS || waiting.isEmpty()) {
            return;
        }
        if (!caller.channel.eventLoop().inEventLoop()) {
            try {
                caller.channel.eventLoop().execute(this::sendWaitingNow);
            } catch (RejectedExecutionException closed) {
                waiting.clear();
            }
            return;
        }
        while (caller.equals(connection) && sent.size() < MOST_CALLS && !waiting.isEmpty()) {
            Call call = waiting.remove();
            sent.put(++numbers, call);
            ByteBuffer body = ByteBuffer.allocate(call.question.bytes());
            call.question.writeTo(body);
            caller.send(caller.seal(numbers, body));
        }
    }

    private synchronized void sendWaitingNow() {
        sendWaiting();
    }

    private synchronized Optional<Call> answered(long number, ByteBuffer body) throws ProtocolException {
        Call call = sent.remove(number);
        if (call == null) {
            throw new ProtocolException("a reply was not asked for");
        }
        pauseMillis = FIRST_PAUSE_MILLIS;
        boolean later = body.get(0) == Reply.Status.LATER.code();
        if (later && !call.withdrawn) {
            waiting.add(call);
        }
        sendWaiting();
        return later || call.withdrawn ? Optional.empty() : Optional.of(call);
    }

    private synchronized boolean losesPatience(int silences) {
        if (sent.isEmpty()) {
            patience = 1;
            return true;
        }
        boolean loses = silences >= patience;
        patience = loses ? IntMath.saturatedMultiply(patience, 2) : patience;
        return loses;
    }
}
