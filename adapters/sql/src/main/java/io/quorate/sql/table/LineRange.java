package io.quorate.sql.table;

import static io.quorate.sql.table.ByteCursor.END;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.quorate.api.InvalidInputException;
import io.quorate.api.RawSplit;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;

/** Whole lines of a text file, without its byte order mark. */
record LineRange(RawSplit file, long startBytes, long endBytes, Layout layout) {
    private static final byte[] BYTE_ORDER_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};

    /** Enough to tell JSON from CSV. */
    private static final int FIRST_WORDS_BYTES = 256;

    /** What marks a file's lines. A CRLF always ends one, since its LF does. */
    enum Layout {
        LF,
        LF_OR_CR,

        /** The writer puts no byte order mark first, so those bytes would belong to a value. */
        LF_WITHOUT_MARK;

        /** Whether this byte, which the cursor has just read, is the last of a line. */
        boolean endsLine(int last, ByteCursor rest) {
            return last == '\n' || (last == '\r' && this == LF_OR_CR && rest.peek() != '\n');
        }
    }

    /** The lines that start in the split. */
    static LineRange of(RawSplit split, Layout layout) {
        return between(split, split.offsetBytes(), split.offsetBytes() + split.lengthBytes(), layout);
    }

    static LineRange whole(RawSplit file, Layout layout) {
        return new LineRange(file, lineStart(file, 0, layout), file.fileLengthBytes(), layout);
    }

    /** The lines that start in this range of bytes. */
    static LineRange between(RawSplit file, long fromBytes, long toBytes, Layout layout) {
        return new LineRange(file, lineStart(file, fromBytes, layout), lineStart(file, toBytes, layout), layout);
    }

    private static long lineStart(RawSplit file, long leastBytes, Layout layout) {
        if (leastBytes == 0) {
            int length = BYTE_ORDER_MARK.length;
            return layout != Layout.LF_WITHOUT_MARK
                            && Arrays.equals(ByteCursor.bytesAt(file, 0, length), BYTE_ORDER_MARK)
                    ? length
                    : 0;
        }
        ByteCursor cursor = new ByteCursor(file, Math.min(leastBytes - 1, file.fileLengthBytes()), Long.MAX_VALUE);
        int next = cursor.read();
        while (next != END && !layout.endsLine(next, cursor)) {
            next = cursor.read();
        }
        return cursor.position();
    }

    boolean isEmpty() {
        return startBytes >= endBytes;
    }

    /** How many rows the whole file has, if this range with so many is typical. */
    long extrapolate(long rows) {
        return (long) ((double) rows * file.fileLengthBytes() / (endBytes - startBytes));
    }

    /** Some text from the first byte that is not white space. */
    Optional<String> firstWords() {
        ByteCursor cursor = cursor();
        for (int next = cursor.read(); next != END; next = cursor.read()) {
            if (next > ' ') {
                return Optional.of(
                        new String(ByteCursor.bytesAt(file, cursor.position() - 1, FIRST_WORDS_BYTES), UTF_8));
            }
        }
        return Optional.empty();
    }

    Path copyTo(Path target) throws IOException {
        try (RandomAccessFile out = new RandomAccessFile(target.toFile(), "rw")) {
            out.setLength(0);
            ByteCursor.copy(file, startBytes, endBytes, out);
        }
        return target;
    }

    /** The failure for a line of this range, counted from 1. It reads the file up to here, to count its lines. */
    InvalidInputException misfit(long line, String problem) {
        long before = 0;
        ByteCursor cursor = new ByteCursor(file, 0, startBytes);
        for (int next = cursor.read(); next != END; next = cursor.read()) {
            before += layout.endsLine(next, cursor) ? 1 : 0;
        }
        return new InvalidInputException(file.path() + ", line " + (before + line) + ": " + problem);
    }

    /** The number, from 1, of the line that comes after so many others, of those that are not blank. */
    long filledLine(long filledBefore) {
        ByteCursor cursor = cursor();
        long line = 1;
        long filled = 0;
        boolean counted = false;
        for (int next = cursor.read(); next != END; next = cursor.read()) {
            if (layout.endsLine(next, cursor)) {
                line++;
                counted = false;
            } else if (next > ' ' && !counted) {
                if (filled++ == filledBefore) {
                    break;
                }
                counted = true;
            }
        }
        return line;
    }

    ByteCursor cursor() {
        return new ByteCursor(file, startBytes, endBytes);
    }
}
