package io.quorate.jobs;

import static io.quorate.api.LineScanner.NUMBERS;

import io.quorate.api.Bytes;
import io.quorate.api.LineScanner;
import io.quorate.api.Picture;
import java.util.Arrays;

/**
 * Parses many lines at once, with vector instructions where the machine has them. Those only ever accept a line: {@link
 * ReportParser} decides on every other.
 */
final class ReportBatch {
    /** For each line: uetrHigh, uetrLow, setHigh, setLow and report, as {@link ReportParser} gives them. */
    static final int WORDS = 5;

    /** In place of a report. A valid line has a reporter, or is cancelled. */
    static final long REJECTED = 0;

    /** A picture counts letters from A = 10, and a {@link NettingSet} from 1. Then each fits five bits. */
    private static final int THREE_LETTERS_EXCESS = (9 * 32 + 9) * 32 + 9;

    private static final long LETTERS_EXCESS = ((long) THREE_LETTERS_EXCESS << 15 | THREE_LETTERS_EXCESS) << 10;
    private static final int NEW = (('N' - '@') * 32 + 'E' - '@') * 32 + 'W' - '@';
    private static final int CXL = (('C' - '@') * 32 + 'X' - '@') * 32 + 'L' - '@';

    /** A night has only a few value dates. */
    private static final int KNOWN_DATES = 64;

    private static final long EIGHT_DIGITS = 100_000_000;

    // Not static: sites keep a job's compiled classes for the next night only if all static fields are constants.
    private final Picture uetrAndBanks = Picture.of("xxxxxxxx-xxxx-xxxx-xxxx-xxxxxxxxxxxx,ZZZZZZZZ,ZZZZZZZZ,ZZZZZZZZ,")
            .number(16, 0, 9, 1, 10, 2, 11, 3, 12)
            .number(16, 4, 14, 5, 15, 6, 16, 7, 17)
            .number(16, 19, 28, 20, 29, 21, 30, 22, 31)
            .number(16, 24, 32, 25, 33, 26, 34, 27, 35)
            .number(36, 37, 38, 39, 40, 41, 42, 43, 44)
            .number(36, 46, 47, 48, 49, 50, 51, 52, 53)
            .number(36, 55, 56, 57, 58, 59, 60, 61, 62);
    /** Four numbers fill one vector of AVX2. So the status, the currency and the amount's highest digits share the first. */
    private final Picture terms = Picture.of("AAA,##################,9999-99-99,AAA,")
            .number(32, 34, 35, 36, 0, 1, 2, 4, 5)
            .number(10, 6, 7, 8, 9, 10, 11, 12, 13)
            .number(10, 14, 15, 16, 17, 18, 19, 20, 21)
            .number(10, 23, 24, 25, 26, 28, 29, 31, 32);

    /** {@code | YYYYMMDD as a number | its date |} for the dates that were seen last, by that number's lowest bits. */
    private final long[] knownDates = new long[KNOWN_DATES];

    private final LineScanner scanner = new LineScanner();
    private final ReportParser parser = new ReportParser();
    private final Bytes view = new Bytes();
    private long[] heads = {};
    private long[] tails = {};
    private long[] words = {};

    ReportBatch() {
        Arrays.fill(knownDates, -1);
    }

    /** The lines are given as to {@link LineScanner#start}. The result lasts until the next call. */
    long[] parse(Bytes text, int[] starts, int count) {
        boolean isScanned = LineScanner.isVectorised();
        if (isScanned) {
            scan(text, starts, count);
        } else {
            words = atLeast(words, WORDS * count);
        }
        for (int line = 0; line < count; line++) {
            line = isScanned ? nextRejected(words, line, count) : line;
            if (line < count) {
                parseAlone(view.viewPart(text, starts[line], starts[line + 1] - 1), WORDS * line);
            }
        }
        return words;
    }

    /** The first such line from this one on, or else the count. */
    static int nextRejected(long[] words, int from, int count) {
        int line = from;
        while (line < count && words[WORDS * line + 4] != REJECTED) {
            line++;
        }
        return line;
    }

