package io.quorate.jobs;

import io.quorate.api.BytesBuilder;

/**
 * A netting set in two words, which sort as its text does:
 *
 * <pre>
 * high  | year (14 bits) | month (4) | day (5) | currency (3 x 5) | bank a, first 26 bits |
 * low   | 0 (6 bits) | bank a, last 16 bits | bank b (42) |
 * </pre>
 *
 * A bank's code is a number in base 36, digits before letters as in ASCII.
 */
final class NettingSet {
    private static final int BANK_BITS = 42;
    private static final int BANK_BITS_IN_LOW = 16;
    private static final int BANK_BITS_IN_HIGH = BANK_BITS - BANK_BITS_IN_LOW;
    private static final int CURRENCY_BITS = 15;

    private NettingSet() {}

    static int date(int year, int month, int day) {
        return year << 9 | month << 5 | day;
    }

    /** From three capital letters, the first in the highest of the word's three low bytes. */
    static int currency(int letters) {
        return ((letters >> 6) & 0x7C00) | ((letters >> 3) & 0x3E0) | (letters & 0x1F);
    }

    static long high(int date, int currency, long bankA) {
        return ((long) date << CURRENCY_BITS | currency) << BANK_BITS_IN_HIGH | bankA >>> BANK_BITS_IN_LOW;
    }

    static long low(long bankA, long bankB) {
        return lowBits(bankA, BANK_BITS_IN_LOW) << BANK_BITS | bankB;
    }

    /** The first word without its bank: it sorts before every set of its date and currency. */
    static long dateAndCurrency(long high) {
        return high - lowBits(high, BANK_BITS_IN_HIGH);
    }

    static long bankA(long high, long low) {
        return lowBits(high, BANK_BITS_IN_HIGH) << BANK_BITS_IN_LOW | low >>> BANK_BITS;
    }

    static long bankB(long low) {
        return lowBits(low, BANK_BITS);
    }

    /** Appends {@code value_date,currency,bank_a,bank_b}. */
    static void print(long high, long low, BytesBuilder line) {
        printDateAndCurrency(high, line);
        printBank(bankA(high, low), line.append(','));
        printBank(bankB(low), line.append(','));
    }

    static void printDateAndCurrency(long high, BytesBuilder line) {
        long date = high >>> (BANK_BITS_IN_HIGH + CURRENCY_BITS);
        printDigits(date >>> 9, 10, 4, line);
        printDigits(lowBits(date >>> 5, 4), 10, 2, line.append('-'));
        printDigits(lowBits(date, 5), 10, 2, line.append('-'));
        line.append(',');
        for (int shift = 10; shift >= 0; shift -= 5) {
            line.append('@' + (int) lowBits(high >>> (BANK_BITS_IN_HIGH + shift), 5));
        }
    }

    static void printBank(long bank, BytesBuilder line) {
        printDigits(bank, 36, 8, line);
    }

    private static void printDigits(long value, int base, int digits, BytesBuilder line) {
        if (digits > 1) {
            printDigits(value / base, base, digits - 1, line);
        }
        int digit = (int) (value % base);
        line.append(digit < 10 ? '0' + digit : 'A' + digit - 10);
    }

    private static long lowBits(long value, int bits) {
        return value & ((1L << bits) - 1);
    }
}
