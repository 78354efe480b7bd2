package io.quorate.engine.spark;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.quorate.kernel.Piece;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Carries a run's pieces into Spark's shuffle file, so that each byte is written to the disk once, however many there are.
 *
 * <p>The file holds one block for each partition, in order, and each task makes its pieces in that order too. So the
 * pieces of one task can go straight into the file, and those of earlier tasks must wait in memory. They are held until
 * the batch's last task starts to write, or until they reach the limit. The task that is running then is <em>streamed</em>,
 * and the run ends with it.
 */
final class ShuffleOutput {
    /** A held piece's object, its array's header, and its place in a list. */
    private static final int OVERHEAD_BYTES = 56;

    private static final Map<Long, ShuffleOutput> OPEN = new ConcurrentHashMap<>();

    private final long run;
    private final int lastTask;
    private final long limitBytes;
    private final PiecePipe streamed;

    /** By partition. A lock guards it, since a thread that was abandoned as hung may still add to it. */
    private final ListMultimap<Integer, Piece> held = ArrayListMultimap.create();

    private long heldBytes;
    private boolean streaming;

    private ShuffleOutput(long run, int lastTask, long limitBytes, PiecePipe streamed) {
        this.run = run;
        this.lastTask = lastTask;
        this.limitBytes = limitBytes;
        this.streamed = streamed;
    }

    /** Until it is closed, {@link #of} finds it. */
    static ShuffleOutput open(long run, int lastTask, long limitBytes, PiecePipe streamed) {
        ShuffleOutput output = new ShuffleOutput(run, lastTask, limitBytes, streamed);
        OPEN.put(run, output);
        return output;
    }

    static ShuffleOutput of(long run) {
        ShuffleOutput output = OPEN.get(run);
        checkState(output != null, "run %s has no open output", run);
        return output;
    }

    static void close(long run) {
        OPEN.remove(run);
    }

    /** For the tasks' thread. The piece's bytes are only borrowed. */
    void add(Piece piece) throws IOException {
        if (!hold(piece)) {
            streamed.write(piece);
        }
    }

    private synchronized boolean hold(Piece piece) {
        streaming |= piece.task() == lastTask || heldBytes + piece.length() > limitBytes;
        if (!streaming) {
            held.put(piece.partition(), new Piece(piece.task(), piece.partition(), piece.toArray(), 0, piece.length()));
            heldBytes += piece.length() + OVERHEAD_BYTES;
        }
        return !streaming;
    }

    private synchronized List<Piece> takeHeld(int partition) {
        return held.removeAll(partition);
    }

    /** For the tasks' thread: whether the running task must be the run's last. */
    synchronized boolean endsWith(int task) {
        return streaming || task == lastTask;
    }

    synchronized boolean isStreaming() {
        return streaming;
    }

    /** For Spark's thread, which asks for the partitions in order. It waits for the streamed task. */
    void writeBlock(int partition, OutputStream out) throws IOException {
        Piece next = streamed.peek();
        BlockFormat.Writer block = new BlockFormat.Writer(out, run, partition);
        for (Piece piece : takeHeld(partition)) {
            block.write(piece);
        }
        for (; next != null && next.partition() == partition; next = streamed.peek()) {
            block.write(streamed.read());
        }
        checkState(next == null || next.partition() > partition, "partition %s is written out of turn", partition);
        block.end();
    }
}
