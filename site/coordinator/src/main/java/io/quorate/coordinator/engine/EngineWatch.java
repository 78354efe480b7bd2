package io.quorate.coordinator.engine;

/**
 * Tells a stopped engine from a busy one. Neither answers pings, but one that is starting,
 * collecting garbage or short of cores still uses processor time, and gets far more patience.
 */
final class EngineWatch {
    enum Verdict {
        WELL,
        /** Tell the core, so that a standby can start. The engine keeps its work and may come back. */
        UNRESPONSIVE,
        /** Replace it, and lose its work. */
        LOST
    }

    // Four pings. Even on a crowded host, a runnable process gets some processor time in this long.
    static final long STOPPED_UNRESPONSIVE_MILLIS = 2_000;
    static final long STOPPED_LOST_MILLIS = 30_000;

    // Above a full collection of a large heap, and above a cold start on two shared cores.
    static final long BUSY_UNRESPONSIVE_MILLIS = 15_000;
    static final long BUSY_LOST_MILLIS = 120_000;

    private long heardMillis;
    private long ranMillis;
    private long lastProcessorMillis = -1;

    EngineWatch(long nowMillis) {
        heard(nowMillis);
    }

    void heard(long nowMillis) {
        heardMillis = nowMillis;
        ranMillis = nowMillis;
    }

    /** @param processorMillis all that the engine's process has used so far */
    Verdict judge(long nowMillis, long processorMillis) {
        if (processorMillis != lastProcessorMillis) {
            lastProcessorMillis = processorMillis;
            ranMillis = nowMillis;
        }
        long stoppedMillis = nowMillis - ranMillis;
        long silentMillis = nowMillis - heardMillis;
        if (stoppedMillis >= STOPPED_LOST_MILLIS || silentMillis >= BUSY_LOST_MILLIS) {
            return Verdict.LOST;
        }
        if (stoppedMillis >= STOPPED_UNRESPONSIVE_MILLIS || silentMillis >= BUSY_UNRESPONSIVE_MILLIS) {
            return Verdict.UNRESPONSIVE;
        }
        return Verdict.WELL;
    }
}
