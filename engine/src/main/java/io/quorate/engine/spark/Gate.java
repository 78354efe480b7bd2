package io.quorate.engine.spark;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.util.ReferenceCountUtil;
import java.lang.reflect.Field;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.apache.spark.SparkEnv;
import org.apache.spark.network.protocol.Message;
import org.apache.spark.network.server.AbstractAuthRpcHandler;
import org.apache.spark.network.server.TransportChannelHandler;
import org.apache.spark.network.server.TransportServer;

/**
 * Lets nothing but the handshake through a connection to one of Spark's ports, until the caller has shown the secret.
 * Spark itself asks for it only before calls: it hands anyone the driver's files, and buffers frames of up to 2 GB.
 * The gate then leaves the connection, and costs nothing more.
 *
 * <p>Spark has no hook for this, so its private fields are read. If an upgrade renames one, the engine does not start.
 */
final class Gate extends ChannelInboundHandlerAdapter {
    /** A handshake takes under 1 KiB. */
    private static final int MOST_BYTES = 16 * 1024;

    /** Twice what a caller waits for its handshake before it gives up by itself. */
    private static final int MOST_SECONDS = 60;

    private final Meter meter = new Meter();
    private AbstractAuthRpcHandler handshake;
    private Future<?> deadline;

    private Gate() {}

    /** The port for calls. An executor has none. */
    static void guardCalls(SparkEnv environment) {
        guard(environment, field(environment.rpcEnv(), "server"));
    }

    static void guardBlocks(SparkEnv environment) {
        guard(environment, field(environment.blockManager().blockTransferService(), "server"));
    }

    private static void guard(SparkEnv environment, Object server) {
        if (environment.securityManager().isAuthenticationEnabled()) {
            ((TransportServer) server)
                    .channelFuture()
                    .channel()
                    .pipeline()
                    .addFirst(new ChannelInboundHandlerAdapter() {
                        @Override
                        public void channelRead(ChannelHandlerContext context, Object accepted) {
                            ((Channel) accepted).pipeline().addLast(new Fitter());
                            context.fireChannelRead(accepted);
                        }
                    });
        }
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        ChannelPipeline pipeline = context.pipeline();
        handshake = (AbstractAuthRpcHandler)
                field(pipeline.get(TransportChannelHandler.class).getRequestHandler(), "rpcHandler");
        pipeline.addFirst(meter);
        deadline = context.executor().schedule(() -> hangUp(context), MOST_SECONDS, TimeUnit.SECONDS);
    }

    /** Also called when the connection ends. */
    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        deadline.cancel(false);
    }

    /** Takes whole frames, before Spark decodes them. Each begins with its type. */
    @Override
    public void channelRead(ChannelHandlerContext context, Object frame) {
        if (!(frame instanceof ByteBuf bytes
                && bytes.isReadable()
                && bytes.getByte(bytes.readerIndex()) == Message.Type.RpcRequest.id())) {
            refuse(context, frame);
            return;
        }
        context.fireChannelRead(frame);
        if (handshake.isAuthenticated()) {
            context.pipeline().remove(meter).remove(this);
        }
    }

    private static void refuse(ChannelHandlerContext context, Object bytes) {
        ReferenceCountUtil.release(bytes);
        hangUp(context);
    }

    private static void hangUp(ChannelHandlerContext context) {
        var unused = context.close();
    }

    private static Object field(Object owner, String name) {
        for (Field field : owner.getClass().getDeclaredFields()) {
            // Scala puts the class's name before that of some private fields.
            if (field.getName().equals(name) || field.getName().endsWith("$$" + name)) {
                try {
                    field.setAccessible(true);
                    return field.get(owner);
                } catch (IllegalAccessException e) {
                    throw new IllegalStateException(e);
                }
            }
        }
        throw new IllegalStateException("this Spark's " + owner.getClass() + " has no field " + name);
    }

    /** Waits until Spark has put its own handlers on a new connection. If the gate does not fit, that is closed. */
    private static final class Fitter extends ChannelInboundHandlerAdapter {
        @Override
        public void channelRegistered(ChannelHandlerContext context) {
            ChannelHandler gate = new Gate();
            if (context.pipeline().addBefore("decoder", "gate", gate).context(gate) == null) {
                hangUp(context);
            }
            context.fireChannelRegistered().pipeline().remove(this);
        }
    }

    private static final class Meter extends ChannelInboundHandlerAdapter {
        private long countedBytes;

        @Override
        public void channelRead(ChannelHandlerContext context, Object bytes) {
            countedBytes += ((ByteBuf) bytes).readableBytes();
            if (countedBytes > MOST_BYTES) {
                refuse(context, bytes);
            } else {
                context.fireChannelRead(bytes);
            }
        }
    }
}
