package io.quorate.api;

/**
 * The size of pairs that pass in batches, as words in one array: a pair's key, its value, and then the next pair. A word
 * stands for eight bytes, big-endian, so such a pair is like any other once it has been emitted.
 */
public record PairWidth(int keyWords, int valueWords) {
    /** For a key, and for a value. Longer pairs gain little from batches. */
    public static final int MAX_WORDS = 15;

    public PairWidth {
        if (keyWords < 1 || keyWords > MAX_WORDS || valueWords < 0 || valueWords > MAX_WORDS) {
            throw new IllegalArgumentException("a key has 1 to " + MAX_WORDS + " words and a value up to " + MAX_WORDS
                    + ", not " + keyWords + " and " + valueWords);
        }
    }

    /** Of a whole pair. */
    public int words() {
        return keyWords + valueWords;
    }
}
