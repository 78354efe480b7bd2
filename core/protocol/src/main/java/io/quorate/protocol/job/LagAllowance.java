package io.quorate.protocol.job;

import io.quorate.protocol.core.Timing;

/**
 * How much longer a site may take for what its peer has done. It is also what a liar can add to a job.
 *
 * @param leastMillis however short the peer's run was
 * @param extraMillis on top of half that run, for a site whose votes keep coming
 */
public record LagAllowance(long leastMillis, long extraMillis) {
    /**
     * A site that takes 30% longer than its peer must cause no takeover. A liar costs one run, this share of it, and the
     * standby's run, which must stay under 2.5 runs.
     */
    private static final double SHARE = 0.4;

    /** With the extra time on top, this is all that 2.5 runs and 10 s leave: see journal/bugs/standby-beside-a-slow-site.md. */
    private static final double LONGEST_SHARE = 0.5;

    public static LagAllowance of(Timing timing) {
        return new LagAllowance(timing.allowanceMillis(), timing.allowanceMillis());
    }

    /**
     * For a standby whose takeover is cheap: by default 4 s, and 5 s extra, which still covers a site that starts cold.
     * What an operator has added to the allowance stays whole.
     */
    public static LagAllowance shortened(Timing timing) {
        long savedMillis = Math.min(timing.silenceMillis(), timing.allowanceMillis() / 2);
        return new LagAllowance(timing.allowanceMillis() - savedMillis, timing.allowanceMillis() - savedMillis * 3 / 4);
    }

    /** For such a standby at high priority: by default 1 s, which covers the votes and syncs after a site's last task. */
    public static long leastMillisInHaste(Timing timing) {
        return timing.allowanceMillis() - Math.min(2 * timing.silenceMillis(), timing.allowanceMillis()) * 7 / 8;
    }

    public long millisAfter(long runMillis) {
        return Math.max(leastMillis, (long) (runMillis * SHARE));
    }

    /** The same for a site whose votes keep coming. */
    public long longestMillisAfter(long runMillis) {
        return extraMillis + (long) (runMillis * LONGEST_SHARE);
    }

    /** Without the extra time. That is for a site's start and pauses, which all its jobs sit out together. */
    public static long slowestRunBeside(long runMillis) {
        return runMillis + (long) (runMillis * LONGEST_SHARE);
    }
}
