package io.quorate.protocol.voting;

/** A wait that doubles each time it is used, up to a cap. */
final class Backoff {
    private final long firstMillis;
    private final long capMillis;
    private long delayMillis;
    private long dueAtMillis = Long.MIN_VALUE;

    Backoff(long firstMillis, long capMillis) {
        this.firstMillis = firstMillis;
        this.capMillis = capMillis;
        this.delayMillis = firstMillis;
    }

    boolean isDue(long nowMillis) {
        return nowMillis >= dueAtMillis;
    }

    /** Starts the next wait. After a long rest it is a short one again. */
    void startWait(long nowMillis) {
        if (dueAtMillis < nowMillis - 2 * capMillis) {
            delayMillis = firstMillis;
        }
        dueAtMillis = nowMillis + delayMillis;
        delayMillis = Math.min(capMillis, delayMillis * 2);
    }

    void reset() {
        dueAtMillis = Long.MIN_VALUE;
    }
}
