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

    static int countLeadingDigits(long word) {
        return Long.numberOfLeadingZeros(markDigits(word) ^ ALL) >> 3;
    }

    /** Zero bytes count as the digit 0. */
    static long parseDecimal(long word) {
        return join(word & (0x0F * ONES), 10);
    }

    /** Four numbers of two digits, each in 16 bits. */
    static long parseDecimalPairs(long word) {
        return joinPairs(word & (0x0F * ONES), 10);
    }

    /** Each digit's value in its byte, if {@link #hexFaults} finds none. */
    static long hexDigits(long word) {
        return word - '0' * ONES - ('a' - '9' - 1) * letters(word);
    }

    /**
     * Zero if every character is of 0-9a-f: its value is below 16, and above 9 just if it is a letter. A borrow or a
     * carry may spoil a byte's neighbour, but only where that byte is at fault itself.
     */
    static long hexFaults(long word) {
        long digits = hexDigits(word);
        return (digits | ((digits + 6 * ONES) ^ letters(word) << 4)) & ~(0x0F * ONES);
    }

    static long oneIfNotZero(long word) {
        return (word | -word) >>> 63;
    }

    /** Without a branch. Neither may be negative. */
    static long lesser(long first, long second) {
        return second + ((first - second) & ((first - second) >> 63));
    }

    static long parseBase36(long word) {
        return join(base36Digits(word), 36);
    }

    /** Zero if every character is of 0-9A-Z. It works as {@link #hexFaults} does. */
    static long base36Faults(long word) {
        long digits = base36Digits(word);
        return (digits | (digits + (0x80 - 36) * ONES) | ((digits + (0x80 - 10) * ONES) ^ letters(word) << 7)) & ALL;
    }

    private static long base36Digits(long word) {
        return word - '0' * ONES - ('A' - '9' - 1) * letters(word);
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
