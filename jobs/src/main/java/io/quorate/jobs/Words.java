package io.quorate.jobs;

/** Tests and converts eight characters at once. A word is big-endian: its first character is its highest byte. */
final class Words {
    static final long ONES = 0x0101010101010101L;
    /** A set of marks has the high bit of each byte that passed a test. This one has all eight. */
    static final long ALL = ONES << 7;

    private static final long EVEN_BYTES = 0x00FF00FF00FF00FFL;
    private static final long EVEN_PAIRS = 0x0000FFFF0000FFFFL;

    private Words() {}

    static long markEqual(long word, char wanted) {
        long zeroIfEqual = word ^ (wanted * ONES);
        return ~(((zeroIfEqual & ~ALL) + ~ALL) | zeroIfEqual) & ALL;
    }

    static long markBetween(long word, char first, char last) {
        // Without their high bits, no byte's sum carries into the next.
        long ascii = word & ~ALL;
        return (ascii + (0x80 - first) * ONES) & ~(ascii + (0x7F - last) * ONES) & ~word & ALL;
    }

    static long markDigits(long word) {
        return markBetween(word, '0', '9');
    }

    static long markHex(long word) {
        return markDigits(word) | markBetween(word, 'a', 'f');
    }

    static long markDigitsAndCapitals(long word) {
        return markDigits(word) | markBetween(word, 'A', 'Z');
    }

    /** Zero bytes count as the digit 0. */
    static long parseDecimal(long word) {
        return join(word & (0x0F * ONES), 10);
    }

    /** Four numbers of two digits, each in 16 bits. */
    static long parseDecimalPairs(long word) {
        return joinPairs(word & (0x0F * ONES), 10);
    }

    /** Each digit's value in the low half of its byte. */
    static long hexDigits(long word) {
        return (word & (0x0F * ONES)) + 9 * letters(word);
    }

    static long oneIfNotZero(long word) {
        return (word | -word) >>> 63;
    }

    static long parseBase36(long word) {
        return join(word - '0' * ONES - ('A' - '9' - 1) * letters(word), 36);
    }

    /** One in each byte that is a letter, zero in each that is a digit. */
    private static long letters(long word) {
        return (word >>> 6) & ONES;
    }

    private static long joinPairs(long digits, long base) {
        return ((digits >>> 8) & EVEN_BYTES) * base + (digits & EVEN_BYTES);
    }

    /** Joins eight digits into pairs, the pairs into fours, and those into the number. */
    private static long join(long digits, long base) {
        long pairs = joinPairs(digits, base);
        long fours = ((pairs >>> 16) & EVEN_PAIRS) * (base * base) + (pairs & EVEN_PAIRS);
        return (fours >>> 32) * (base * base * base * base) + (fours & 0xFFFFFFFFL);
    }
}
