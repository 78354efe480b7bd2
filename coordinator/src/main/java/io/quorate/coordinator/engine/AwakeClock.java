package io.quorate.coordinator.engine;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.function.LongSupplier;

/**
 * Counts only the time in which its reader was running. A coordinator that was itself frozen has
 * heard nothing meanwhile, and must not wake to find its engine hung.
 * For one thread, which reads it several times a second.
 */
final class AwakeClock {
    // Well above any tick, and well below any time-out.
    private static final long LONGEST_STEP_NANOS = SECONDS.toNanos(1);

    private final LongSupplier nanoClock;
    private long lastNanos;
    private long awakeNanos;

    AwakeClock(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        lastNanos = nanoClock.getAsLong();
    }

    long nowMillis() {
        long nanos = nanoClock.getAsLong();
        awakeNanos += Math.min(nanos - lastNanos, LONGEST_STEP_NANOS);
        lastNanos = nanos;
        return NANOSECONDS.toMillis(awakeNanos);
    }
}
