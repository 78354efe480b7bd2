package io.quorate.kernel;

/** The two arrays in which an {@link EntrySorter} sorts one partition after another. */
final class SortIndex {
    /** An entry and its spare. */
    static final int BYTES_PER_RECORD = 2 * Long.BYTES;

    private long[] entries = {};
    private long[] spare = {};

    void reserve(int records) {
        if (records > entries.length) {
            // A little more, since the next task is likely to be of about the same size.
            long[] larger = new long[records + records / 16];
            // A workspace outlives an OutOfMemoryError, so the arrays change together or not at all.
            spare = new long[larger.length];
            entries = larger;
        }
    }

    long[] entries() {
        return entries;
    }

    long[] spare() {
        return spare;
    }

    long bytes() {
        return (long) entries.length * BYTES_PER_RECORD;
    }
}
