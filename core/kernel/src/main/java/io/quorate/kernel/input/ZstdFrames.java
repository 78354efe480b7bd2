package io.quorate.kernel.input;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdIOException;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;

/**
 * Decodes the frames of zstd that follow each other. The library is given whole frames only, because it reports a normal
 * end if a later frame is cut before it has given any output. The layouts are in RFC 8878, section 3.1.1.
 */
final class ZstdFrames extends BlockInputStream {
    private static final long SIGNATURE = 0xFD2FB528L;

    /** The format's largest window, that of {@code zstd --long=31}. */
    private static final int MAX_WINDOW_LOG = 31;

    /** The largest window that zstd uses unasked. A window takes memory only as the content fills it. */
    private static final long ORDINARY_WINDOW_BYTES = 128 << 20;

    /** How a header announces that window. */
    private static final int ORDINARY_WINDOW = (27 - 10) << 3;

    private static final int BLOCK_OF_ONE_BYTE = 1;

    private final InputStream in;
    private final InputStream decoder;
    private final ReadingTask task;

    /** Of the header or block that the library is being given. */
    private int leftBytes;

    private boolean isInLastBlock;
    private boolean hasChecksum;
    private boolean hadLongWindow;
    private boolean holdsLock;
    private long yieldedBytes;

    /** The stream must support marks. */
    ZstdFrames(InputStream in, ReadingTask task) throws IOException {
        this.in = in;
        this.task = task;
        startFrame();
        InputStream wholeFrames = new BlockInputStream() {
            @Override
            int readSome(byte[] target, int offset, int length) throws IOException {
                return readStored(target, offset, length);
            }
        };
        decoder = new ZstdInputStreamNoFinalizer(wholeFrames).setLongMax(MAX_WINDOW_LOG);
    }

    @Override
    int readSome(byte[] target, int offset, int length) throws IOException {
        if (hadLongWindow && yieldedBytes > ORDINARY_WINDOW_BYTES && !holdsLock) {
            LongWindowLock.acquire(task);
            holdsLock = true;
        }
        try {
            int count = decoder.read(target, offset, length);
            yieldedBytes += Math.max(0, count);
            return count;
        } catch (ZstdIOException e) {
            if (Math.abs(e.getErrorCode()) == Zstd.errMemoryAllocation()) {
                throw new OutOfMemoryError("there is no native memory for zstd's window");
            }
            throw e;
        }
    }

    @Override
    public void close() throws IOException {
        try {
            decoder.close();
        } finally {
            if (holdsLock) {
                holdsLock = false;
                LongWindowLock.release();
            }
        }
    }

    private int readStored(byte[] target, int offset, int length) throws IOException {
        if (leftBytes == 0) {
            if (!isInLastBlock) {
                startBlock();
            } else if (peek(in, 4).length == 4 && field(0, 4) == SIGNATURE) {
                startFrame();
            } else {
                return -1;
            }
        }
        int count = in.read(target, offset, Math.min(length, leftBytes));
        if (count < 0) {
            throw new EOFException();
        }
        leftBytes -= count;
        return count;
    }

    private void startFrame() throws IOException {
        int descriptor = (int) field(4, 1);
        boolean windowIsContent = (descriptor & 0x20) != 0;
        int sizeStart = (windowIsContent ? 5 : 6) + ((1 << (descriptor & 3)) >> 1);
        int sizeBytes = descriptor >> 6 > 0 || windowIsContent ? 1 << (descriptor >> 6) : 0;
        hadLongWindow |=
                windowIsContent ? field(sizeStart, sizeBytes) > ORDINARY_WINDOW_BYTES : field(5, 1) > ORDINARY_WINDOW;
        hasChecksum = (descriptor & 4) != 0;
        isInLastBlock = false;
        leftBytes = sizeStart + sizeBytes;
    }

    /** A block's header, from the lowest bit: | is last (1) | type (2) | size (21) |. */
    private void startBlock() throws IOException {
        int header = (int) field(0, 3);
        isInLastBlock = (header & 1) != 0;
        int contentBytes = (header >> 1 & 3) == BLOCK_OF_ONE_BYTE ? 1 : header >> 3;
        leftBytes = 3 + contentBytes + (isInLastBlock && hasChecksum ? 4 : 0);
    }

    /** A little-endian number among the next bytes, which stay unread. */
    private long field(int start, int length) throws IOException {
        byte[] bytes = peek(in, start + length);
        if (bytes.length < start + length) {
            throw new EOFException();
        }
        long number = 0;
        for (int index = bytes.length - 1; index >= start; index--) {
            number = number << 8 | (bytes[index] & 0xFF);
        }
        return number;
    }
}
