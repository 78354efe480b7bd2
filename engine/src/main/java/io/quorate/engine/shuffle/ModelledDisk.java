package io.quorate.engine.shuffle;

import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * Makes shuffle blocks take the time of a slow disk without a cache, if TRIAL_DISK_MB_S is set. All of a machine's
 * tasks queue for the one disk. A block that is read is charged to the machine that wants it.
 */
final class ModelledDisk {
    private static final long MEGABYTES_PER_SECOND = number("TRIAL_DISK_MB_S");
    private static final long SEEK_MICROS = number("TRIAL_SEEK_US");
    /** Stands for buffers and reading ahead: a task waits only once the disk is this far behind. */
    private static final long SLACK_NANOS = 20_000_000;

    private static final AtomicLong BUSY_UNTIL_NANOS = new AtomicLong(System.nanoTime());

    private ModelledDisk() {}

    static void use(long bytes, int seeks) {
        if (MEGABYTES_PER_SECOND > 0) {
            long nanos = 1000 * (bytes / MEGABYTES_PER_SECOND + seeks * SEEK_MICROS);
            long now = System.nanoTime();
            LockSupport.parkNanos(BUSY_UNTIL_NANOS.updateAndGet(until -> Math.max(until, now) + nanos) - now - SLACK_NANOS);
        }
    }

    private static long number(String name) {
        return Long.parseLong(System.getenv().getOrDefault(name, "0"));
    }
}
