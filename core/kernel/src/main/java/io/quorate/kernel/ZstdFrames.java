package io.quorate.kernel;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Decodes zstd, and throws unless the input ends where a frame does. The library's own stream is not used, because it
 * reports a normal end if a later frame is cut before it has given any output. The library refuses windows over 128 MiB.
 */
final class ZstdFrames extends InputStream {
    /** Small, since only the garbage collector frees direct buffers. */
    private static final int BUFFER_BYTES = 32 * 1024;

    /** A skippable frame: | this, with any low four bits (4) | length (4) | bytes |, little-endian. */
    private static final int SKIPPABLE = 0x184D2A50;

    private static final int SKIPPABLE_HEADER_BYTES = 8;

    private final InputStream source;
    private final byte[] block = new byte[BUFFER_BYTES];
    private final ByteBuffer input = ByteBuffer.allocateDirect(BUFFER_BYTES)
            .order(ByteOrder.LITTLE_ENDIAN)
            .flip();
    private final ByteBuffer output = ByteBuffer.allocateDirect(BUFFER_BYTES).flip();
    private final ZstdDecompressCtx decoder = new ZstdDecompressCtx();
    private boolean atEndOfFrame = true;
    private boolean hadData;

    ZstdFrames(InputStream source) {
        this.source = source;
    }

    @Override
    public int read() throws IOException {
        return fill() ? output.get() & 0xFF : -1;
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
        if (length > 0 && !fill()) {
            return -1;
        }
        int count = Math.min(length, output.remaining());
        output.get(target, offset, count);
        return count;
    }

    @Override
    public void close() throws IOException {
        decoder.close();
        source.close();
    }

    /** Returns false at the end of the last frame. */
    private boolean fill() throws IOException {
        while (!output.hasRemaining()) {
            if (atEndOfFrame && !findDataFrame()) {
                return false;
            }
            boolean inputEnded = !hasInput(1);
            try {
                atEndOfFrame = decoder.decompressDirectByteBufferStream(output.clear(), input);
            } catch (ZstdException e) {
                if (Math.abs(e.getErrorCode()) == Zstd.errMemoryAllocation()) {
                    throw new OutOfMemoryError("there is no native memory for zstd's window");
                }
                throw e;
            }
            output.flip();
            if (inputEnded && !atEndOfFrame && !output.hasRemaining()) {
                throw new EOFException();
            }
        }
        return true;
    }

    /** Passes over skippable frames. Returns false if the input ends after them. */
    private boolean findDataFrame() throws IOException {
        while (hasInput(SKIPPABLE_HEADER_BYTES) && (input.getInt(input.position()) & ~0xF) == SKIPPABLE) {
            input.getInt();
            SkippedBytes skipped = new SkippedBytes();
            for (long left = Integer.toUnsignedLong(input.getInt()); left > 0; ) {
                if (!hasInput(1)) {
                    throw new EOFException();
                }
                int count = (int) Math.min(left, input.remaining());
                input.get(block, 0, count);
                skipped.check(block, count);
                left -= count;
            }
        }
        hadData |= input.hasRemaining();
        if (!hadData) {
            throw new IOException("it has no frame with data");
        }
        return input.hasRemaining();
    }

    private boolean hasInput(int bytes) throws IOException {
        if (input.remaining() < bytes) {
            input.compact();
            input.put(block, 0, source.readNBytes(block, 0, input.remaining())).flip();
        }
        return input.remaining() >= bytes;
    }
}
