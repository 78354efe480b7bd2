package io.quorate.sql.table;

import static io.quorate.sql.table.ByteCursor.END;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.quorate.api.InvalidInputException;
import io.quorate.api.RawSplit;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import java.util.OptionalLong;

/** Whole lines of a text file, without its byte order mark. */
record LineRange(RawSplit file, long startBytes, long endBytes) {
    private static final byte[] BYTE_ORDER_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};

    /** Enough to tell JSON from CSV. */
    private static final int FIRST_WORDS_BYTES = 256;

    /** The lines that start in the split. */
    static LineRange of(RawSplit split) {
        return between(split, split.offsetBytes(), split.offsetBytes() + split.lengthBytes());
    }

    static LineRange whole(RawSplit file) {
        return between(file, 0, file.fileLengthBytes());
    }

    /** The lines that start in this range of bytes. */
    static LineRange between(RawSplit file, long fromBytes, long toBytes) {
        return new LineRange(file, lineStart(file, fromBytes), lineStart(file, toBytes));
    }

    private static long lineStart(RawSplit file, long leastBytes) {
        if (leastBytes == 0) {
            int length = BYTE_ORDER_MARK.length;
            return Arrays.equals(ByteCursor.bytesAt(file, 0, length), BYTE_ORDER_MARK) ? length : 0;
        }
        ByteCursor cursor = new ByteCursor(file, Math.min(leastBytes - 1, file.fileLengthBytes()), Long.MAX_VALUE);
        int next = cursor.read();
        while (next != END && next != '\n') {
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

    /** Whether a line ends inside a quoted value, given that the first starts outside one. */
    boolean hasQuotedLineBreak(String delimiter) {
        ByteCursor cursor = cursor();
        QuoteTracker quotes = new QuoteTracker(delimiter);
        for (int next = cursor.read(); next != END; next = cursor.read()) {
            if (quotes.isInsideAfter(next) && next == '\n') {
                return true;
            }
        }
        return false;
    }

    /** Copies the lines, with LF for each CRLF that ends a row: DuckDB refuses a file whose rows end in both ways. */
    Path copyTo(Path target, String delimiters) throws IOException {
        ByteCursor cursor = cursor();
        QuoteTracker quotes = new QuoteTracker(delimiters);
        ByteBuffer pending = ByteBuffer.allocate(64 << 10);
        try (OutputStream out = Files.newOutputStream(target)) {
            int current = cursor.read();
            while (current != END) {
                int next = cursor.read();
                if (quotes.isInsideAfter(current) || current != '\r' || next != '\n') {
                    pending.put((byte) current);
                }
                if (next == END || !pending.hasRemaining()) {
                    out.write(pending.array(), 0, pending.position());
                    pending.clear();
                }
                current = next;
            }
        }
        return target;
    }

    /** The failure for a line of this range, counted from 1. It reads the file up to here, to count its lines. */
    InvalidInputException misfit(long line, String problem) {
        long before = 0;
        ByteCursor cursor = new ByteCursor(file, 0, startBytes);
        for (int next = cursor.read(); next != END; next = cursor.read()) {
            before += next == '\n' ? 1 : 0;
        }
        return new InvalidInputException(file.path() + ", line " + (before + line) + ": " + problem);
    }

    /** Whether only empty rows come before it in the file. */
    boolean isFirst(String delimiter) {
        ByteCursor cursor = new ByteCursor(file, lineStart(file, 0), startBytes);
        for (int next = cursor.read(); next != END; next = cursor.read()) {
            if (next > ' ' && next != '"' && delimiter.indexOf(next) < 0) {
                return false;
            }
        }
        return true;
    }

    /**
     * The line of a {@linkplain #copyTo copy}, from 1, on which a row starts, if it has that row. Rows count from 0.
     *
     * @param delimiter empty if no row spans lines
     * @param blankIsRow whether the reader makes a row of a blank line
     */
    static OptionalLong lineOfRow(Path copy, long row, String delimiter, boolean blankIsRow) throws IOException {
        QuoteTracker quotes = new QuoteTracker(delimiter);
        byte[] buffer = new byte[64 << 10];
        long line = 1;
        long rows = 0;
        boolean inRow = false;
        try (InputStream in = Files.newInputStream(copy)) {
            for (int count = in.read(buffer); count > 0; count = in.read(buffer)) {
                for (int index = 0; index < count; index++) {
                    int next = buffer[index] & 0xFF;
                    if (!inRow && (blankIsRow || next > ' ' || delimiter.indexOf(next) >= 0)) {
                        inRow = true;
                        if (rows++ == row) {
                            return OptionalLong.of(line);
                        }
                    }
                    boolean quoted = quotes.isInsideAfter(next);
                    if (next == '\n') {
                        line++;
                        inRow = quoted && !delimiter.isEmpty();
                    }
                }
            }
        }
        return OptionalLong.empty();
    }

    ByteCursor cursor() {
        return new ByteCursor(file, startBytes, endBytes);
    }
}
