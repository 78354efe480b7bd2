package io.quorate.protocol.core;

/**
 * Waits that double, up to a cap. A caller with timers of its own takes {@link #nextMillis}; any other
 * lets this class keep the time, with {@link #startWait} and {@link #isDue}.
 */
public final class Backoff {
    private final long firstMillis;
    private final long capMillis;
    private long nextMillis;
    private long dueAtMillis = Long.MIN_VALUE;
    private long firedAtMillis = Long.MIN_VALUE;

    public Backoff(long firstMillis, long capMillis) {
        this.firstMillis = firstMillis;
        this.capMillis = Math.max(firstMillis, capMillis);
        this.nextMillis = firstMillis;
    }

    /** Its waits double for ever, so all that it ever allows is a few dozen repeats. */
    public static Backoff withoutCap(long firstMillis) {
        return new Backoff(firstMillis, Long.MAX_VALUE / 4);
    }

    public long nextMillis() {
        long waitMillis = nextMillis;
        nextMillis = Math.min(capMillis, 2 * nextMillis);
        return waitMillis;
    }

    /** After a long rest the wait is a short one again. */
    public void startWait(long nowMillis) {
        if (dueAtMillis < nowMillis - 2 * capMillis) {
            nextMillis = firstMillis;
        }
        dueAtMillis = nowMillis + nextMillis();
    }

    public boolean isDue(long nowMillis) {
        return nowMillis >= dueAtMillis;
    }

    /** Whether it is due. If so, the next wait starts. */
    public boolean fire(long nowMillis) {
        boolean due = isDue(nowMillis);
        if (due) {
            startWait(nowMillis);
        }
        return due;
    }

    /**
     * Like {@link #fire(long)}, but the cap holds only just after news. Without any the waits go on doubling, so a repeat
     * that changes nothing costs a bounded sum. The caller must count as news whatever could make a repeat succeed.
     */
    public boolean fire(long nowMillis, long newsAtMillis) {
        boolean isTooSoon = firedAtMillis > newsAtMillis && nowMillis - firedAtMillis < firedAtMillis - newsAtMillis;
        if (isTooSoon || !fire(nowMillis)) {
            return false;
        }
        firedAtMillis = nowMillis;
        return true;
    }

    public long dueAtMillis() {
        return dueAtMillis;
    }

    /** Makes it due at that time, with the shortest wait after it. */
    public void restartAt(long atMillis) {
        dueAtMillis = atMillis;
        firedAtMillis = Long.MIN_VALUE;
        nextMillis = firstMillis;
    }

    public void reset() {
        restartAt(Long.MIN_VALUE);
    }
}
