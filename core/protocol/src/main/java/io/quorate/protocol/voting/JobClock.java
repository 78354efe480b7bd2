package io.quorate.protocol.voting;

import io.quorate.protocol.core.Timing;

/** The time since this site learned of a job's binding, less the time that it was down. */
final class JobClock {
    /**
     * A site that takes 30% longer than its peer must cause no takeover. A liar costs one run, this share of it, and the
     * standby's run, which must stay under 2.5 runs.
     */
    private static final double ALLOWANCE_SHARE = 0.4;

    /** With the least allowance on top, this is all that 2.5 runs and 10 s leave: see journal/bugs/standby-beside-a-slow-site.md. */
    private static final double LONGEST_ALLOWANCE_SHARE = 0.5;

    /** Saving less than this share of a job's time is not worth the risk of a false alarm. */
    private static final double NEGLIGIBLE_SHARE = 0.05;

    private final Timing timing;
    private final long originMillis;
    private long elapsedMillis;

    JobClock(Timing timing, long nowMillis, long elapsedMillis) {
        this.timing = timing;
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
        return Math.max(timing.allowanceMillis(), (long) (atMillis * ALLOWANCE_SHARE));
    }

    /** The same for a site whose votes keep coming. */
    long longestAllowanceMillisAt(long atMillis) {
        return timing.allowanceMillis() + (long) (atMillis * LONGEST_ALLOWANCE_SHARE);
    }

    long allowanceMillis() {
        return allowanceMillisAt(elapsedMillis);
    }

    long negligibleMillis() {
        return (long) (elapsedMillis * NEGLIGIBLE_SHARE);
    }
}
