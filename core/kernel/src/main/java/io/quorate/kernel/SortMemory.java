package io.quorate.kernel;

/**
 * The memory of the collectors of one task, which has one for each stripe. Each starts with half of an equal share, and
 * the other half goes to those that fill up. So a split whose lines all lie in one stripe need not spill.
 */
final class SortMemory {
    private static final int STEPS = 64;

    private final long firstBytes;
    private final long stepBytes;
    private long freeBytes;

    SortMemory(long bytes, int collectors) {
        firstBytes = collectors == 1 ? bytes : bytes / collectors / 2;
        freeBytes = Math.max(0, bytes - firstBytes * collectors);
        stepBytes = 1 + freeBytes / STEPS;
    }

    /** What each collector starts with. */
    long firstBytes() {
        return firstBytes;
    }

    /** Some more, which the collector keeps. Zero if none is left. */
    long takeMore() {
        long bytes = Math.min(stepBytes, freeBytes);
        freeBytes -= bytes;
        return bytes;
    }
}
