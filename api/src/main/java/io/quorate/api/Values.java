package io.quorate.api;

/** One key's values in unsigned byte order. They are read once, and need not fit in memory. */
public interface Values {
    /** Moves to the next value, or to the first. False when there is no more. */
    boolean next();

    /** Valid until the next call of {@link #next}. */
    Bytes value();
}
