package io.quorate.store;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;

/**
 * Hands each {@link ReadAhead} of a process from one task to the next, and measures how long their reads wait for the
 * store. There are never more read-aheads than tasks have run at once. Thread-safe.
 */
public final class ReadAheads {
    /**
     * This is 200 MB/s, about the speed at which one core maps. The page cache takes 0.2 ns for a byte, and 1 ns through
     * HDFS. A disk of 1 GB/s that 16 cores share takes 16 ns.
     */
    private static final double SLOW_NANOS_PER_BYTE = 5;

    /** The average is over about so many bytes, so that one pause of the JVM does not make the store slow. */
    private static final double AVERAGED_BYTES = 64 << 20;

    private final Volume volume;
    private final Deque<ReadAhead> unused = new ArrayDeque<>();

    /** Threads may overwrite each other's updates, which does an estimate no harm. */
    private volatile double nanosPerByte;

    ReadAheads(Volume volume) {
        this.volume = volume;
    }

    /** Whether the latest reads of input were slower than a core can map. */
    public boolean isSlow() {
        return nanosPerByte > SLOW_NANOS_PER_BYTE;
    }

    /** Returns the read-ahead that has begun on this range, or else a new one in place of the longest unused. */
    public synchronized ReadAhead take(ReadAhead.Range first) {
        Optional<ReadAhead> begun =
                unused.stream().filter(ahead -> ahead.expects(first)).findFirst();
        begun.ifPresentOrElse(
                unused::remove, () -> Optional.ofNullable(unused.poll()).ifPresent(ReadAhead::discard));
        return begun.orElseGet(() -> new ReadAhead(volume, this));
    }

    synchronized void giveBack(ReadAhead ahead) {
        unused.add(ahead);
    }

    /** Returns whether all the bytes could be read. */
    boolean timedRead(Volume.Source source, long position, byte[] target, int offset, int length) throws IOException {
        long began = System.nanoTime();
        try {
            return source.read(position, target, offset, length) == length;
        } catch (Volume.UnreadableException badMedium) {
            badMedium.requireLoss();
            return false;
        } finally {
            record(length, System.nanoTime() - began);
        }
    }

    void record(long bytes, long nanos) {
        double before = nanosPerByte;
        nanosPerByte = before + (nanos - before * bytes) / AVERAGED_BYTES;
    }
}
