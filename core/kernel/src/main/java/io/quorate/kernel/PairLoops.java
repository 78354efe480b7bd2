package io.quorate.kernel;

import static java.util.Objects.requireNonNull;

import io.quorate.api.PairWidth;
import io.quorate.api.Partitioner;
import java.io.IOException;
import java.io.InputStream;
import java.lang.invoke.MethodHandles;

/**
 * The loops that visit every pair of one size, as words or as {@link Records} that lie end to end. Each size gets its own
 * copy of the class {@link SizedLoops}, in which the size is a constant. The compiler then checks a loop's indexes once,
 * and not for each word. No loop calls anything that is not inlined, since it would then keep its variables in memory:
 * it returns instead, and is called again. See journal/every-core-second.md.
 */
abstract class PairLoops {
    /** They have no state, so a thread needs no lock to use one. */
    private static final PairLoops[] BY_WORDS = new PairLoops[2 * PairWidth.MAX_WORDS + 1];

    static PairLoops of(PairWidth width) {
        return ofWords(width.words());
    }

    static PairLoops ofWords(int words) {
        PairLoops known = BY_WORDS[words];
        return known != null ? known : define(words);
    }

    private static synchronized PairLoops define(int words) {
        if (BY_WORDS[words] == null) {
            BY_WORDS[words] = copyFor(words);
        }
        return BY_WORDS[words];
    }

    private static PairLoops copyFor(int words) {
        try (InputStream code = requireNonNull(PairLoops.class.getResourceAsStream("SizedLoops.class"))) {
            return MethodHandles.lookup()
                    .defineHiddenClassWithClassData(code.readAllBytes(), words, true)
                    .lookupClass()
                    .asSubclass(PairLoops.class)
                    .getDeclaredConstructor()
                    .newInstance();
        } catch (IOException | ReflectiveOperationException | RuntimeException e) {
            throw new LinkageError("the kernel's jar cannot be read", e);
        }
    }

    /** How many records from the start on have this header and end in time, up to the most. */
    abstract int countAlike(int header, byte[] records, int start, int end, int most);

    /** Writes so many pairs, from {@code words[first]} on, as records. */
    abstract void encode(int header, long[] words, int first, int count, byte[] records, int start);

    /** The same for the pairs that start at {@code firsts[from]} and so on. */
    abstract void encodeListed(int header, long[] words, int[] firsts, int from, int count, byte[] records, int start);

    /** Writes what the partitioner says of each record's key, unchecked. */
    abstract void partition(
            Partitioner partitioner, int partitions, byte[] records, int start, int count, int[] chosen);

    /** Turns each record's partition into {@linkplain WordBuffer#bucketOf its bucket}. */
    abstract void chooseBuckets(byte[] records, int start, int count, int rangeBits, int[] chosen);

    /**
     * Copies each record from this one on to the place of its bucket in a {@link WordBuffer}, and moves that on. It stops at
     * the first whose bucket has no room, and returns which that is.
     */
    abstract int scatter(byte[] records, int start, int from, int count, int[] buckets, long[] places, long[][] pages);

    /** Writes {@link WordBuffer#listPairs its entries} for so many pairs of a block. */
    abstract void list(long[] page, int address, int count, long[] entries, int firstEntry);

    /** Copies the pairs of so many entries to the window, from the word {@code start} on. */
    abstract void gather(long[][] pages, long[] entries, int firstEntry, int count, long[] window, int start);

    /**
     * Passes over the pairs from the word {@code start} on, for as long as each has a greater first word than the pair before
     * it, or differs from that in the last word alone, which it then puts in order. Returns where it has stopped.
     *
     * @param start after two pairs at least
     */
    abstract int passOrdered(long[] window, int start, int end);

    /** Passes over the pairs that differ in their first word from the next, which must start before the limit. */
    abstract int passLone(long[] window, int start, int limit);

    /**
     * Copies a value of so many bytes from each record, and writes up to seven bytes beyond the last.
     *
     * @param first where the first record has it
     */
    abstract void copyToColumn(byte[] records, int first, int width, int count, byte[] column, int start);

    /**
     * Writes the number of each record's value from this record on, and stops at the first that is not in its
     * {@linkplain FieldCoder#slotOf slot}. Returns which that is.
     */
    abstract int lookUp(
            byte[] slots, long[] values, long mask, byte[] records, int first, int from, int count, byte[] numbers);

    /** Writes each of a column's values as the end of a word, the first of them at {@code first}. */
    abstract void copyFromColumn(byte[] column, int start, int width, int count, byte[] records, int first);

    /**
     * The same for the words of a dictionary that has one for every code of so many bits.
     *
     * @return whether all codes were below the size
     */
    abstract boolean decode(
            byte[] codes, int start, int bits, long[] dictionary, int size, int count, byte[] records, int first);

    abstract void writeHeaders(int header, byte[] records, int start, int count);
}