    private void parseAlone(Bytes line, int at) {
        if (parser.parse(line)) {
            words[at] = parser.uetrHigh();
            words[at + 1] = parser.uetrLow();
            words[at + 2] = parser.setHigh();
            words[at + 3] = parser.setLow();
            words[at + 4] = parser.report();
        } else {
            words[at + 4] = REJECTED;
        }
    }

    /** The vector path alone. */
    long[] scan(Bytes text, int[] starts, int count) {
        words = atLeast(words, WORDS * count);
        heads = atLeast(heads, NUMBERS * count);
        tails = atLeast(tails, NUMBERS * count);
        scanner.start(text, starts, count);
        scanner.read(uetrAndBanks, heads);
        scanner.read(terms, tails);
        scanner.requireInRest((byte) ',', ReportParser.LAST_COMMAS);
        assembleReports(heads, tails, count, words);
        for (int line = 0; (line = assembleKeys(heads, tails, knownDates, line, count, words)) < count; ) {
            learnDate((int) tails[NUMBERS * line + 3]);
        }
        for (int line = 0; (line = nextDropped(scanner, line, count)) < count; line++) {
            words[WORDS * line + 4] = REJECTED;
        }
        return words;
    }

    /** The first such line from this one on, or else the count. It stores nothing, so the scanner's fields stay in registers. */
    private static int nextDropped(LineScanner scanner, int from, int count) {
        int line = from;
        while (line < count && scanner.matches(line)) {
            line++;
        }
        return line;
    }

    /** Like the next, it has few variables and calls nothing that is not inlined. So they all stay in registers. */
    private static void assembleReports(long[] heads, long[] tails, int count, long[] words) {
        for (int line = 0; line < count; line++) {
            int from = NUMBERS * line;
            long reporter = heads[from + 4];
            long debtor = heads[from + 5];
            long creditor = heads[from + 6];
            long fives = tails[from] - LETTERS_EXCESS;
            long report = fives >>> 25 == CXL ? Reports.CANCELLED : REJECTED;
            if (fives >>> 25 == NEW) {
                long highestDigits = (fives >>> 5 & 31) * 10 + (fives & 31);
                long amount = (highestDigits * EIGHT_DIGITS + tails[from + 1]) * EIGHT_DIGITS + tails[from + 2];
                report = Reports.of(reporter, debtor, creditor, amount);
            }
            words[WORDS * line + 4] = ReportParser.isOneOfTwo(reporter, debtor, creditor) ? report : REJECTED;
        }
    }

    /** Stops at the first line whose date is not known, and returns which that is. */
    private static int assembleKeys(long[] heads, long[] tails, long[] knownDates, int first, int count, long[] words) {
        for (int line = first; line < count; line++) {
            int from = NUMBERS * line;
            int at = WORDS * line;
            long known = knownDates[(int) tails[from + 3] & (knownDates.length - 1)];
            if (known >>> Integer.SIZE != tails[from + 3]) {
                return line;
            }
            if ((int) known == ReportParser.INVALID) {
                words[at + 4] = REJECTED;
            }
            words[at] = heads[from] << 32 | heads[from + 1];
            words[at + 1] = heads[from + 2] << 32 | heads[from + 3];
            long bankA = Words.lesser(heads[from + 5], heads[from + 6]);
            long bankB = heads[from + 5] ^ heads[from + 6] ^ bankA;
            int currency = (int) ((tails[from] - LETTERS_EXCESS) >>> 10) & 0x7FFF;
            words[at + 2] = NettingSet.high((int) known, currency, bankA);
            words[at + 3] = NettingSet.low(bankA, bankB);
        }
        return count;
    }

    private void learnDate(int digits) {
        int date = ReportParser.date(digits / 10_000, digits / 100 % 100, digits % 100);
        knownDates[digits & (KNOWN_DATES - 1)] = (long) digits << Integer.SIZE | Integer.toUnsignedLong(date);
    }

    private static long[] atLeast(long[] array, int length) {
        return array.length >= length ? array : new long[length];
    }
}
