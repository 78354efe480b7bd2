package io.quorate.engine.spark;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.util.ReferenceCountUtil;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.slf4j.MDC;

/**
 * Lets nothing but a handshake through a connection to one of Spark's ports, until the caller has shown the secret. Spark
 * alone buffers 2 GB of a request before it asks for the secret, and logs a stack trace for each refusal.
 *
 * <p>It stands between the handler that cuts frames and the one that decodes them. After the handshake it leaves the
 * connection, and costs nothing more. Only the connection's own thread calls it.
 */
final class HandshakeFilter extends ChannelDuplexHandler {
    /** A handshake takes under 1 KiB, and a few more with TLS. */
    private static final int MOST_BYTES = 16 << 10;

    /** Spark keeps a buffer for each read, so a request that comes byte by byte costs more than its length. */
    private static final int LEAST_BYTES_A_READ = 256;

    /** SASL takes two calls, and one more if the caller tries Spark's own protocol first. */
    private static final int MOST_CALLS = 4;

    /** Twice what a caller waits for an answer before it gives up by itself. */
    static final int MOST_SECONDS = 60;

    /** The first byte of a frame is its type. */
    private static final byte CALL = 3;

    /** {@code log4j2.properties} drops whatever a thread logs while it has this key. */
    private static final String UNLOGGED = "quorate.stranger";

    private final Strangers strangers;
    private final BooleanSupplier isAuthenticated;
    private final Meter meter = new Meter();
    private Future<?> deadline;
    private int calls;

    HandshakeFilter(Strangers strangers, BooleanSupplier isAuthenticated) {
        this.strangers = strangers;
        this.isAuthenticated = isAuthenticated;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        context.pipeline().addFirst(meter);
        deadline = context.executor().schedule(() -> hangUp(context), MOST_SECONDS, TimeUnit.SECONDS);
        strangers.add(context.channel());
    }

    /** Also called when the connection has ended. */
    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        deadline.cancel(false);
        strangers.remove(context.channel());
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object frame) {
        boolean isCall =
                frame instanceof ByteBuf bytes && bytes.isReadable() && bytes.getByte(bytes.readerIndex()) == CALL;
        if (!isCall || ++calls > MOST_CALLS || !context.channel().isOpen()) {
            ReferenceCountUtil.release(frame);
            hangUp(context);
            return;
        }
        MDC.put(UNLOGGED, "true");
        try {
            context.fireChannelRead(frame);
        } finally {
            MDC.remove(UNLOGGED);
        }
        if (isAuthenticated.getAsBoolean()) {
            context.pipeline().remove(meter).remove(this);
        }
    }

    /** Spark would log an answer that the caller does not take. */
    @Override
    public void write(ChannelHandlerContext context, Object answer, ChannelPromise promise) {
        var unused = context.write(answer);
        promise.trySuccess();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        hangUp(context);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        strangers.refused(context.channel());
        context.fireChannelInactive();
    }

    private static void hangUp(ChannelHandlerContext context) {
        var unused = context.close();
    }

    /** Stands first, and counts the bytes as they arrive. */
    private static final class Meter extends ChannelInboundHandlerAdapter {
        private long countedBytes;

        @Override
        public void channelRead(ChannelHandlerContext context, Object bytes) {
            countedBytes += Math.max(LEAST_BYTES_A_READ, ((ByteBuf) bytes).readableBytes());
            if (countedBytes > MOST_BYTES) {
                ReferenceCountUtil.release(bytes);
                hangUp(context);
            } else {
                context.fireChannelRead(bytes);
            }
        }
    }
}
