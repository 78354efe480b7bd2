package io.quorate.sql.table;

import io.quorate.api.RawSplit;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.util.zip.Checksum;

/** Reads a range of a split's file, which may reach beyond the split. */
final class ByteCursor {
    static final int END = -1;

    private final RawSplit file;
    private final long endBytes;
    private final byte[] buffer = new byte[64 << 10];
    private long bufferStart;
    private int next;
    private int held;

    ByteCursor(RawSplit file, long startBytes, long endBytes) {
        this.file = file;
        this.bufferStart = startBytes;
        this.endBytes = Math.min(endBytes, file.fileLengthBytes());
    }

    /** Fewer at the end of the file. */
    static byte[] bytesAt(RawSplit file, long startBytes, int length) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        ByteCursor cursor = new ByteCursor(file, startBytes, startBytes + length);
        while (cursor.fill()) {
            bytes.write(cursor.buffer, 0, cursor.held);
        }
        return bytes.toByteArray();
    }

    static void copy(RawSplit file, long startBytes, long endBytes, RandomAccessFile target) throws IOException {
        ByteCursor cursor = new ByteCursor(file, startBytes, endBytes);
        while (cursor.fill()) {
            target.write(cursor.buffer, 0, cursor.held);
        }
    }

    /** The next byte, or {@link #END}. */
    int read() {
        return next < held || fill() ? buffer[next++] & 0xFF : END;
    }

    /** The byte that {@link #read} will give next. */
    int peek() {
        return next < held || fill() ? buffer[next] & 0xFF : END;
    }

    /** Reads some bytes into the checksum, and says how many. That is none only at the end. */
    int update(Checksum checksum, long mostBytes) {
        int count = peek() == END ? 0 : (int) Math.min(mostBytes, held - next);
        checksum.update(buffer, next, count);
        next += count;
        return count;
    }

    long position() {
        return bufferStart + next;
    }

    private boolean fill() {
        bufferStart += held;
        next = 0;
        held = bufferStart < endBytes
                ? file.read(bufferStart, buffer, 0, (int) Math.min(buffer.length, endBytes - bufferStart))
                : 0;
        return held > 0;
    }
}
