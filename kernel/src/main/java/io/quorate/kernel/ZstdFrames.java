package io.quorate.kernel;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;

/**
 * Decodes zstd, and throws unless the input ends where a frame does. The library's own stream is not used, because it
 * reports a normal end if a later frame is cut before it has given any output. The library refuses windows over 128 MiB.
 */
final class ZstdFrames extends InputStream {
    /** Small, since only the garbage collector frees direct buffers. */
    private static final int BUFFER_BYTES = 32 * 1024;

    private final InputStream source;
    private final byte[] block = new byte[BUFFER_BYTES];
    private final ByteBuffer input = ByteBuffer.allocateDirect(BUFFER_BYTES).flip();
    private final ByteBuffer output = ByteBuffer.allocateDirect(BUFFER_BYTES).flip();
    private final ZstdDecompressCtx decoder = new ZstdDecompressCtx();
    private boolean atEndOfFrame;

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
            if (!input.hasRemaining()) {
                input.clear().put(block, 0, Math.max(0, source.read(block))).flip();
            }
            boolean inputEnded = !input.hasRemaining();
            if (inputEnded && atEndOfFrame) {
                return false;
            }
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
}
