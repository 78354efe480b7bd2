package io.quorate.api;

/** A partition's keys in unsigned byte order, read once. The inherited methods give the current key's values. */
public interface Keys extends Values {
    /** Moves to the next key, or to the first, skipping the values that are left. False when there is no more. */
    boolean nextKey();

    /** Valid until the next call of {@link #nextKey}. */
    Bytes key();
}
