package io.quorate.kernel;

import static io.quorate.kernel.WordBuffer.OFFSET_BITS;
import static io.quorate.kernel.WordBuffer.OFFSET_MASK;

import java.util.Arrays;

/**
 * Sorts one bucket of a {@link WordBuffer} in two steps. A radix sort of entries, {@code | digit (32 bits) | address |},
 * brings every pair within {@link #MOST_DISPLACEMENT} of its place. {@link #gather} then copies the pairs in that order,
 * and inserts the few that are out of it.
 *
 * <p>Where many entries are alike, they get new digits from where their pairs first differ. So no input makes it quadratic.
 */
final class WordSorter {
    static final int MOST_DISPLACEMENT = 16;

    /** Two passes sort by this many more bits than would count the entries, so few entries share theirs by chance. */
    private static final int SPARE_BITS = 6;

    /** The counts of both passes fit the first-level cache. */
    private static final int MOST_PASS_BITS = 11;

    private final long[][] pages;
    private final PairLoops loops;
    private final int words;
    private final long[] entries;
    private final long[] spare;
    private final Radix radix;

    WordSorter(WordBuffer buffer, SortIndex index) {
        index.reserve(buffer.mostPairsInABucket());
        this.pages = buffer.pages();
        this.loops = buffer.loops();
        this.words = buffer.width().words();
        this.entries = index.entries();
        this.spare = index.spare();
        this.radix = new Radix(entries, spare);
    }

    /** Returns the number of its pairs. */
    int sort(WordBuffer buffer, int bucket) {
        int count = buffer.pairsIn(bucket);
        if (count > 0) {
            buffer.listPairs(bucket, entries);
            sortEntries(0, count);
        }
        return count;
    }

    /**
     * Appends the pairs of these entries to those in the window, which end at the word {@code end}. It must hold the
     * {@link #MOST_DISPLACEMENT} pairs before them, and so many at its end may still move in the next call.
     */
    void gather(int from, int to, long[] window, int end) {
        loops.gather(pages, entries, from, to - from, window, end);
        int stop = end + (to - from) * words;
        for (int at = end; at < stop; at += words) {
            at = at < 2 * words ? at : loops.passOrdered(window, at, stop);
            if (at < stop) {
                insert(window, at);
            }
        }
    }

    private void insert(long[] window, int start) {
        for (int at = start;
                at > 0 && Arrays.compareUnsigned(window, at - words, at, window, at, at + words) > 0;
                at -= words) {
            for (int word = at; word < at + words; word++) {
                long moved = window[word];
                window[word] = window[word - words];
                window[word - words] = moved;
            }
        }
    }

    /** Each level uses up ten bits of the pairs, or the rest of a digit, so the recursion stays shallow. */
    private void sortEntries(int from, int to) {
        int differingBits = differingBits(from, to);
        if (differingBits == 0 && to - from > MOST_DISPLACEMENT && loadDigits(from, to)) {
            differingBits = Integer.SIZE;
        }
        if (differingBits == 0) {
            return;
        }
        int sizeBits = Integer.SIZE - Integer.numberOfLeadingZeros(to - from);
        int bits = Math.min(differingBits, Math.min(sizeBits + Knobs.spare, 2 * MOST_PASS_BITS));
        int shift = Integer.SIZE + differingBits - bits;
        radix.distributeTwice(from, to, shift, bits);
        // Finds every crowd by looking at entries that are half of its least size apart.
        int step = MOST_DISPLACEMENT / 2;
        for (int probe = from, sortedEnd = from, end; probe + step < to; probe = end) {
            long prefix = entries[probe] >>> shift;
            end = probe + step;
            if (entries[end] >>> shift == prefix) {
                int start = probe;
                while (start > sortedEnd && entries[start - 1] >>> shift == prefix) {
                    start--;
                }
                while (end < to && entries[end] >>> shift == prefix) {
                    end++;
                }
                sortEntries(start, end);
                // Their digits may have changed.
                sortedEnd = end;
            }
        }
    }

    private int differingBits(int from, int to) {
        long differences = 0;
        for (int index = from; index < to; index++) {
            differences |= entries[index] ^ entries[from];
        }
        return Long.SIZE - Long.numberOfLeadingZeros(differences >>> Integer.SIZE);
    }

    /** Starts the digits at the first bit in which the pairs differ. False if they are all equal. */
    private boolean loadDigits(int from, int to) {
        for (int word = 0; word < words; word++) {
            long differences = 0;
            for (int index = from; index < to; index++) {
                spare[index] = wordOf(entries[index], word);
                differences |= spare[index] ^ spare[from];
            }
            if (differences != 0) {
                int common = Long.numberOfLeadingZeros(differences);
                for (int index = from; index < to; index++) {
                    entries[index] = spare[index] << common >>> Integer.SIZE << Integer.SIZE | (int) entries[index];
                }
                return true;
            }
        }
        return false;
    }

    private long wordOf(long entry, int word) {
        return pages[(int) entry >>> OFFSET_BITS][((int) entry & OFFSET_MASK) + word];
    }
}
