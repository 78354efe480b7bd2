package io.quorate.protocol.voting;

import io.quorate.protocol.core.Timing;

/** The time since this site learned of a job's binding, less the time that it was down. */
final class JobClock {
    /**
     * A site 20% slower than its peer is late by a fifth of the time so far; twice that is slack. A
     * trickling site then costs one run, this share of it, and the standby's run: 2.4 runs.
     */
    static final double ALLOWANCE_SHARE = 0.4;

    /**
     * With the least allowance on top, this keeps a site that lags and also votes wrongly under 2.5 runs and 10 s,
     * where a run includes the reduces that its wrong votes make others repeat.
     */
    private static final double DISPUTED_ALLOWANCE_SHARE = 0.45;

    /** The least that a core is planned to do: 17 MB/s. */
    private static final long MAP_BYTES_PER_MILLI = 17_000;

    /** So that a split size far above the input's does not buy a trickling site hours. */
    private static final long LONGEST_MAP_MILLIS = 120_000;

    private final Timing timing;
    private final long mapMillis;
    private final long originMillis;
    private long elapsedMillis;

    JobClock(Timing timing, long splitBytes, long nowMillis, long elapsedMillis) {
        this.timing = timing;
        this.mapMillis = Math.min(LONGEST_MAP_MILLIS, splitBytes / MAP_BYTES_PER_MILLI);
        this.originMillis = nowMillis - elapsedMillis;
        this.elapsedMillis = elapsedMillis;
    }

    void advanceTo(long nowMillis) {
        elapsedMillis = nowMillis - originMillis;
    }

    long millis() {
        return elapsedMillis;
    }

    /** How long a site may take to match what its peer did at the given time. */
    long allowanceMillisAt(long atMillis) {
        return Math.max(timing.allowanceMillis(), (long) (atMillis * ALLOWANCE_SHARE));
    }

    /** The same for a task. Sites differ in their cores, so one may only start a map as its peer ends it. */
    long taskAllowanceMillisAt(long atMillis) {
        return Math.max(mapMillis, allowanceMillisAt(atMillis));
    }

    /** The same for a whole run in which something had to be mended. */
    long disputedAllowanceMillisAt(long atMillis) {
        return timing.allowanceMillis() + (long) (atMillis * DISPUTED_ALLOWANCE_SHARE);
    }

    long allowanceMillis() {
        return allowanceMillisAt(elapsedMillis);
    }
}
