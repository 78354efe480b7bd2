package io.quorate.api.simd;

import static io.quorate.api.simd.TextLoops.NUMBERS;
import static io.quorate.api.simd.TextLoops.SLACK_BYTES;
import static io.quorate.api.simd.TextLoops.WINDOW_BYTES;
import static java.nio.charset.StandardCharsets.US_ASCII;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/**
 * Repeats a loop until the JVM has turned it into vector instructions, and then compares it with the plain one. Until
 * then every vector is an object, so a loop is ready when it allocates nothing. Unlike a timing, that holds under any load.
 */
final class LoopDrill {
    /** They take every branch of the loops, since the first use of any other would discard the compiled code. */
    private static final List<String> LINES =
            List.of("a,1,B,,", "0,234,7,," + "-".repeat(70), "f,56,Z," + "-".repeat(260), "?", "9,78,0,,", "b,9,C,,");

    /** The JVM's last compiler takes up a method after 15,000 calls at most. */
    private static final int CALLS_IN_A_TURN = 100;

    /** With the pauses, over half a minute for a compiler that has much else to do. */
    private static final int TURNS = 400;

    private static final long PAUSE_GROWTH_NANOS = 500_000;

    private final TextLoops loops;
    private final PictureTables picture = new PictureTables("x,###,Z,").with(36, new int[] {0, 2, 3, 4, 6});
    private final byte[] text = (String.join("\n", LINES) + " ".repeat(SLACK_BYTES)).getBytes(US_ASCII);
    private final int[] starts = new int[LINES.size()];
    private final int[] ends = new int[LINES.size()];
    private final int[] cursors = new int[LINES.size()];
    private final long[] numbers = new long[NUMBERS * LINES.size()];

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
            Arrays.fill(cursors, found, cursors.length, 0);
        });
    }

    boolean mastersParsing() {
        return masters(each -> {
            cursors[cursors.length - 1] = TextLoops.DROPPED;
            each.read(picture, text, cursors, ends, cursors.length, numbers);
            each.requireInRest((byte) ',', 1, text, cursors, ends, cursors.length);
        });
    }

    private boolean masters(Consumer<TextLoops> exercise) {
        if (!(ManagementFactory.getThreadMXBean() instanceof ThreadMXBean threads)
                || !threads.isThreadAllocatedMemorySupported()
                || !threads.isThreadAllocatedMemoryEnabled()) {
            return false;
        }
        for (int turn = 0; turn < TURNS; turn++) {
            long allocated = threads.getCurrentThreadAllocatedBytes();
            for (int call = 0; call < CALLS_IN_A_TURN; call++) {
                run(exercise, loops);
            }
            if (threads.getCurrentThreadAllocatedBytes() == allocated) {
                int[] itsCursors = cursors.clone();
                long[] itsNumbers = numbers.clone();
                run(exercise, new PlainLoops());
                return Arrays.equals(cursors, itsCursors) && Arrays.equals(numbers, itsNumbers);
            }
            LockSupport.parkNanos(turn * PAUSE_GROWTH_NANOS);
        }
        return false;
    }

    private void run(Consumer<TextLoops> exercise, TextLoops each) {
        System.arraycopy(starts, 0, cursors, 0, starts.length);
        Arrays.fill(numbers, 0);
        exercise.accept(each);
    }
}
