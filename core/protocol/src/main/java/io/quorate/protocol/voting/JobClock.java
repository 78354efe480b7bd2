package io.quorate.protocol.voting;

import io.quorate.protocol.core.Timing;

/** The time since this site learned of a job's binding, less the time that it was down. */
final class JobClock {
    /** Saving less than this share of a job's time is not worth the risk of a false alarm. */
    private static final double NEGLIGIBLE_SHARE = 0.05;

    private final LagAllowance allowance;
    private final long originMillis;
    private long elapsedMillis;

    JobClock(Timing timing, long nowMillis, long elapsedMillis) {
        this.allowance = LagAllowance.of(timing);
        this.originMillis = nowMillis - elapsedMillis;
        this.elapsedMillis = elapsedMillis;
    }

    void advanceTo(long nowMillis) {
        elapsedMillis = nowMillis - originMillis;
    }

    long millis() {
        return elapsedMillis;
    }

    /** How much longer a site may take for what its peer did in the given time. */
    long allowanceMillisAt(long atMillis) {
        return allowance.millisAfter(atMillis);
    }

    long allowanceMillis() {
        return allowanceMillisAt(elapsedMillis);
    }

    long negligibleMillis() {
        return (long) (elapsedMillis * NEGLIGIBLE_SHARE);
    }
}
