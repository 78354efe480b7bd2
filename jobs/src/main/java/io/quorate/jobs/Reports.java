package io.quorate.jobs;

import io.quorate.api.Values;

/**
 * All that matters about any number of reports of one payment, in one word:
 *
 * <pre>| cancelled | bank b reported | bank a reported | the debtor is bank a | amount (60 bits) |</pre>
 *
 * Merging gives the same in any order and grouping, and a repeated report changes nothing.
 */
final class Reports {
    static final long CANCELLED = 1L << 63;

    private static final long FROM_B = 1L << 62;
    private static final long FROM_A = 1L << 61;
    private static final int AMOUNT_BITS = 60;
    private static final long A_PAYS = 1L << AMOUNT_BITS;
    private static final long AMOUNT = A_PAYS - 1;
    /** No report has an amount of zero, so this contradicts every further one too. */
    private static final long CONTRADICTORY = 0;

    private Reports() {}

    /** Without a branch, since who reports and who pays are coin tosses. The reporter is one of the two, and none is negative. */
    static long of(long reporter, long debtor, long creditor, long amount) {
        long aPays = (debtor - creditor) >> 63;
        return flags(Words.oneIfNotZero(reporter ^ debtor) ^ -aPays, aPays) | amount;
    }

    /** A report without its amount, from a one if bank a reports, and all ones if it pays. Otherwise they are zero. */
    static long flags(long aReports, long aPays) {
        return FROM_B >>> aReports | (aPays & A_PAYS);
    }

    /** There is one value at least. */
    static long merge(Values values) {
        values.next();
        long merged = values.value().longAt(0);
        while (values.next()) {
            merged = merge(merged, values.value().longAt(0));
        }
        return merged;
    }

    static long merge(long first, long second) {
        if (isCancelled(first | second)) {
            return CANCELLED;
        }
        return ((first ^ second) & (A_PAYS | AMOUNT)) == 0 ? first | second : CONTRADICTORY;
    }

    static boolean isCancelled(long reports) {
        return (reports & CANCELLED) != 0;
    }

    static boolean isSettled(long reports) {
        return (reports & (CANCELLED | FROM_A | FROM_B)) == (FROM_A | FROM_B);
    }

    /** The same reports, if the two banks changed their names. */
    static long mirrored(long reports) {
        return isContradictory(reports) || isCancelled(reports)
                ? reports
                : (reports & FROM_A) << 1 | (reports & FROM_B) >>> 1 | (~reports & A_PAYS) | amount(reports);
    }

    static boolean isContradictory(long reports) {
        return reports == CONTRADICTORY;
    }

    static boolean aReported(long reports) {
        return (reports & FROM_A) != 0;
    }

    static boolean aPays(long reports) {
        return (reports & A_PAYS) != 0;
    }

    static long amount(long reports) {
        return reports & AMOUNT;
    }
}
