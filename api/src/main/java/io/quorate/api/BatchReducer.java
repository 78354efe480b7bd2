package io.quorate.api;

/**
 * A reducer that takes the pairs of one width in batches. A pair of another width goes to {@link #reduce} by itself, in
 * its turn. The last round of a striped job has no batches: all goes to {@link #reduce}.
 */
public interface BatchReducer extends Reducer {
    PairWidth width();

    /**
     * Gets the next pairs, ordered by key and value. A key's pairs may go on in the next batch, since they need not fit in
     * memory. Batches end at the same pairs on every machine. The reducer may change the words.
     */
    void reduceBatch(long[] words, int pairs, Context context) throws Exception;
}
