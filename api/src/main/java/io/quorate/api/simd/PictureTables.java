package io.quorate.api.simd;

import static io.quorate.api.simd.TextLoops.NUMBERS;
import static io.quorate.api.simd.TextLoops.WINDOW_BYTES;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A {@link io.quorate.api.Picture}, and the constants that the vector loops need for it. */
public final class PictureTables {
    record Digits(int radix, List<Integer> places) {}

    final String form;
    final List<Digits> numbers;
    final int runStart;
    /** Zero if there is no run. */
    final int runLength;

    /** Made when first needed. Its fields are final, so threads may race for it. */
    private Lookup lookup;

    public PictureTables(String form) {
        this(form, List.of());
    }

    private PictureTables(String form, List<Digits> numbers) {
        this.form = form;
        this.numbers = numbers;
        runStart = Math.max(0, form.indexOf('#'));
        runLength = form.lastIndexOf('#') + 1 - runStart;
        require(form.length() <= WINDOW_BYTES, "has over 64 characters; cut it in two");
        for (int place = 0; place < form.length(); place++) {
            require(form.charAt(place) < 0x80, "may have only ASCII characters");
            require(!isInRun(place) || form.charAt(place) == '#', "has several runs of #; cut it between them");
        }
    }

    public PictureTables with(int radix, int[] places) {
        require(numbers.size() < NUMBERS, "may have eight numbers at most; cut it in two");
        require(radix >= 2 && radix <= 36, "needs a radix from 2 to 36");
        require(places.length <= Long.BYTES, "may have eight digits in a number at most; read it in parts");
        List<Integer> checked = new ArrayList<>();
        for (int place : places) {
            require(
                    place >= 0 && place < form.length() && "9xAZ#".indexOf(form.charAt(place)) >= 0,
                    "must have one of 9, x, A, Z and # at each place of a number");
            checked.add(place);
        }
        List<Digits> more = new ArrayList<>(numbers);
        more.add(new Digits(radix, checked));
        return new PictureTables(form, more);
    }

    private void require(boolean condition, String otherwise) {
        if (!condition) {
            throw new IllegalArgumentException("the picture \"" + form + "\" " + otherwise);
        }
    }

    private boolean isInRun(int place) {
        return place >= runStart && place < runStart + runLength;
    }

    Lookup lookup() {
        Lookup known = lookup;
        if (known == null) {
            known = new Lookup();
            lookup = known;
        }
        return known;
    }

    /** Each array fills one vector. */
    final class Lookup {
        // A byte matches if it is in one of two ranges, each of so many from its first on. All four have the sign bit
        // flipped, so that one signed comparison tests a range.
        final byte[] firstDigits = new byte[WINDOW_BYTES];
        final byte[] digitCounts = new byte[WINDOW_BYTES];
        final byte[] firstLetters = new byte[WINDOW_BYTES];
        final byte[] letterCounts = new byte[WINDOW_BYTES];

        /** For each number, the places of its eight digits, the lowest first. */
        final byte[] sources = new byte[WINDOW_BYTES];
        /** The bits of a digit, but none for the leading ones that a shorter number lacks. */
        final byte[] used = new byte[WINDOW_BYTES];

        // Two digits, pairs or fours in one lane count the higher as 2^8, 2^16 or 2^32. These say by how much that is
        // too many.
        final short[] excessOfDigit = new short[4 * NUMBERS];
        final int[] excessOfPair = new int[2 * NUMBERS];
        final long[] excessOfFour = new long[NUMBERS];

        private final long[] placeBits = new long[NUMBERS];

        private Lookup() {
            // Beyond the form, each range has half of all bytes.
            Arrays.fill(firstDigits, Byte.MIN_VALUE);
            for (int place = 0; place < form.length(); place++) {
                char symbol = form.charAt(place);
                boolean allowsDigit = "9#xZ".indexOf(symbol) >= 0;
                firstDigits[place] = flipped(allowsDigit ? '0' : symbol);
                digitCounts[place] = flipped(allowsDigit ? 10 : symbol == 'A' ? 0 : 1);
                firstLetters[place] = flipped(symbol == 'x' ? 'a' : 'A');
                letterCounts[place] = flipped(symbol == 'x' ? 6 : symbol == 'A' || symbol == 'Z' ? 26 : 0);
            }
            for (int number = 0; number < numbers.size(); number++) {
                int radix = numbers.get(number).radix();
                Arrays.fill(excessOfDigit, 4 * number, 4 * number + 4, (short) ((1 << 8) - radix));
                Arrays.fill(excessOfPair, 2 * number, 2 * number + 2, (1 << 16) - radix * radix);
                excessOfFour[number] = (1L << 32) - (long) radix * radix * radix * radix;
                List<Integer> places = numbers.get(number).places();
                int at = number * Long.BYTES + places.size();
                for (int place : places) {
                    used[--at] = Byte.MAX_VALUE;
                    sources[at] = (byte) place;
                    placeBits[number] |= 1L << place;
                }
            }
        }

        private static byte flipped(int value) {
            return (byte) (value + Byte.MIN_VALUE);
        }

        /** A bit for the place of each digit of so many numbers. */
        long placesOf(int firstNumber, int count) {
            long bits = 0;
            for (int number = firstNumber; number < firstNumber + count; number++) {
                bits |= placeBits[number];
            }
            return bits;
        }
    }
}
