package io.quorate.api.simd;

import static jdk.incubator.vector.VectorOperators.GE;
import static jdk.incubator.vector.VectorOperators.LSHR;

import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorSpecies;

/**
 * Uses of the Vector API only what JDK 17 and JDK 25 have in common. No vector is passed
 * to a method of ours: if the compiler did not inline that method, the vector would become an object.
 */
final class VectorLoops implements TextLoops {
    private static final VectorSpecies<Byte> WINDOW = ByteVector.SPECIES_512;
    private static final VectorSpecies<Byte> HALF = ByteVector.SPECIES_256;
    private static final int WIDEST_BYTES = ByteVector.SPECIES_PREFERRED.length();

    @Override
    public int widthBytes() {
        return WIDEST_BYTES;
    }

    @Override
    public int findLineFeeds(byte[] text, int from, int windows, int[] positions) {
        int found = 0;
        for (int window = 0; window < windows; window++) {
            int start = from + window * WINDOW_BYTES;
            long bits = mark((byte) '\n', text, start);
            // Whether a window has one LF or none cannot be predicted, so the first is written without asking.
            positions[found] = start + Long.numberOfTrailingZeros(bits);
            int next = found + 1;
            found += Long.bitCount(bits);
            for (bits &= bits - 1; bits != 0; bits &= bits - 1) {
                positions[next++] = start + Long.numberOfTrailingZeros(bits);
            }
        }
        return found;
    }

    /** A bit for each such byte in a window. */
    private static long mark(byte wanted, byte[] text, int start) {
        if (WIDEST_BYTES >= WINDOW_BYTES) {
            return ByteVector.fromArray(WINDOW, text, start).eq(wanted).toLong();
        }
        long first = ByteVector.fromArray(HALF, text, start).eq(wanted).toLong();
        long second = ByteVector.fromArray(HALF, text, start + 32).eq(wanted).toLong();
        return first | second << 32;
    }

    @Override
    public void read(PictureTables picture, byte[] text, int[] cursors, int[] ends, int count, long[] numbers) {
        // A line's numbers first hold its text, then its digits. So the later loops are the same for every line.
        if (picture.runLength > 0) {
            copyPadded(picture, text, cursors, ends, count, numbers);
        } else {
            copy(picture.form.length(), text, cursors, ends, count, numbers);
        }
        match(picture.lookup(), cursors, count, numbers);
        joinDigits(picture.lookup(), count, numbers);
    }

    private static void copy(int length, byte[] text, int[] cursors, int[] ends, int count, long[] numbers) {
        for (int line = 0; line < count; line++) {
            int cursor = cursors[line];
            ByteVector.fromArray(WINDOW, text, Math.max(0, cursor))
                    .reinterpretAsLongs()
                    .intoArray(numbers, NUMBERS * line);
            cursors[line] = droppedIfNegative(cursor + length, cursor | (ends[line] - cursor - length));
        }
    }

    /** Fills the run up with zeros on the left, which moves all that follows to its place in the form. */
    private static void copyPadded(
            PictureTables picture, byte[] text, int[] cursors, int[] ends, int count, long[] numbers) {
        int runStart = picture.runStart;
        int runLength = picture.runLength;
        int length = picture.form.length();
        ByteVector places = ByteVector.zero(WINDOW).addIndex(1);
        VectorMask<Byte> beforeRun = places.lt((byte) runStart);
        for (int line = 0; line < count; line++) {
            int cursor = cursors[line];
            int start = Math.max(0, cursor);
            int room = ends[line] - start;
            ByteVector bytes = ByteVector.fromArray(WINDOW, text, start);
            // The sum makes the digits the ten lowest of the signed bytes.
            long others = bytes.add((byte) (Byte.MIN_VALUE - '0'))
                    .compare(GE, (byte) (Byte.MIN_VALUE + 10))
                    .toLong();
            int width = Math.min(Long.numberOfTrailingZeros(others >>> runStart), Math.min(runLength, room - runStart));
            int zeros = runLength - width;
            ByteVector sources = places.sub((byte) zeros);
            sources.and((byte) 63)
                    .selectFrom(bytes)
                    .blend((byte) '0', sources.lt((byte) runStart))
                    .blend(bytes, beforeRun)
                    .reinterpretAsLongs()
                    .intoArray(numbers, NUMBERS * line);
            int faults = cursor | (room - length + zeros) | (width - 1) | (text[start + runStart] - '1');
            cursors[line] = droppedIfNegative(start + length - zeros, faults);
        }
    }

