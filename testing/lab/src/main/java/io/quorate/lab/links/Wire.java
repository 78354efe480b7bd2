package io.quorate.lab.links;

import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;

/** One direction between two parties. All connections share its bandwidth and its count. Thread-safe. */
final class Wire {
    // A sender that wakes up this late has lost none of the wire's time.
    private static final long BACKLOG_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    private static final int MIN_PIECE_BYTES = 1_500;
    private static final int MAX_PIECE_BYTES = 256 * 1024;

    private final long delayNanos;
    private final long bitsPerSecond;
    private final LongConsumer counter;
    private long freeAtNanos = System.nanoTime();

    /**
     * @param resumeNanos when the sender may offer its next piece
     * @param arrivalNanos when the piece's last byte reaches the other end
     */
    record Passage(long resumeNanos, long arrivalNanos) {}

    Wire(long delayNanos, long bitsPerSecond, LongConsumer counter) {
        this.delayNanos = delayNanos;
        this.bitsPerSecond = bitsPerSecond;
        this.counter = counter;
    }

    long delayNanos() {
        return delayNanos;
    }

    /** What passes in 2 ms, so that a bulk transfer holds up a small message no longer than a router would. */
    int pieceBytes() {
        return (int) Math.max(MIN_PIECE_BYTES, Math.min(MAX_PIECE_BYTES, bitsPerSecond / Byte.SIZE / 500));
    }

    /** Counts the bytes, and queues them behind all that entered before. */
    synchronized Passage enter(int bytes, long nowNanos) {
        counter.accept(bytes);
        long startNanos = nowNanos - freeAtNanos > 0 ? nowNanos : freeAtNanos;
        freeAtNanos = startNanos + TimeUnit.SECONDS.toNanos((long) bytes * Byte.SIZE) / bitsPerSecond;
        return new Passage(freeAtNanos - BACKLOG_NANOS, freeAtNanos + delayNanos);
    }
}
