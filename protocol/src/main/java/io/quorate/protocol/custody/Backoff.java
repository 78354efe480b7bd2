package io.quorate.protocol.custody;

/** Delays that double up to a cap. */
final class Backoff {
    private final long firstMillis;
    private final long capMillis;
    private long nextMillis;

    Backoff(long firstMillis, long capMillis) {
        this.firstMillis = firstMillis;
        this.capMillis = Math.max(firstMillis, capMillis);
        this.nextMillis = firstMillis;
    }

    long nextMillis() {
        long delay = nextMillis;
        nextMillis = Math.min(capMillis, 2 * nextMillis);
        return delay;
    }

    void reset() {
        nextMillis = firstMillis;
    }
}
