package io.quorate.engine.plan;

/** Sizes the bundles of one round from how long its tasks have taken. */
final class Pace {
    // An assignment and its shuffle file take some milliseconds, which is a few per cent of this.
    private static final long SHORTEST_BUNDLE_MILLIS = 200;
    // A task's vote waits for the end of its bundle.
    private static final long LONGEST_BUNDLE_MILLIS = 2_000;
    // Each partition costs a block to write and to fetch, about 50 microseconds: a tenth of this.
    private static final double MILLIS_PER_PARTITION = 0.5;
    // Bounds what one damaged file or dead machine's bundle makes the engine do again.
    private static final int MOST_TASKS = 256;

    private final long targetMillis;
    /** One at first, so that slow tasks start in the same order at sites of any size. */
    private int tasks = 1;

    Pace(int partitionsWritten) {
        long wanted = (long) (partitionsWritten * MILLIS_PER_PARTITION);
        targetMillis = Math.min(LONGEST_BUNDLE_MILLIS, Math.max(SHORTEST_BUNDLE_MILLIS, wanted));
    }

    void measured(int finishedTasks, long elapsedMillis) {
        tasks = (int) Math.max(1, Math.min(MOST_TASKS, targetMillis * finishedTasks / Math.max(1, elapsedMillis)));
    }

    /** Never so many that other cores go without. */
    int bundleSize(int pendingTasks, int cores) {
        return Math.min(tasks, (pendingTasks + cores - 1) / cores);
    }

    long timeBoxMillis() {
        return 2 * targetMillis;
    }
}
