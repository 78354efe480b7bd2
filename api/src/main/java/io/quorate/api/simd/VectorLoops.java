package io.quorate.api.simd;

import static jdk.incubator.vector.VectorOperators.LSHR;

import java.util.Arrays;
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
    private static final int WIDEST_BYTES = ByteVector.SPECIES_PREFERRED.length();

    /** A window is one vector of AVX-512, or two of AVX2. */
    private static final VectorSpecies<Byte> BYTES =
            WIDEST_BYTES >= WINDOW_BYTES ? ByteVector.SPECIES_512 : ByteVector.SPECIES_256;

    private static final VectorSpecies<Short> SHORTS = BYTES.withLanes(short.class);
    private static final VectorSpecies<Integer> INTS = BYTES.withLanes(int.class);
    private static final VectorSpecies<Long> LONGS = BYTES.withLanes(long.class);
    private static final int VECTOR_BYTES = BYTES.length();
    private static final boolean HAS_HALVES = VECTOR_BYTES < WINDOW_BYTES;

    @Override
    public int widthBytes() {
        return WIDEST_BYTES;
    }

    @Override
    public int findLineFeeds(byte[] text, int from, int windows, int[] positions) {
        int found = 0;
        ByteVector least = ByteVector.broadcast(BYTES, Byte.MAX_VALUE);
        for (int window = 0; window < windows; window++) {
            int start = from + window * WINDOW_BYTES;
            least = least.min(ByteVector.fromArray(BYTES, text, start));
            if (HAS_HALVES) {
                least = least.min(ByteVector.fromArray(BYTES, text, start + VECTOR_BYTES));
            }
            long bits = mark((byte) '\n', text, start);
            // Whether a window has one LF or none cannot be predicted, so the first is written without asking.
            positions[found] = start + Long.numberOfTrailingZeros(bits);
            int next = found + 1;
            found += Long.bitCount(bits);
            for (bits &= bits - 1; bits != 0; bits &= bits - 1) {
                positions[next++] = start + Long.numberOfTrailingZeros(bits);
            }
        }
        positions[found] = Long.signum(least.lt((byte) '\t').toLong()) & 1;
        return found;
    }

    /** A bit for each such byte in a window. */
    private static long mark(byte wanted, byte[] text, int start) {
        long bits = ByteVector.fromArray(BYTES, text, start).eq(wanted).toLong();
        return HAS_HALVES
                ? bits
                        | ByteVector.fromArray(BYTES, text, start + VECTOR_BYTES)
                                        .eq(wanted)
                                        .toLong()
                                << VECTOR_BYTES
                : bits;
    }

    @Override
    public void read(
            PictureTables picture, byte[] text, int[] cursors, int[] ends, int count, byte[] windows, long[] numbers) {
        // A line's window gets the value of each character. So the later loops are the same for every line.
        if (picture.runLength > 0) {
            measureRuns(picture, text, cursors, ends, count, numbers);
            copyPadded(picture, text, numbers, count, windows);
        }
        match(picture, text, cursors, count, windows);
        if (picture.runLength == 0) {
            advance(picture.form.length(), cursors, ends, count);
        }
        for (int number = 0; number < NUMBERS; number += LONGS.length()) {
            if (picture.lookup().placesOf(number, LONGS.length()) != 0) {
                joinDigits(picture, number, count, windows, numbers);
            } else {
                clear(number, count, numbers);
            }
        }
        for (int line = 0; (line = TextLoops.nextDropped(cursors, line, count)) < count; line++) {
            Arrays.fill(numbers, NUMBERS * line, NUMBERS * (line + 1), 0);
        }
    }

    private static void advance(int length, int[] cursors, int[] ends, int count) {
        for (int line = 0; line < count; line++) {
            int cursor = cursors[line];
            cursors[line] = droppedIfNegative(cursor + length, cursor | (ends[line] - cursor - length));
        }
    }

    /** Moves each cursor past the form, and writes {@code | where it was | the width of the run |}, or zero if it drops out. */
    private static void measureRuns(
            PictureTables picture, byte[] text, int[] cursors, int[] ends, int count, long[] runs) {
        int runStart = picture.runStart;
        int runLength = picture.runLength;
        int outsideRun = picture.form.length() - runLength;
        boolean endsWithRun = outsideRun == runStart;
        for (int line = 0; line < count; line++) {
            int cursor = cursors[line];
            int width = 0;
            if (cursor != DROPPED && text[cursor + runStart] != '0') {
                width = countDigits(text, cursor + runStart);
                if (HAS_HALVES && width == VECTOR_BYTES) {
                    width += countDigits(text, cursor + runStart + VECTOR_BYTES);
                }
                width = Math.min(width, runLength);
            }
            if (endsWithRun) {
                width = Math.min(width, ends[line] - cursor - runStart);
            }
            int next = cursor + outsideRun + width;
            if (width > 0 && next <= ends[line]) {
                cursors[line] = next;
                runs[line] = (long) cursor << Integer.SIZE | width;
            } else {
                cursors[line] = DROPPED;
                runs[line] = 0;
            }
        }
    }

    /**
     * Fills the run up with zeros on the left, which moves all that follows to its place in the form. What it writes beyond
     * the form is not looked at, or is overwritten next.
     */
    private static void copyPadded(PictureTables picture, byte[] text, long[] runs, int count, byte[] windows) {
        int runStart = picture.runStart;
        int runEnd = runStart + picture.runLength;
        int widestInOneVector = VECTOR_BYTES - (picture.form.length() - runEnd);
        ByteVector places = ByteVector.zero(BYTES).addIndex(1);
        VectorMask<Byte> isBeforeRun = places.lt((byte) runStart);
        VectorMask<Byte> isLaterBeforeRun = places.lt((byte) (runStart - VECTOR_BYTES));
        ByteVector zeros = ByteVector.broadcast(BYTES, (byte) '0');
        for (int line = 0; line < count; line++) {
            int cursor = (int) (runs[line] >>> Integer.SIZE);
            int width = (int) runs[line];
            int window = WINDOW_BYTES * line;
            zeros.blend(ByteVector.fromArray(BYTES, text, cursor), isBeforeRun).intoArray(windows, window);
            if (HAS_HALVES && runEnd > VECTOR_BYTES) {
                zeros.blend(ByteVector.fromArray(BYTES, text, cursor + VECTOR_BYTES), isLaterBeforeRun)
                        .intoArray(windows, window + VECTOR_BYTES);
            }
            ByteVector.fromArray(BYTES, text, cursor + runStart).intoArray(windows, window + runEnd - width);
            if (HAS_HALVES && width > widestInOneVector) {
                ByteVector.fromArray(BYTES, text, cursor + runStart + VECTOR_BYTES)
                        .intoArray(windows, window + runEnd - width + VECTOR_BYTES);
            }
        }
    }

    /** Those at the start of one vector. The sum makes the digits the ten lowest of the signed bytes. */
    private static int countDigits(byte[] text, int start) {
        return Long.numberOfTrailingZeros(~ByteVector.fromArray(BYTES, text, start)
                .add((byte) (Byte.MIN_VALUE - '0'))
                .lt((byte) (Byte.MIN_VALUE + 10))
                .toLong());
    }

    private static int droppedIfNegative(int cursor, int test) {
        return cursor | test >> 31;
    }

    /**
     * Checks each line, and writes each character's value to its window, with the sign bit set. A picture with a run finds
     * the line in that window, and any other at its cursor.
     */
    private static void match(PictureTables picture, byte[] text, int[] cursors, int count, byte[] windows) {
        PictureTables.Lookup lookup = picture.lookup();
        boolean isCopied = picture.runLength > 0;
        byte[] source = isCopied ? windows : text;
        int second = WINDOW_BYTES - VECTOR_BYTES;
        ByteVector firstDigits = ByteVector.fromArray(BYTES, lookup.firstDigits, 0);
        ByteVector digitCounts = ByteVector.fromArray(BYTES, lookup.digitCounts, 0);
        ByteVector firstLetters = ByteVector.fromArray(BYTES, lookup.firstLetters, 0);
        ByteVector letterCounts = ByteVector.fromArray(BYTES, lookup.letterCounts, 0);
        ByteVector laterFirstDigits = ByteVector.fromArray(BYTES, lookup.firstDigits, second);
        ByteVector laterDigitCounts = ByteVector.fromArray(BYTES, lookup.digitCounts, second);
        ByteVector laterFirstLetters = ByteVector.fromArray(BYTES, lookup.firstLetters, second);
        ByteVector laterLetterCounts = ByteVector.fromArray(BYTES, lookup.letterCounts, second);
        for (int line = 0; line < count; line++) {
            int start = isCopied ? WINDOW_BYTES * line : Math.max(0, cursors[line]);
            ByteVector bytes = ByteVector.fromArray(BYTES, source, start);
            ByteVector digits = bytes.sub(firstDigits);
            ByteVector letters = bytes.sub(firstLetters);
            VectorMask<Byte> areDigits = digits.lt(digitCounts);
            VectorMask<Byte> matching = areDigits.or(letters.lt(letterCounts));
            letters.add((byte) 10).blend(digits, areDigits).intoArray(windows, WINDOW_BYTES * line);
            if (HAS_HALVES) {
                bytes = ByteVector.fromArray(BYTES, source, start + second);
                digits = bytes.sub(laterFirstDigits);
                letters = bytes.sub(laterFirstLetters);
                areDigits = digits.lt(laterDigitCounts);
                matching = matching.and(areDigits.or(letters.lt(laterLetterCounts)));
                letters.add((byte) 10).blend(digits, areDigits).intoArray(windows, WINDOW_BYTES * line + second);
            }
            if (!matching.allTrue()) {
                cursors[line] = DROPPED;
            }
        }
    }

    /**
     * Gathers the digits of one vector of numbers, from this number on, and joins them into pairs, fours and eights.
     */
    private static void joinDigits(PictureTables picture, int number, int count, byte[] windows, long[] numbers) {
        PictureTables.Lookup lookup = picture.lookup();
        long placeBits = lookup.placesOf(number, LONGS.length());
        int lowest = Long.numberOfTrailingZeros(placeBits);
        // Digits that lie close together take one shuffle, and the others one for each half of the window.
        boolean needsBothHalves = HAS_HALVES && placeBits >>> lowest >>> VECTOR_BYTES != 0;
        int start = HAS_HALVES && !needsBothHalves ? lowest : 0;
        ByteVector places =
                ByteVector.fromArray(BYTES, lookup.sources, Long.BYTES * number).sub((byte) start);
        ByteVector sources = places.and((byte) (VECTOR_BYTES - 1));
        ByteVector used = ByteVector.fromArray(BYTES, lookup.used, Long.BYTES * number);
        VectorMask<Byte> inFirstHalf = places.lt((byte) VECTOR_BYTES);
        ShortVector excessOfDigit = ShortVector.fromArray(SHORTS, lookup.excessOfDigit, 4 * number);
        IntVector excessOfPair = IntVector.fromArray(INTS, lookup.excessOfPair, 2 * number);
        // The mask lets the compiler use the quick multiplication of 32 bits.
        LongVector excessOfFour =
                LongVector.fromArray(LONGS, lookup.excessOfFour, number).and(0xFFFFFFFFL);
        for (int line = 0; line < count; line++) {
            ByteVector gathered = sources.selectFrom(ByteVector.fromArray(BYTES, windows, WINDOW_BYTES * line + start));
            if (needsBothHalves) {
                ByteVector second = ByteVector.fromArray(BYTES, windows, WINDOW_BYTES * line + VECTOR_BYTES);
                gathered = sources.selectFrom(second).blend(gathered, inFirstHalf);
            }
            ShortVector digits = gathered.and(used).reinterpretAsShorts();
            IntVector pairs =
                    digits.sub(digits.lanewise(LSHR, 8).mul(excessOfDigit)).reinterpretAsInts();
            LongVector fours =
                    pairs.sub(pairs.lanewise(LSHR, 16).mul(excessOfPair)).reinterpretAsLongs();
            fours.sub(fours.lanewise(LSHR, 32).mul(excessOfFour)).intoArray(numbers, NUMBERS * line + number);
        }
    }

    private static void clear(int number, int count, long[] numbers) {
        for (int line = 0; line < count; line++) {
            LongVector.zero(LONGS).intoArray(numbers, NUMBERS * line + number);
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
                found += Long.bitCount(mark(wanted, text, start));
            }
            // Always two windows, since whether one would do cannot be predicted.
            long first = mark(wanted, text, start);
            long second = mark(wanted, text, start + WINDOW_BYTES);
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
