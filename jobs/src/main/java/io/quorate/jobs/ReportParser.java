package io.quorate.jobs;

import static io.quorate.jobs.Words.ALL;

import io.quorate.api.Bytes;
import io.quorate.api.BytesBuilder;
import java.time.Month;
import java.time.Year;

/**
 * Parses one line of the settlement job's input, eight bytes at a time, and allocates nothing. Up to the amount
 * every field has a fixed place:
 *
 * <pre>
 * 0        9    14   19   24           37       46       55       64  68
 * 3f2b8c1e-9a47-4d06-b5e1-0c7d2a96f3b8,BK07DEFF,BK07DEFF,BK21GB2L,EUR,1250075,2027-01-05,NEW,account,account,text
 * uetr                                 reporter debtor   creditor currency, amount, value date, status
 * </pre>
 */
final class ReportParser {
    private static final int REPORTER = 37;
    private static final int DEBTOR = 46;
    private static final int CREDITOR = 55;
    private static final int CURRENCY = 64;
    private static final int AMOUNT = 68;
    private static final int MAX_AMOUNT_DIGITS = 18;
    /** ",YYYY-MM-DD,NEW," */
    private static final int DATE_AND_STATUS_BYTES = 16;
    /** The commas between the three unused fields. */
    static final int LAST_COMMAS = 2;

    private static final int SHORTEST_LINE_BYTES = AMOUNT + 1 + DATE_AND_STATUS_BYTES + LAST_COMMAS;

    // Compile-time constants, so that a machine may keep this class for the next job.
    private static final long NEW = (long) ',' << 32 | 'N' << 24 | 'E' << 16 | 'W' << 8 | ',';
    private static final long CXL = (long) ',' << 32 | 'C' << 24 | 'X' << 16 | 'L' << 8 | ',';
    static final int INVALID = -1;

    /** Not static: sites keep a job's compiled classes for the next night only if all static fields are constants. */
    private final long[] powersOfTen = {1, 10, 100, 1_000, 10_000, 100_000, 1_000_000, 10_000_000, 100_000_000};

    private long uetrHigh;
    private long uetrLow;
    private int date;
    private boolean cancelled;

    // These are still text.
    private long reporter;
    private long debtor;
    private long textOfA;
    private long textOfB;
    private long currency;
    private long firstOfAmount;
    private long secondOfAmount;
    private long thirdOfAmount;
    private int amountDigits;

    /** False if the line is to be rejected. Otherwise the accessors describe it. */
    boolean parse(Bytes line) {
        if (line.length() < SHORTEST_LINE_BYTES || !hasSeparators(line) || !parseUetr(line)) {
            return false;
        }
        int amountEnd = parseAmount(line);
        if (amountEnd == INVALID || countCommas(line, amountEnd + DATE_AND_STATUS_BYTES) != LAST_COMMAS) {
            return false;
        }
        long dayAndStatus = line.longAt(amountEnd + Long.BYTES);
        long status = dayAndStatus & 0xFF_FFFF_FFFFL;
        date = parseDate(line.longAt(amountEnd), dayAndStatus);
        cancelled = status == CXL;
        return date != INVALID && (status == NEW || cancelled) && parseParties(line);
    }

    /** Sixteen digits, the first eight alternating with the next eight: they need only tell payments apart. */
    long uetrHigh() {
        return uetrHigh;
    }

    long uetrLow() {
        return uetrLow;
    }

    /** Appends the text that gave these two words. */
    static void printUetr(long high, long low, BytesBuilder line) {
        for (int place = 0; place < 32; place++) {
            if (place >= 8 && place <= 20 && place % 4 == 0) {
                line.append('-');
            }
            int shift = 60 - 8 * (place % 8) - 4 * (place / 8 % 2);
            line.append("0123456789abcdef".charAt((int) ((place < 16 ? high : low) >>> shift) & 0xF));
        }
    }

    /** See {@link NettingSet}. */
    long setHigh() {
        return NettingSet.high(date, NettingSet.currency((int) currency), Words.parseBase36(textOfA));
    }

    long setLow() {
        return NettingSet.low(Words.parseBase36(textOfA), Words.parseBase36(textOfB));
    }

    /** See {@link Reports}. */
    long report() {
        int firstDigits = Math.min(Long.BYTES, amountDigits);
        int secondDigits = Math.min(Long.BYTES, amountDigits - firstDigits);
        long amount = appendDigits(appendDigits(0, firstOfAmount, firstDigits), secondOfAmount, secondDigits);
        if (amountDigits > 2 * Long.BYTES) {
            amount = appendDigits(amount, thirdOfAmount, amountDigits - 2 * Long.BYTES);
        }
        return cancelled ? Reports.CANCELLED : Reports.of(reporter, debtor, debtor ^ textOfA ^ textOfB, amount);
    }

    private static boolean hasSeparators(Bytes line) {
        return line.byteAt(8) == '-'
                && line.byteAt(13) == '-'
                && line.byteAt(18) == '-'
                && line.byteAt(23) == '-'
                && line.byteAt(REPORTER - 1) == ','
                && line.byteAt(DEBTOR - 1) == ','
                && line.byteAt(CREDITOR - 1) == ','
                && line.byteAt(CURRENCY - 1) == ','
                && line.byteAt(AMOUNT - 1) == ',';
    }

