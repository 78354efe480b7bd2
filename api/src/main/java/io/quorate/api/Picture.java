package io.quorate.api;

import io.quorate.api.simd.PictureTables;

/**
 * The form of up to 64 bytes of a line, and the numbers in them, for a {@link LineScanner}. Immutable.
 *
 * <pre>
 * 9  a digit               x  a digit, or one of a-f
 * A  a capital letter      Z  a digit, or a capital letter
 * #  one run of these: a decimal number of one digit up to so many, the first not 0
 * </pre>
 *
 * Any other ASCII character stands for itself. So {@code Picture.of("####,AAA").number(10, 0, 1, 2, 3)} matches
 * {@code 25,EUR}, and reads 25.
 */
public final class Picture {
    final PictureTables tables;

    private Picture(PictureTables tables) {
        this.tables = tables;
    }

    public static Picture of(String form) {
        return new Picture(new PictureTables(form));
    }

    /**
     * The same picture with one more number, of eight at most. A letter counts from 10 for A or a, whatever the radix.
     *
     * @param radix from 2 to 36
     * @param places where its digits are in the form, the highest first: eight at most. A run of # is filled up with
     *     zeros on the left
     */
    public Picture number(int radix, int... places) {
        return new Picture(tables.with(radix, places));
    }
}
