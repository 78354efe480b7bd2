package io.quorate.client;

/**
 * Sizes that the submitter left open. They are part of a job's identity, so they follow from the dataset's
 * size alone, and changing them makes old submissions conflict with their own repeats.
 */
final class Defaults {
    private static final long MIB = 1 << 20;

    /** A small dataset is cut into about this many tasks a round, so that a machine's cores are all used. */
    private static final long TASKS_TO_FILL_A_MACHINE = 32;

    /** Below this, scheduling a task costs as much as running it. */
    private static final long SMALLEST_TASK_BYTES = 8 * MIB;

    private static final long USUAL_TASK_BYTES = 128 * MIB;

    /** Shuffle blocks number maps times partitions, so tasks grow once there are this many. */
    private static final long MOST_MAPS = 90_000;

    private static final long MOST_PARTITIONS = 4_000;

    private Defaults() {}

    static long splitBytes(long totalBytes) {
        return Math.max(Long.highestOneBit(taskBytes(totalBytes)), totalBytes / MOST_MAPS + 1);
    }

    static int partitions(long totalBytes) {
        return (int) Math.max(1, Math.min(MOST_PARTITIONS, totalBytes / taskBytes(totalBytes)));
    }

    private static long taskBytes(long totalBytes) {
        return Math.max(SMALLEST_TASK_BYTES, Math.min(USUAL_TASK_BYTES, totalBytes / TASKS_TO_FILL_A_MACHINE));
    }
}
