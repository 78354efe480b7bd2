package io.quorate.protocol.register;

/** A timer whose wait doubles each time that it fires. */
final class Backoff {
    /** An instance that is stuck then costs each link one small message in this time. */
    private static final long MAX_WAIT_MILLIS = 30_000;

    private long waitMillis;
    private long dueMillis = Long.MAX_VALUE;

    void restart(long dueMillis, long nextWaitMillis) {
        this.dueMillis = dueMillis;
        this.waitMillis = nextWaitMillis;
    }

    long dueMillis() {
        return dueMillis;
    }

    boolean fire(long nowMillis) {
        if (nowMillis < dueMillis) {
            return false;
        }
        restart(nowMillis + waitMillis, Math.min(MAX_WAIT_MILLIS, 2 * waitMillis));
        return true;
    }
}
