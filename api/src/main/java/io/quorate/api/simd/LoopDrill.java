package io.quorate.api.simd;

import static io.quorate.api.simd.TextLoops.NUMBERS;
import static io.quorate.api.simd.TextLoops.SLACK_BYTES;
import static io.quorate.api.simd.TextLoops.WINDOW_BYTES;
import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/** Has the vector loops over text compiled, and compares them with the plain ones. */
final class LoopDrill {
    /** They take every branch of the loops, since the first use of any other would discard the compiled code. */
    private static final List<String> LINES = List.of(
            "a,1,B,,",
            "0,234,7,," + "-".repeat(70),
            "f,56,Z," + "-".repeat(260),
            "\b",
            "c," + "5".repeat(39) + "7",
            "9,78,0,,",
            "d,012,A,,",
            "e,1,",
            "b,9,C,,");

    private static final int LONG_RUN_LINE = 4;

    private final TextLoops loops;
    private final PictureTables fixed = new PictureTables("x").with(16, new int[] {0});
    private final PictureTables wide = new PictureTables("9".repeat(40)).with(10, new int[] {0, 39});
    private final PictureTables wideRun = new PictureTables("#".repeat(40));
    private final PictureTables withRun = new PictureTables(",###,Z,").with(36, new int[] {1, 2, 3, 5});
    private final byte[] text = (String.join("\n", LINES) + " ".repeat(SLACK_BYTES)).getBytes(US_ASCII);
    private final int[] starts = new int[LINES.size()];
    private final int[] ends = new int[LINES.size()];
    private final int[] cursors = new int[LINES.size()];
    private final byte[] windows = new byte[WINDOW_BYTES * (LINES.size() + 1)];
    private final long[] numbers = new long[NUMBERS * LINES.size()];
    private final long[] wideNumbers = new long[NUMBERS * LINES.size()];

    LoopDrill(TextLoops loops) {
        this.loops = loops;
        for (int line = 0; line < starts.length; line++) {
            starts[line] = line == 0 ? 0 : ends[line - 1] + 1;
            ends[line] = starts[line] + LINES.get(line).length();
        }
    }

    boolean mastersLineFeeds() {
        return masters(each -> {
            int found = each.findLineFeeds(text, 0, text.length / WINDOW_BYTES, cursors);
            Arrays.fill(cursors, found + 1, cursors.length, 0);
        });
    }

    boolean mastersParsing() {
        return masters(each -> {
            cursors[LONG_RUN_LINE] += "c,".length();
            each.read(wideRun, text, cursors, ends, cursors.length, windows, wideNumbers);
            System.arraycopy(starts, 0, cursors, 0, starts.length);
            cursors[LONG_RUN_LINE] += "c,".length();
            each.read(wide, text, cursors, ends, cursors.length, windows, wideNumbers);
            System.arraycopy(starts, 0, cursors, 0, starts.length);
            cursors[cursors.length - 1] = TextLoops.DROPPED;
            each.read(fixed, text, cursors, ends, cursors.length, windows, numbers);
            each.read(withRun, text, cursors, ends, cursors.length, windows, numbers);
            each.requireInRest((byte) ',', 1, text, cursors, ends, cursors.length);
        });
    }

    private boolean masters(Consumer<TextLoops> exercise) {
        boolean isCompiled = VectorCode.compiles(() -> run(exercise, loops));
        int[] itsCursors = cursors.clone();
        long[] itsNumbers = numbers.clone();
        long[] itsWideNumbers = wideNumbers.clone();
        run(exercise, new PlainLoops());
        return isCompiled
                && Arrays.equals(cursors, itsCursors)
                && Arrays.equals(numbers, itsNumbers)
                && Arrays.equals(wideNumbers, itsWideNumbers);
    }

    private void run(Consumer<TextLoops> exercise, TextLoops each) {
        System.arraycopy(starts, 0, cursors, 0, starts.length);
        Arrays.fill(numbers, 0);
        exercise.accept(each);
    }
}
