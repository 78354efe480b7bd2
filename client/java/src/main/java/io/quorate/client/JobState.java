package io.quorate.client;

import java.util.Locale;

/** The last three are proven by a receipt, and final. The first two are what the sites say. */
public enum JobState {
    RUNNING,
    STALLED,
    COMMITTED,
    FAILED,
    CANCELLED;

    public boolean hasEnded() {
        return this != RUNNING && this != STALLED;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
