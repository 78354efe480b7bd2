package io.quorate.jobs;

import static io.quorate.jobs.ReportParser.AMOUNT;
import static io.quorate.jobs.ReportParser.CREDITOR;
import static io.quorate.jobs.ReportParser.CURRENCY;
import static io.quorate.jobs.ReportParser.DATE_AND_STATUS_BYTES;
import static io.quorate.jobs.ReportParser.DEBTOR;
import static io.quorate.jobs.ReportParser.SHORTEST_LINE_BYTES;

import io.quorate.api.Bytes;
import io.quorate.api.BytesBuilder;
import io.quorate.api.StripeKey;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.ToIntFunction;

/**
 * The stripe key of a line is its {@link NettingSet}. Sets sort as their text does, so the search for a line's stripe
 * converts nothing. It compares four words of the line's text, whose differences cannot overflow since they are ASCII:
 *
 * <pre>| ",YYYY-MM" | "-DD", currency | bank a | bank b |</pre>
 */
final class SetOfLine implements StripeKey {
    private static final int WORDS = 4;

    @Override
    public Bytes of(Bytes line, BytesBuilder set) {
        ReportParser parser = new ReportParser();
        return parser.parse(line) ? set.appendLong(parser.setHigh()).appendLong(parser.setLow()) : set;
    }

    /** Empty unless every start is a set that a valid line can have. */
    @Override
    public Optional<ToIntFunction<Bytes>> searchAmong(List<Bytes> starts) {
        // By stripe, and filled up to a power of two with bounds that are above every line.
        long[] bounds = new long[WORDS * 2 * Integer.highestOneBit(starts.size())];
        Arrays.fill(bounds, 1L << 62);
        for (int stripe = 1; stripe <= starts.size(); stripe++) {
            Bytes start = starts.get(stripe - 1);
            Bytes line = start.length() == 2 * Long.BYTES ? lineOf(start) : new Bytes();
            if (start.length() == 0 || !of(line, new BytesBuilder()).equals(start)) {
                return Optional.empty();
            }
            int date = amountEnd(line);
            long[] words = {line.longAt(date), dayAndCurrency(line, date), line.longAt(DEBTOR), line.longAt(CREDITOR)};
            System.arraycopy(words, 0, bounds, WORDS * stripe, WORDS);
        }
        int last = starts.size();
        return Optional.of(line -> line.length() < SHORTEST_LINE_BYTES ? last : Math.min(last, search(bounds, line)));
    }

    private static Bytes lineOf(Bytes set) {
        BytesBuilder text = new BytesBuilder();
        NettingSet.print(set.longAt(0), set.longAt(Long.BYTES), text);
        return Bytes.of(text.toString()
                .replaceFirst("(.*),(.*),(.*),(.*)", "00000000-0000-0000-0000-000000000000,$3,$3,$4,$2,1,$1,NEW,,,"));
    }

    /** Without a branch, since a line is as likely to be on one side of a bound as on the other. */
    private static int search(long[] bounds, Bytes line) {
        int date = amountEnd(line);
        long month = line.longAt(date);
        long day = dayAndCurrency(line, date);
        long creditor = line.longAt(CREDITOR);
        long difference = line.longAt(DEBTOR) - creditor;
        long bankA = creditor + (difference & (difference >> 63));
        long bankB = 2 * creditor + difference - bankA;
        int found = 0;
        for (int step = bounds.length >> 1; step >= WORDS; step >>= 1) {
            int at = found + step;
            long borrow = (bankB - bounds[at + 3]) >> 63;
            borrow = (bankA - bounds[at + 2] + borrow) >> 63;
            borrow = (day - bounds[at + 1] + borrow) >> 63;
            borrow = (month - bounds[at] + borrow) >> 63;
            found = at - (step & (int) borrow);
        }
        return found >> 2;
    }

    private static long dayAndCurrency(Bytes line, int date) {
        return (line.longAt(date + Long.BYTES) & -1L << 40) | line.longAt(CURRENCY) >>> 40;
    }

    /** For an invalid line this is any place that leaves room for a date. */
    private static int amountEnd(Bytes line) {
        int firstDigits = Words.countBeforeComma(line.longAt(AMOUNT));
        int digits = firstDigits + (Words.countBeforeComma(line.longAt(AMOUNT + Long.BYTES)) & -(firstDigits >> 3));
        if (digits == 2 * Long.BYTES) {
            digits = line.find((byte) ',', AMOUNT + digits) - AMOUNT;
        }
        return Math.min(AMOUNT + digits, line.length() - DATE_AND_STATUS_BYTES);
    }
}