    private boolean parseUetr(Bytes line) {
        long first = line.longAt(0);
        long second = twoGroupsOfFour(line, 9);
        long third = twoGroupsOfFour(line, 19);
        long fourth = line.longAt(28);
        uetrHigh = Words.hexDigits(first) << 4 | Words.hexDigits(second);
        uetrLow = Words.hexDigits(third) << 4 | Words.hexDigits(fourth);
        return (Words.hexFaults(first) | Words.hexFaults(second) | Words.hexFaults(third) | Words.hexFaults(fourth))
                == 0;
    }

    /** The eight characters of "xxxx-xxxx". */
    private static long twoGroupsOfFour(Bytes line, int start) {
        return (line.longAt(start) & 0xFFFFFFFF_00000000L) | (line.longAt(start + 1) & 0xFFFFFFFFL);
    }

    /** Returns where the digits end, if the line has room for what must follow them. */
    private int parseAmount(Bytes line) {
        int latestEnd = Math.min(AMOUNT + MAX_AMOUNT_DIGITS, line.length() - DATE_AND_STATUS_BYTES - LAST_COMMAS);
        // Amounts have more than eight digits about as often as not, so both words are always taken.
        firstOfAmount = line.longAt(AMOUNT);
        secondOfAmount = line.longAt(AMOUNT + Long.BYTES);
        int firstDigits = Words.countLeadingDigits(firstOfAmount);
        int secondDigits = Words.countLeadingDigits(secondOfAmount) & -(firstDigits >> 3);
        int end = AMOUNT + firstDigits + secondDigits;
        if (secondDigits == Long.BYTES && end <= latestEnd) {
            thirdOfAmount = line.longAt(end);
            end += Words.countLeadingDigits(thirdOfAmount);
        }
        amountDigits = end - AMOUNT;
        return end > AMOUNT && end <= latestEnd && line.byteAt(AMOUNT) != '0' ? end : INVALID;
    }

    private long appendDigits(long value, long word, int digits) {
        // In two steps, since Java takes a shift by 64 for a shift by 0.
        int halfShift = 4 * (Long.BYTES - digits);
        return value * powersOfTen[digits] + Words.parseDecimal(word >>> halfShift >>> halfShift);
    }

    private static int countCommas(Bytes line, int start) {
        int commas = 0;
        int position = start;
        for (; position < line.length() - Long.BYTES; position += Long.BYTES) {
            commas += Long.bitCount(Words.markEqual(line.longAt(position), ','));
        }
        // The last word ends with the line, so its first bytes may have been counted, or belong to the status.
        long unseen = -1L >>> (Byte.SIZE * (position + Long.BYTES - line.length()));
        return commas + Long.bitCount(Words.markEqual(line.longAt(line.length() - Long.BYTES), ',') & unseen);
    }

    /** "YYYYMMDD", from the words ",YYYY-MM" and "-DD,NEW,". */
    private static long dateDigits(long first, long second) {
        return ((first << 8) & 0xFFFFFFFF_00000000L) | ((first & 0xFFFF) << 16) | ((second >>> 40) & 0xFFFF);
    }

    private static int parseDate(long first, long second) {
        long digits = dateDigits(first, second);
        if (first >>> 56 != ','
                || (byte) (first >>> 16) != '-'
                || second >>> 56 != '-'
                || Words.markDigits(digits) != ALL) {
            return INVALID;
        }
        long pairs = Words.parseDecimalPairs(digits);
        int year = (int) (pairs >>> 48) * 100 + (short) (pairs >>> 32);
        int month = (short) (pairs >>> 16);
        return date(year, month, (short) pairs);
    }

    /** {@link #INVALID} if the calendar has no such day. */
    static int date(int year, int month, int day) {
        if (year == 0
                || month == 0
                || month > 12
                || day == 0
                || (day > 28 && day > Month.of(month).length(Year.isLeap(year)))) {
            return INVALID;
        }
        return NettingSet.date(year, month, day);
    }

    /** Whether the two parties differ, and the reporter is one of them. */
    static boolean isOneOfTwo(long reporter, long debtor, long creditor) {
        return Words.oneIfNotZero(reporter ^ debtor) != Words.oneIfNotZero(reporter ^ creditor);
    }

    private boolean parseParties(Bytes line) {
        long creditor = line.longAt(CREDITOR);
        reporter = line.longAt(REPORTER);
        debtor = line.longAt(DEBTOR);
        currency = line.longAt(CURRENCY) >>> 40;
        // Who reports and who pays are coin tosses, so these are computed without branches to mispredict.
        textOfA = Words.lesser(debtor, creditor);
        textOfB = debtor ^ creditor ^ textOfA;
        return isOneOfTwo(reporter, debtor, creditor)
                && (Words.base36Faults(textOfA) | Words.base36Faults(textOfB)) == 0
                && Words.markBetween(currency, 'A', 'Z') == 0x808080;
    }
}
