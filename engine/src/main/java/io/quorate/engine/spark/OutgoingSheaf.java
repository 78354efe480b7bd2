package io.quorate.engine.spark;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.quorate.engine.shuffle.Tying;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import org.apache.spark.network.buffer.ManagedBuffer;
import org.apache.spark.network.util.AbstractFileRegion;

/** A sheaf as Spark's block server sends it: from the files to the socket through one small buffer. It is read once. */
final class OutgoingSheaf extends ManagedBuffer {
    // Makes for few system calls and full packets, and still stays in the processor's cache.
    private static final int BUFFER_BYTES = 256 * 1024;

    private final Tying tying;

    OutgoingSheaf(Tying tying) {
        this.tying = tying;
    }

    @Override
    public long size() {
        return tying.lengthBytes();
    }

    @Override
    public ByteBuffer nioByteBuffer() {
        ByteBuffer whole = ByteBuffer.allocate(tying.lengthBytes());
        tying.fill(whole);
        return whole.flip();
    }

    @Override
    public InputStream createInputStream() {
        return new ByteArrayInputStream(nioByteBuffer().array());
    }

    @Override
    public ManagedBuffer retain() {
        return this;
    }

    @Override
    public ManagedBuffer release() {
        return this;
    }

    @Override
    public Object convertToNetty() {
        return new Region();
    }

    /** Netty's TLS takes no regions. */
    @Override
    public Object convertToNettyForSsl() {
        return Unpooled.wrappedBuffer(nioByteBuffer());
    }

    private final class Region extends AbstractFileRegion {
        /** Null until the connection has sent all that came before. */
        private ByteBuf lent;

        private ByteBuffer unsent = ByteBuffer.allocate(0);
        private long sentBytes;

        @Override
        public long position() {
            return 0;
        }

        @Override
        public long transferred() {
            return sentBytes;
        }

        @Override
        public long count() {
            return size();
        }

        @Override
        public long transferTo(WritableByteChannel target, long position) throws IOException {
            if (lent == null) {
                int bytes = Math.max(tying.leastBufferBytes(), Math.min(BUFFER_BYTES, tying.lengthBytes()));
                lent = PooledByteBufAllocator.DEFAULT.directBuffer(bytes);
                unsent = lent.nioBuffer(0, bytes).limit(0);
            }
            if (!unsent.hasRemaining()) {
                tying.fill(unsent.clear());
                unsent.flip();
            }
            int written = target.write(unsent);
            sentBytes += written;
            return written;
        }

        @Override
        protected void deallocate() {
            if (lent != null) {
                lent.release();
            }
        }
    }
}
