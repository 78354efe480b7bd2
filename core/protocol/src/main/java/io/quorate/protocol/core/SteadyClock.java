package io.quorate.protocol.core;

/**
 * Time that stands still while this site does. After a pause of its own a site would otherwise find
 * every peer silent, every task overdue and its engine hung, before it had read the messages that were waiting.
 */
public final class SteadyClock {
    /** Twenty ticks. A longer gap between two calls means that the process was not running. */
    private static final long MAX_STEP_MILLIS = 1_000;

    private long shellMillis;
    private long steadyMillis;

    public SteadyClock(long shellMillis) {
        this.shellMillis = shellMillis;
        this.steadyMillis = shellMillis;
    }

    public void advanceTo(long newShellMillis) {
        steadyMillis += Math.min(newShellMillis - shellMillis, MAX_STEP_MILLIS);
        shellMillis = newShellMillis;
    }

    public long millis() {
        return steadyMillis;
    }
}
