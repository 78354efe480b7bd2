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

    private static final int COMMAS_OF_TERMS = 4;

    /** Of the first number of the terms: all but the currency. */
    private static final long STATUS_AND_HIGHEST_DIGITS = ~(0x7FFFL << 10);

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

    /** For the valid dates that were seen last, by their lowest bits: a set's first word, with YYYYMMDD as a number in its lower half. */
    private final long[] knownDates = new long[KNOWN_DATES];

    private final LineScanner scanner = new LineScanner();
    private final ReportParser parser = new ReportParser();
    private final Bytes view = new Bytes();
    private long[] heads = {};
    private long[] tails = {};
    private long[] words = {};
    private int rejected;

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
            Arrays.fill(words, 0, WORDS * count, REJECTED);
            rejected = count;
        }
        for (int line = 0, left = rejected; left > 0; line++, left--) {
            line = isScanned ? nextRejected(words, line, count) : line;
            parseAlone(view.viewPart(text, starts[line], starts[line + 1] - 1), WORDS * line);
        }
        return words;
    }

    /** Among the lines that were parsed last. */
    boolean hasRejected() {
        return rejected > 0;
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
            rejected--;
        }
    }

    /** The vector path alone. */
    long[] scan(Bytes text, int[] starts, int count) {
        words = atLeast(words, WORDS * count);
        heads = atLeast(heads, NUMBERS * count);
        tails = atLeast(tails, NUMBERS * count);
        scanner.start(text, starts, count);
        scanner.read(uetrAndBanks, heads);
        // Before the terms, so that a line that drops out at any step has none.
        scanner.requireInRest((byte) ',', COMMAS_OF_TERMS + ReportParser.LAST_COMMAS);
        scanner.read(terms, tails);
        assembleParties(heads, count, words);
        rejected = 0;
        for (int line = 0; (line = addUsualTerms(tails, knownDates, line, count, words)) < count; line++) {
            addTerms(NUMBERS * line, WORDS * line);
        }
        return words;
    }

    /**
     * All but the date, the currency and the amount. Like the next, it has few variables and calls nothing that is not inlined.
     * So they all stay in registers.
     */
    private static void assembleParties(long[] heads, int count, long[] words) {
        for (int line = 0; line < count; line++) {
            int from = NUMBERS * line;
            int at = WORDS * line;
            words[at] = heads[from] << 32 | heads[from + 1];
            words[at + 1] = heads[from + 2] << 32 | heads[from + 3];
            long debtor = heads[from + 5];
            long creditor = heads[from + 6];
            long aPays = (debtor - creditor) >> 63;
            long bankA = creditor + ((debtor - creditor) & aPays);
            long bankB = debtor - ((debtor - creditor) & aPays);
            words[at + 2] = NettingSet.high(0, 0, bankA);
            words[at + 3] = NettingSet.low(bankA, bankB);
            // Negative just if that bank reports, since no code is.
            long fromA = (heads[from + 4] ^ bankA) - 1;
            long fromB = (heads[from + 4] ^ bankB) - 1;
            words[at + 4] = Reports.flags(fromA >>> 63, aPays) & ((fromA ^ fromB) >> 63);
        }
    }

    /** Stops at the first line that is not a valid new report of up to 16 digits on a known date, and returns which that is. */
    private static int addUsualTerms(long[] tails, long[] knownDates, int first, int count, long[] words) {
        for (int line = first; line < count; line++) {
            int from = NUMBERS * line;
            int at = WORDS * line;
            long fives = tails[from] - LETTERS_EXCESS;
            long known = knownDates[(int) tails[from + 3] & (knownDates.length - 1)] ^ tails[from + 3];
            if ((fives & STATUS_AND_HIGHEST_DIGITS) != (long) NEW << 25
                    || (int) known != 0
                    || words[at + 4] == REJECTED) {
                return line;
            }
            words[at + 4] |= tails[from + 1] * EIGHT_DIGITS + tails[from + 2];
            words[at + 2] |= known | NettingSet.high(0, currencyOf(fives), 0);
        }
        return count;
    }

    private void addTerms(int from, int at) {
        long fives = tails[from] - LETTERS_EXCESS;
        int digits = (int) tails[from + 3];
        int date = ReportParser.date(digits / 10_000, digits / 100 % 100, digits % 100);
        if (date == ReportParser.INVALID || words[at + 4] == REJECTED || (fives >>> 25 != NEW && fives >>> 25 != CXL)) {
            words[at + 4] = REJECTED;
            rejected++;
            return;
        }
        knownDates[digits & (KNOWN_DATES - 1)] = NettingSet.high(date, 0, 0) | digits;
        long highestDigits = (fives >>> 5 & 31) * 10 + (fives & 31);
        long amount = (highestDigits * EIGHT_DIGITS + tails[from + 1]) * EIGHT_DIGITS + tails[from + 2];
        words[at + 4] = fives >>> 25 == CXL ? Reports.CANCELLED : words[at + 4] | amount;
        words[at + 2] |= NettingSet.high(date, currencyOf(fives), 0);
    }

    private static int currencyOf(long fives) {
        return (int) (fives >>> 10) & 0x7FFF;
    }

    private static long[] atLeast(long[] array, int length) {
        return array.length >= length ? array : new long[length];
    }
}
