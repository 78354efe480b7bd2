package io.quorate.kernel;

import static io.quorate.kernel.WordBuffer.OFFSET_BITS;
import static io.quorate.kernel.WordBuffer.OFFSET_MASK;

import io.quorate.api.Bytes;
import io.quorate.api.Partitioner;
import java.lang.constant.ConstantDescs;
import java.lang.invoke.MethodHandles;

/** Only its copies are loaded: see {@link PairLoops}. They have no name, so it may have no lambda or nested class. */
final class SizedLoops extends PairLoops {
    private static final int WORDS = wordsOfThisCopy();
    private static final int RECORD_BYTES = 2 + Long.BYTES * WORDS;

    private static int wordsOfThisCopy() {
        try {
            return MethodHandles.classData(MethodHandles.lookup(), ConstantDescs.DEFAULT_NAME, Integer.class);
        } catch (IllegalAccessException e) {
            throw new LinkageError("a class may read its own data", e);
        }
    }

    @Override
    int countAlike(int header, byte[] records, int start, int end, int most) {
        int room = Math.min(most, (end - start) / RECORD_BYTES);
        int count = 0;
        while (count < room && Records.headerAt(records, start + count * RECORD_BYTES) == header) {
            count++;
        }
        return count;
    }

    @Override
    void encode(int header, long[] words, int first, int count, byte[] records, int start) {
        for (int pair = 0; pair < count; pair++) {
            write(header, words, first + pair * WORDS, records, start + pair * RECORD_BYTES);
        }
    }

    @Override
    void encodeListed(int header, long[] words, int[] firsts, int from, int count, byte[] records, int start) {
        for (int pair = 0; pair < count; pair++) {
            write(header, words, firsts[from + pair], records, start + pair * RECORD_BYTES);
        }
    }

    /** Here and below, the ends come first and the next words without a loop, since those indexes then need no check. */
    private static void write(int header, long[] words, int first, byte[] records, int start) {
        Records.writeHeader(records, start, header);
        Records.writeWord(records, start + 2, words[first]);
        Records.writeWord(records, start + RECORD_BYTES - Long.BYTES, words[first + WORDS - 1]);
        if (WORDS > 2) {
            Records.writeWord(records, start + 2 + Long.BYTES, words[first + 1]);
        }
        if (WORDS > 3) {
            Records.writeWord(records, start + 2 + 2 * Long.BYTES, words[first + 2]);
        }
        if (WORDS > 4) {
            Records.writeWord(records, start + 2 + 3 * Long.BYTES, words[first + 3]);
        }
        for (int word = 4; word < WORDS - 1; word++) {
            Records.writeWord(records, start + 2 + Long.BYTES * word, words[first + word]);
        }
    }

    @Override
    void partition(Partitioner partitioner, int partitions, byte[] records, int start, int count, int[] chosen) {
        int keyLength = records[start];
        Bytes key = new Bytes();
        for (int index = 0; index < count; index++) {
            chosen[index] =
                    partitioner.partition(key.view(records, start + 2 + index * RECORD_BYTES, keyLength), partitions);
        }
    }

    @Override
    void chooseBuckets(byte[] records, int start, int count, int rangeBits, int[] chosen) {
        for (int index = 0; index < count; index++) {
            chosen[index] = WordBuffer.bucketOf(chosen[index], Records.wordAt(records, start + 2 + index * RECORD_BYTES), rangeBits);
        }
    }

    @Override
    int scatter(byte[] records, int start, int from, int count, int[] buckets, long[] places, long[][] pages) {
        for (int index = from; index < count; index++) {
            int bucket = buckets[index];
            long place = places[bucket];
            int address = (int) place;
            if (address == (int) (place >>> Integer.SIZE)) {
                return index;
            }
            places[bucket] = place + WORDS;
            long[] page = pages[address >>> OFFSET_BITS];
            int key = start + 2 + index * RECORD_BYTES;
            int first = address & OFFSET_MASK;
            page[first] = Records.wordAt(records, key);
            page[first + WORDS - 1] = Records.wordAt(records, key + Long.BYTES * (WORDS - 1));
            if (WORDS > 2) {
                page[first + 1] = Records.wordAt(records, key + Long.BYTES);
            }
            if (WORDS > 3) {
                page[first + 2] = Records.wordAt(records, key + 2 * Long.BYTES);
            }
            if (WORDS > 4) {
                page[first + 3] = Records.wordAt(records, key + 3 * Long.BYTES);
            }
            for (int word = 4; word < WORDS - 1; word++) {
                page[first + word] = Records.wordAt(records, key + Long.BYTES * word);
            }
        }
        return count;
    }

    @Override
    void list(long[] page, int address, int count, long[] entries, int firstEntry) {
        int first = address & OFFSET_MASK;
        for (int pair = 0; pair < count; pair++) {
            entries[firstEntry + pair] = (page[first + pair * WORDS] & -1L << Integer.SIZE) | (address + pair * WORDS);
        }
    }