    private static int droppedIfNegative(int cursor, int test) {
        return cursor | test >> 31;
    }

    private static void match(PictureTables.Lookup lookup, int[] cursors, int count, long[] numbers) {
        ByteVector lowest = ByteVector.fromArray(WINDOW, lookup.lowest, 0);
        ByteVector highest = ByteVector.fromArray(WINDOW, lookup.highest, 0);
        ByteVector firstLetters = ByteVector.fromArray(WINDOW, lookup.firstLetters, 0);
        ByteVector letterCounts =
                ByteVector.fromArray(WINDOW, lookup.letterCounts, 0).add(Byte.MIN_VALUE);
        ByteVector toLowest = firstLetters.add(Byte.MIN_VALUE);
        ByteVector letterZeros = firstLetters.sub((byte) 10);
        ByteVector digitZeros = ByteVector.broadcast(WINDOW, (byte) '0');
        ByteVector sources = ByteVector.fromArray(WINDOW, lookup.sources, 0);
        ByteVector used = ByteVector.fromArray(WINDOW, lookup.used, 0);
        for (int line = 0; line < count; line++) {
            ByteVector bytes = LongVector.fromArray(LongVector.SPECIES_512, numbers, NUMBERS * line)
                    .reinterpretAsBytes();
            VectorMask<Byte> letters = bytes.sub(toLowest).lt(letterCounts);
            long matching = bytes.max(lowest)
                    .min(highest)
                    .blend(bytes, letters)
                    .eq(bytes)
                    .toLong();
            if ((~matching | cursors[line] >> 31) == 0) {
                sources.selectFrom(bytes.sub(digitZeros.blend(letterZeros, letters)))
                        .and(used)
                        .reinterpretAsLongs()
                        .intoArray(numbers, NUMBERS * line);
            } else {
                cursors[line] = DROPPED;
                LongVector.zero(LongVector.SPECIES_512).intoArray(numbers, NUMBERS * line);
            }
        }
    }

    /** Into pairs, fours and eights. Lanes are little-endian, so the low half of each holds the higher digits. */
    private static void joinDigits(PictureTables.Lookup lookup, int count, long[] numbers) {
        ShortVector radixes = ShortVector.fromArray(ShortVector.SPECIES_512, lookup.radixes, 0);
        IntVector squares = IntVector.fromArray(IntVector.SPECIES_512, lookup.squares, 0);
        LongVector fourthPowers = LongVector.fromArray(LongVector.SPECIES_512, lookup.fourthPowers, 0);
        for (int at = 0; at < NUMBERS * count; at += NUMBERS) {
            ShortVector digits =
                    LongVector.fromArray(LongVector.SPECIES_512, numbers, at).reinterpretAsShorts();
            IntVector pairs = digits.and((short) 0xFF)
                    .mul(radixes)
                    .add(digits.lanewise(LSHR, 8))
                    .reinterpretAsInts();
            LongVector fours =
                    pairs.and(0xFFFF).mul(squares).add(pairs.lanewise(LSHR, 16)).reinterpretAsLongs();
            fours.and(0xFFFFFFFFL)
                    .mul(fourthPowers)
                    .add(fours.lanewise(LSHR, 32))
                    .intoArray(numbers, at);
        }
    }

    @Override
    public void requireInRest(byte wanted, int times, byte[] text, int[] cursors, int[] ends, int count) {
        for (int line = 0; line < count; line++) {
            int start = cursors[line];
            if (start == DROPPED) {
                continue;
            }
            int found = 0;
            for (; ends[line] - start >= 2 * WINDOW_BYTES; start += WINDOW_BYTES) {
                found += Long.bitCount(
                        ByteVector.fromArray(WINDOW, text, start).eq(wanted).toLong());
            }
            // Always two windows, since whether one would do cannot be predicted.
            long first = ByteVector.fromArray(WINDOW, text, start).eq(wanted).toLong();
            long second = ByteVector.fromArray(WINDOW, text, start + WINDOW_BYTES)
                    .eq(wanted)
                    .toLong();
            int left = ends[line] - start;
            long part = (1L << (left & 63)) - 1;
            long needsBoth = -(left >> 6);
            found += Long.bitCount(first & (part | needsBoth)) + Long.bitCount(second & part & needsBoth);
            if (found != times) {
                cursors[line] = DROPPED;
            }
        }
    }
}
