package io.quorate.engine.plan;

/** Sizes the bundles of one round from how long its tasks have taken. */
final class Pace {
    // An assignment and its shuffle file take some milliseconds, which is a few per cent of this.
    private static final long SHORTEST_BUNDLE_MILLIS = 200;
    // A task's vote waits for the end of its bundle.
    private static final long LONGEST_BUNDLE_MILLIS = 2_000;

    // Sites bundle differently, so their votes on a task lie up to five bundles' times apart. That must stay under a
    // peer's allowance, which is 8 s at first, and later two fifths of the time so far.
    private static final long LONGEST_EARLY_BUNDLE_MILLIS = 1_000;
    private static final int TIME_SO_FAR_IN_BUNDLES = 16;
    // Each partition costs a block to write and to fetch, about 50 microseconds: a tenth of this.
    private static final double MILLIS_PER_PARTITION = 0.5;
    // Bounds what one damaged file or dead machine's bundle makes the engine do again.
    private static final int MOST_TASKS = 256;

    // A bundle that fills its memory hands the other tasks back, and they wait for a turn all over again. So the size
    // drops below what fitted, and creeps up in case the outputs shrink.
    private static final double AFTER_FULL_MEMORY = 0.9;
    private static final double CREEP = 1.01;

    private final long wantedMillis;
    private long coreMillisSoFar;
    private long targetMillis;
    /** One at first, so that slow tasks start in the same order at sites of any size. */
    private int tasks = 1;

    private double fittingTasks = MOST_TASKS;

    Pace(int partitionsWritten) {
        long wanted = (long) (partitionsWritten * MILLIS_PER_PARTITION);
        wantedMillis = Math.min(LONGEST_BUNDLE_MILLIS, Math.max(SHORTEST_BUNDLE_MILLIS, wanted));
        targetMillis = Math.min(wantedMillis, LONGEST_EARLY_BUNDLE_MILLIS);
    }

    void measured(int offeredTasks, int finishedTasks, long elapsedMillis, int cores) {
        if (finishedTasks < offeredTasks && elapsedMillis < timeBoxMillis()) {
            fittingTasks = Math.max(1, finishedTasks * AFTER_FULL_MEMORY);
        } else if (finishedTasks >= (int) fittingTasks) {
            fittingTasks = Math.min(MOST_TASKS, fittingTasks * CREEP);
        }
        coreMillisSoFar += elapsedMillis;
        long allowedMillis = coreMillisSoFar / Math.max(1, cores) / TIME_SO_FAR_IN_BUNDLES;
        targetMillis = Math.min(wantedMillis, Math.max(LONGEST_EARLY_BUNDLE_MILLIS, allowedMillis));
        long tasksInTime = targetMillis * finishedTasks / Math.max(1, elapsedMillis);
        tasks = (int) Math.max(1, Math.min((long) fittingTasks, tasksInTime));
    }

    /** Never so many that other cores go without. */
    int bundleSize(int pendingTasks, int cores) {
        return Math.min(tasks, (pendingTasks + cores - 1) / cores);
    }

    long timeBoxMillis() {
        return 2 * targetMillis;
    }
}
