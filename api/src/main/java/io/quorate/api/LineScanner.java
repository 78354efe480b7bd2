package io.quorate.api;

import static java.util.Objects.checkFromIndexSize;
import static java.util.Objects.checkFromToIndex;
import static java.util.Objects.checkIndex;

import io.quorate.api.simd.LoopChoice;
import io.quorate.api.simd.TextLoops;
import java.util.Arrays;

/**
 * Checks and converts many lines of one form at once, from left to right. Each line has a cursor, and drops out at the
 * first step that it does not match. The results are the same on every machine. Not thread-safe.
 */
public final class LineScanner {
    /** {@link #read} writes so many numbers for each line. Those that the picture lacks are zero. */
    public static final int NUMBERS = TextLoops.NUMBERS;

    private final Bytes text = new Bytes();
    private int[] cursors = {};
    private int[] ends = {};
    private byte[] windows = {};
    private int count;

    public LineScanner() {}

    /**
     * Whether this process scans with vector instructions by now. Otherwise a parser for one line is faster. The answer
     * differs between machines and over time, so a job's output must not depend on it.
     */
    public static boolean isVectorised() {
        return LoopChoice.parsesWithVectors();
    }

    /**
     * Starts on other lines, which must not change until the last step.
     *
     * @param starts line {@code i} runs from {@code starts[i]} up to {@code starts[i + 1] - 1}, where its LF would be
     */
    public void start(Bytes lines, int[] starts, int lineCount) {
        count = 0;
        checkIndex(lineCount, starts.length);
        if (lines.array.length - lines.offset - lines.length >= TextLoops.SLACK_BYTES) {
            text.viewPart(lines, 0, lines.length);
        } else {
            int end = lines.offset + lines.length + TextLoops.SLACK_BYTES;
            text.view(Arrays.copyOfRange(lines.array, lines.offset, end), 0, lines.length);
        }
        if (cursors.length < lineCount) {
            cursors = new int[lineCount];
            ends = new int[lineCount];
            windows = new byte[Math.multiplyExact(TextLoops.WINDOW_BYTES, lineCount + 1)];
        }
        System.arraycopy(starts, 0, cursors, 0, lineCount);
        System.arraycopy(starts, 1, ends, 0, lineCount);
        if (!areWithin(cursors, ends, lineCount, text.length)) {
            for (int line = 0; line < lineCount; line++) {
                checkFromToIndex(cursors[line], ends[line] - 1, text.length);
            }
        }
        add(text.offset, cursors, lineCount);
        add(text.offset - 1, ends, lineCount);
        count = lineCount;
    }

    /** Unlike a check of each line, this becomes vector instructions. */
    private static boolean areWithin(int[] starts, int[] nextStarts, int count, int length) {
        int signs = 0;
        for (int line = 0; line < count; line++) {
            int end = nextStarts[line] - 1;
            signs |= starts[line] | end | (end - starts[line]) | (length - end);
        }
        return signs >= 0;
    }

    private static void add(int step, int[] indexes, int count) {
        for (int line = 0; line < count; line++) {
            indexes[line] += step;
        }
    }

    /**
     * Matches the picture at each cursor, and moves the cursor past it.
     *
     * @param numbers gets those of line {@code i} from {@code NUMBERS * i} on; zeros if it has dropped out
     */
    public void read(Picture picture, long[] numbers) {
        checkFromIndexSize(0, count, numbers.length / NUMBERS);
        LoopChoice.forParsing().read(picture.tables, text.array, cursors, ends, count, windows, numbers);
    }

    /** Keeps the lines that have this byte exactly so many times from their cursor on. */
    public void requireInRest(byte wanted, int times) {
        LoopChoice.forParsing().requireInRest(wanted, times, text.array, cursors, ends, count);
    }

    /** Whether the line has matched every step so far. */
    public boolean matches(int line) {
        return cursors[checkIndex(line, count)] != TextLoops.DROPPED;
    }
}
