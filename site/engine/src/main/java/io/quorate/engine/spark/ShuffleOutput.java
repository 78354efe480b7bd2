package io.quorate.engine.spark;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.quorate.engine.model.HeldOutput;
import io.quorate.engine.plan.Batching;
import io.quorate.kernel.Frame;
import java.io.IOException;
import java.io.OutputStream;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Carries a run's pieces into Spark's shuffle file, so that each byte is written to the disk once, however many there are.
 *
 * <p>The file holds its blocks in the order of partitions and slices, and each task makes its pieces in that order too. So the
 * pieces of one task can go straight into the file, and those of earlier tasks must wait in memory. They are held until
 * the batch's last task starts to write, or until they reach the limit. The task that is running then is <em>streamed</em>,
 * and the run ends with it. A run that shares its writing holds its last task's pieces too, while its blocks would be small.
 */
final class ShuffleOutput {
    /** A held piece's object, its array's header, and its place in a list. */
    private static final int OVERHEAD_BYTES = 56;

    /** Fewer take less time to fetch than their Spark task takes to start. A longer run would only have more to lose. */
    private static final int FEW_BLOCKS = 32;

    private static final Map<Long, ShuffleOutput> OPEN = new ConcurrentHashMap<>();

    /** Returns when so many more bytes may go into the file. */
    interface Pace {
        void admit(int bytes) throws IOException;
    }

    private final long run;
    private final int slices;
    private final long limitBytes;
    private final FramePipe streamed;

    /** By place in the file. A lock guards it, since a thread that was abandoned as hung may still add to it. */
    private final ListMultimap<Integer, Frame> held = ArrayListMultimap.create();

    /** The places whose held pieces have gone into the file. An earlier slice that is written later must still name them. */
    private final BitSet written = new BitSet();

    private volatile Pace pace = bytes -> {};
    private int lastTask;
    private int endedTasks;
    private long heldBytes;
    private boolean streaming;

    /** Those of the run's stripes. Zero unless it shares its writing. */
    private int sharedPartitions;

    private long bytesBeforeTask;

    /** Nothing is held from then on, not even by a task that was stopped and runs on. */
    private boolean sealed;

    private ShuffleOutput(long run, int lastTask, int slices, long limitBytes, FramePipe streamed) {
        this.run = run;
        this.lastTask = lastTask;
        this.slices = slices;
        this.limitBytes = limitBytes;
        this.streamed = streamed;
    }

    /** Until it is closed, {@link #of} finds it. */
    static ShuffleOutput open(long run, int lastTask, int slices, long limitBytes, FramePipe streamed) {
        ShuffleOutput output = new ShuffleOutput(run, lastTask, slices, limitBytes, streamed);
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

    /** Call it before the first piece. */
    synchronized void shareWriting(int partitions) {
        sharedPartitions = partitions;
    }

    void keepTo(Pace slower) {
        pace = slower;
    }

    synchronized long heldBytes() {
        return heldBytes;
    }

    synchronized int heldBlocks() {
        return Math.max(sharedPartitions, held.keySet().size());
    }

    synchronized void seal() {
        sealed = true;
    }

    /** Once it is sealed: whether the place is sure to get no piece. */
    synchronized boolean staysEmpty(int place) {
        return !streaming && !held.containsKey(place);
    }

    /** Once it is sealed: whether the place is sure to get a small block, in a file of small blocks. */
    synchronized boolean staysSmall(int place) {
        return !streaming
                && !HeldOutput.makesLargeBlocks(heldBytes, heldBlocks())
                && !HeldOutput.makesLargeBlocks(
                        held.get(place).stream().mapToLong(Frame::length).sum(), 1);
    }

    /** The other run has ended. */
    synchronized void takeOver(ShuffleOutput other) {
        synchronized (other) {
            held.putAll(other.held);
            heldBytes += other.heldBytes;
            other.held.clear();
        }
    }

    /** For the tasks' thread. The piece's bytes are only borrowed. */
    void add(Frame piece) throws IOException {
        if (!hold(piece)) {
            streamed.write(piece);
        }
    }

    private synchronized boolean hold(Frame piece) {
        if (sealed) {
            return false;
        }
        boolean needsNoCompany = sharedPartitions == 0 || HeldOutput.makesLargeBlocks(heldBytes, heldBlocks());
        streaming |= (piece.task() == lastTask && needsNoCompany) || heldBytes + piece.length() > limitBytes;
        if (!streaming) {
            held.put(placeOf(piece), piece.at(piece.toArray(), 0));
            heldBytes += piece.length() + OVERHEAD_BYTES;
        }
        return !streaming;
    }

    private int placeOf(Frame piece) {
        return piece.partition() * slices + piece.slice();
    }

    private synchronized List<Frame> takeHeld(int place) {
        List<Frame> pieces = held.removeAll(place);
        written.set(place, !pieces.isEmpty());
        pieces.forEach(piece -> heldBytes -= piece.length() + OVERHEAD_BYTES);
        return pieces;
    }

    /** The next slice of this place's partition that has a piece, or zero. */
    private synchronized int nextSlice(int place, int nextStreamedPlace) {
        int later = place + 1;
        while (later % slices != 0 && later != nextStreamedPlace && !held.containsKey(later) && !written.get(later)) {
            later++;
        }
        return later % slices;
    }

    /** For the tasks' thread: whether the task that has just ended must be the run's last. */
    synchronized boolean endsWith(int task) {
        // If the next task had to be streamed, the run could not leave its output to another.
        boolean nextWouldNotFit = sharedPartitions > 0 && 2 * heldBytes - bytesBeforeTask > limitBytes;
        bytesBeforeTask = heldBytes;
        endedTasks++;
        return streaming || task == lastTask || nextWouldNotFit;
    }

    /** How many more maps it would hold, if that made its blocks usefully larger. Maps differ, so it counts on a fifth less. */
    synchronized int roomInMaps() {
        if (streaming || sharedPartitions < FEW_BLOCKS || HeldOutput.makesLargeBlocks(heldBytes, heldBlocks())) {
            return 0;
        }
        long fitting = (limitBytes - heldBytes) / (1 + heldBytes / endedTasks);
        return (int) Math.min(Batching.MOST_MAPS - endedTasks, fitting * 4 / 5);
    }

    /** For the tasks' thread, when the run has got another batch. */
    synchronized void goOnTo(int laterTask) {
        lastTask = laterTask;
    }

    synchronized boolean isStreaming() {
        return streaming;
    }

    /**
     * For Spark's thread. It waits for the streamed task, if there is one, and must then be given the places in order. Otherwise any
     * order will do: Spark writes a first slice that {@linkplain BlockPartitioner lies with its group} after all others.
     * A slice without a piece gets no block, unless it is its partition's first.
     */
    void writeBlock(int place, OutputStream out) throws IOException {
        Frame next = streamed.peek();
        List<Frame> pieces = takeHeld(place);
        if (place % slices != 0 && pieces.isEmpty() && (next == null || placeOf(next) > place)) {
            return;
        }
        BlockFormat.Writer block = new BlockFormat.Writer(out, run, place);
        for (Frame piece : pieces) {
            pace.admit(piece.length());
            block.write(piece);
        }
        for (; next != null && placeOf(next) == place; next = streamed.peek()) {
            pace.admit(next.length());
            block.write(streamed.read());
        }
        checkState(next == null || placeOf(next) > place, "block %s is written out of turn", place);
        block.end(nextSlice(place, next == null ? -1 : placeOf(next)));
    }
}