    @Override
    void gather(long[][] pages, long[] entries, int firstEntry, int count, long[] window, int start) {
        for (int pair = 0; pair < count; pair++) {
            int address = (int) entries[firstEntry + pair];
            long[] page = pages[address >>> OFFSET_BITS];
            int first = address & OFFSET_MASK;
            int at = start + pair * WORDS;
            window[at] = page[first];
            window[at + WORDS - 1] = page[first + WORDS - 1];
            if (WORDS > 2) {
                window[at + 1] = page[first + 1];
            }
            if (WORDS > 3) {
                window[at + 2] = page[first + 2];
            }
            if (WORDS > 4) {
                window[at + 3] = page[first + 3];
            }
            for (int word = 4; word < WORDS - 1; word++) {
                window[at + word] = page[first + word];
            }
        }
    }

    @Override
    int passOrdered(long[] window, int start, int end) {
        for (int at = start; at < end; at += WORDS) {
            if (isBelow(window[at - WORDS], window[at])) {
                continue;
            }
            long differences = window[at - WORDS] ^ window[at];
            for (int word = 1; word < WORDS - 1; word++) {
                differences |= window[at - WORDS + word] ^ window[at + word];
            }
            if (differences != 0 || !isBelow(window[at - 2 * WORDS], window[at])) {
                return at;
            }
            // Two values of one key, as a join has them. Which is less is a coin toss, so there is no branch on it.
            long earlier = window[at - 1];
            long later = window[at + WORDS - 1];
            long change = (earlier ^ later) & Records.maskIfLess(later, earlier);
            window[at - 1] = earlier ^ change;
            window[at + WORDS - 1] = later ^ change;
        }
        return end;
    }

    private static boolean isBelow(long left, long right) {
        return left + Long.MIN_VALUE < right + Long.MIN_VALUE;
    }

    @Override
    int passLone(long[] window, int start, int limit) {
        int at = start;
        while (at < limit - WORDS && window[at] != window[at + WORDS]) {
            at += WORDS;
        }
        return at;
    }

    @Override
    void copyToColumn(byte[] records, int first, int width, int count, byte[] column, int start) {
        // The usual width is a constant too.
        if (width == Long.BYTES) {
            for (int index = 0; index < count; index++) {
                long value = Records.readLittle(records, first + index * RECORD_BYTES);
                Records.writeLittle(column, start + index * Long.BYTES, value);
            }
        } else {
            for (int index = 0, at = start; index < count; index++, at += width) {
                Records.writeLittle(column, at, Records.readLittle(records, first + index * RECORD_BYTES));
            }
        }
    }

    @Override
    int lookUp(byte[] slots, long[] values, long mask, byte[] records, int first, int from, int count, byte[] numbers) {
        for (int index = from; index < count; index++) {
            long value = Records.readLittle(records, first + index * RECORD_BYTES) & mask;
            // These masks change nothing, and spare the checks of the indexes.
            int number = slots[FieldCoder.slotOf(value) & (slots.length - 1)] & (values.length - 1);
            if (values[number] != value) {
                return index;
            }
            numbers[index] = (byte) number;
        }
        return count;
    }

    @Override
    void copyFromColumn(byte[] column, int start, int width, int count, byte[] records, int first) {
        if (width == Long.BYTES) {
            for (int index = 0; index < count; index++) {
                long value = Records.readLittle(column, start + index * Long.BYTES);
                Records.writeLittle(records, first + index * RECORD_BYTES, value);
            }
        } else {
            int shift = Long.SIZE - Byte.SIZE * width;
            for (int index = 0, from = start; index < count; index++, from += width) {
                Records.writeLittle(records, first + index * RECORD_BYTES, Records.readLittle(column, from) << shift);
            }
        }
    }

    @Override
    boolean decode(
            byte[] codes, int start, int bits, long[] dictionary, int size, int count, byte[] records, int first) {
        int room = 0;
        for (int eight = 0; eight < count / 8; eight++) {
            long eightCodes = Records.readLittle(codes, start + eight * bits);
            int at = first + eight * 8 * RECORD_BYTES;
            for (int index = 0; index < 8; index++, eightCodes >>>= bits) {
                int code = (int) eightCodes & (dictionary.length - 1);
                room |= size - 1 - code;
                Records.writeLittle(records, at + index * RECORD_BYTES, dictionary[code]);
            }
        }
        long lastCodes = Records.readLittle(codes, start + count / 8 * bits);
        for (int index = count & -8; index < count; index++, lastCodes >>>= bits) {
            int code = (int) lastCodes & (dictionary.length - 1);
            room |= size - 1 - code;
            Records.writeLittle(records, first + index * RECORD_BYTES, dictionary[code]);
        }
        return room >= 0;
    }

    @Override
    void writeHeaders(int header, byte[] records, int start, int count) {
        for (int index = 0; index < count; index++) {
            Records.writeHeader(records, start + index * RECORD_BYTES, header);
        }
    }
}
