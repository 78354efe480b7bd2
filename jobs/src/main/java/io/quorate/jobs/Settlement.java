package io.quorate.jobs;

import static io.quorate.jobs.ReportBatch.WORDS;

import io.quorate.api.BatchMapper;
import io.quorate.api.BatchReducer;
import io.quorate.api.Bytes;
import io.quorate.api.BytesBuilder;
import io.quorate.api.Context;
import io.quorate.api.Format;
import io.quorate.api.Job;
import io.quorate.api.LineTally;
import io.quorate.api.PairForm;
import io.quorate.api.PairWidth;
import io.quorate.api.Parameters;
import io.quorate.api.Plan;
import io.quorate.api.Reducer;
import io.quorate.api.RejectLimit;
import io.quorate.api.RejectReport;
import io.quorate.api.Round;
import io.quorate.api.StripeKey;
import io.quorate.api.Values;
import java.util.Arrays;
import java.util.function.Supplier;

/**
 * Matches the two banks' reports of each payment, and nets the payments of each netting set.
 *
 * <p>One set can hold a third of a night, so round one is keyed by payment, which spreads evenly. Each of its
 * tasks hands on a partial total for every set that it saw, and the last round adds these up.
 *
 * <p>The last round is one task, and the partial totals number up to sets times partitions. So from 64 partitions on,
 * a round before it shares the adding among several tasks. The result is the same.
 *
 * <p>Different sets never meet, so the job is striped by set. What is known of rejected lines sorts after every
 * set, and belongs to the last stripe: see {@link FileJudge}. A file that is not in the format stops the night in that
 * stripe's last task, since its bank would drop out unnoticed.
 *
 * <pre>
 * to round one  | uetr, scrambled (16) | NettingSet (16) |  ->  | Reports (8) |
 * to the others | NettingSet (16) |              ->  | SetTotals |
 * </pre>
 */
public final class Settlement implements Job {
    static final int LONGEST_LINE_BYTES = 65_536;
    /** A task of subtotals then reads some 25 MB at most, on a night of 50,000 sets. */
    private static final int PARTITIONS_PER_SUBTOTAL = 16;

    private static final int SET_OFFSET = 16;
    private static final long ODD_MULTIPLIER = 0x9E3779B97F4A7C15L;

    /** Modulo 2^64. */
    private static final long INVERSE_MULTIPLIER = 0xF1DE83E19937733DL;

    private static final String REJECTED_COUNTER = "rejected lines";

    @Override
    public Plan plan(Parameters parameters) {
        return matching(parameters, Parse::new, Match::new, 2)
                .stripedBy(Settlement::setOfLine)
                .reduce(Round.of(Subtotal::new).gathering(PARTITIONS_PER_SUBTOTAL))
                .reduce(Round.of(Net::new).inPartitions(1));
    }

    /** The plan up to round one, which {@link Statements} shares. So many of a set's words choose its stripe. */
    static Plan matching(Parameters parameters, Supplier<Parse> parse, Supplier<Match> match, int stripeWords) {
        parameters.allowOnly(RejectLimit.PARAMETER);
        return Plan.map(parse)
                .byteLines()
                .longestLine(LONGEST_LINE_BYTES)
                .regroupable()
                .reduce(Round.of(match)
                        .judgingFiles()
                        .packedAs(paymentForm())
                        .stripedBy(new StripeKey.Within(SET_OFFSET, SET_OFFSET + stripeWords * Long.BYTES))
                        .partitionedBy(new PaymentSpreader(parameters))
                        .combinedBy(() -> Settlement::mergeReports))
                .writtenAs(Format.KEY_LINES);
    }

    private static Bytes setOfLine(Bytes line, BytesBuilder set) {
        ReportParser parser = new ReportParser();
        return parser.parse(line) ? set.appendLong(parser.setHigh()).appendLong(parser.setLow()) : set;
    }

    /** However often a line was sent again, a map hands on one record for it. A split's tally has its key to itself, and never comes here. */
    private static void mergeReports(Bytes payment, Values reports, BytesBuilder combined) {
        combined.appendLong(Reports.merge(reports));
    }

    private static PairWidth paymentWidth() {
        return new PairWidth(4, 1);
    }

    /**
     * A {@link NettingSet}'s bytes are cut near where its date and currency and its two banks end. The high half of the
     * {@link Reports} has the flags, and nothing of an amount under four billion. That leaves 24 bytes.
     */
    private static PairForm paymentForm() {
        return PairForm.of(paymentWidth())
                .withFewValues(SET_OFFSET, SET_OFFSET + 5)
                .withFewValues(SET_OFFSET + 5, SET_OFFSET + 11)
                .withFewValues(SET_OFFSET + 11, SET_OFFSET + 16)
                .withFewValues(FileJudge.PAYMENT_KEY_BYTES, FileJudge.PAYMENT_KEY_BYTES + Integer.BYTES);
    }

    static class Parse implements BatchMapper {
        private final ReportBatch batch = new ReportBatch();
        private final ReportParser parser = new ReportParser();
        private final BytesBuilder key = new BytesBuilder();
        private final BytesBuilder value = new BytesBuilder();
        private final Rejections rejections = new Rejections();
        private String path = "";
        private long sealer = SealedFiles.UNSEALED;

        @Override
        public void mapBatch(Bytes text, int[] starts, int count, boolean[] left, Context context) {
            long[] words = batch.parse(text, starts, count);
            long bank = sealer(context);
            boolean hasForeign = bank != SealedFiles.UNSEALED && rejectForeign(bank, text, starts, count, words);
            int end = hasForeign || batch.hasRejected() ? leaveRejected(words, count, left) : WORDS * count;
            scrambleAll(words, end);
            context.emitAll(paymentWidth(), words, end / WORDS);
        }

        /** Returns whether there was any. */
        private static boolean rejectForeign(long bank, Bytes text, int[] starts, int count, long[] words) {
            boolean hasAny = false;
            for (int line = 0; line < count; line++) {
                if (words[WORDS * line + 4] != ReportBatch.REJECTED
                        && SealedFiles.isForeign(bank, text, starts[line])) {
                    words[WORDS * line + 4] = ReportBatch.REJECTED;
                    hasAny = true;
                }
            }
            return hasAny;
        }

        /** Closes the gaps, and returns where the others' words end. */
        private static int leaveRejected(long[] words, int count, boolean[] left) {
            int end = 0;
            for (int line = 0, rejected; line < count; line = rejected + 1) {
                rejected = ReportBatch.nextRejected(words, line, count);
                if (end < WORDS * line) {
                    System.arraycopy(words, WORDS * line, words, end, WORDS * (rejected - line));
                }
                end += WORDS * (rejected - line);
                if (rejected < count) {
                    left[rejected] = true;
                }
            }
            return end;
        }

        /** Apart, since the compiler stops inlining once a method has grown as large as the caller does. */
        private static void scrambleAll(long[] words, int end) {
            for (int at = 0; at < end; at += WORDS) {
                words[at] = scramble(words[at], words[at + 1], words[at + 2], words[at + 3]);
            }
        }

        @Override
        public void map(Bytes line, Context context) {
            if (!parser.parse(line)) {
                reject(line, rejections.reasonFor(line), context);
                return;
            }
            if (SealedFiles.isForeign(sealer(context), line, 0)) {
                reject(line, SealedFiles.OTHER_REPORTER, context);
                return;
            }
            accepted(line, context);
            long setHigh = parser.setHigh();
            long setLow = parser.setLow();
            key.clear().appendLong(scramble(parser.uetrHigh(), parser.uetrLow(), setHigh, setLow));
            key.appendLong(parser.uetrLow()).appendLong(setHigh).appendLong(setLow);
            context.emit(key, value.clear().appendLong(parser.report()));
        }

        /** Of the current file: see {@link SealedFiles#sealerOf}. */
        final long sealer(Context context) {
            if (!path.equals(context.inputPath())) {
                path = context.inputPath();
                sealer = SealedFiles.sealerOf(path);
            }
            return sealer;
        }

        /** For each valid line that is mapped alone. */
        void accepted(Bytes line, Context context) {}

        void reject(Bytes line, String reason, Context context) {
            if (Rejections.isExcused(reason)) {
                context.excuseLine(reason);
            } else {
                context.rejectLine(line, reason);
            }
        }

        /**
         * Sorting is quickest when keys differ early, and UUIDs that hold a time do not. Given the other words this can be
         * undone, so distinct payments stay distinct. It spells {@link #stir} out, since a busy compiler leaves such calls in.
         */
        private static long scramble(long uetrHigh, long uetrLow, long setHigh, long setLow) {
            long set = (setHigh ^ setHigh >>> 32) * ODD_MULTIPLIER + setLow;
            long all = uetrHigh ^ ((uetrLow ^ uetrLow >>> 32) + (set ^ set >>> 32)) * ODD_MULTIPLIER;
            return (all ^ all >>> 32) * ODD_MULTIPLIER;
        }

        /** Returns the uetr's first word. */
        static long unscramble(long scrambled, long uetrLow, long setHigh, long setLow) {
            long folded = scrambled * INVERSE_MULTIPLIER;
            return folded ^ folded >>> 32 ^ (stir(uetrLow) + stir(stir(setHigh) + setLow));
        }

        private static long stir(long word) {
            return (word ^ word >>> 32) * ODD_MULTIPLIER;
        }

        @Override
        public void skipLongLine(Context context) {
            reject(new Bytes(), Rejections.TOO_LONG, context);
        }

        @Override
        public void rejectZeros(Context context) {
            reject(new Bytes(), LineTally.ZEROS, context);
        }

        @Override
        public void finishSplit(String path, long offsetBytes, LineTally lines, Context context) {
            FileJudge.emitSplit(path, offsetBytes, lines, context);
        }
    }

    static class Match implements BatchReducer {
        private final TotalsTable totals = new TotalsTable();
        private final FileJudge judge = new FileJudge();

        /** The last pair of the last batch, with its payment's reports so far. More may come in the next. */
        private final long[] open = new long[WORDS];

        private boolean isOpen;

        @Override
        public PairWidth width() {
            return paymentWidth();
        }

        @Override
        public void reduceBatch(long[] words, int pairs, Context context) {
            if (isOpen) {
                mergeOrAdd(open, 0, words, 0, context);
            }
            int last = (pairs - 1) * WORDS;
            for (int at = 0; at < last; at += WORDS) {
                mergeOrAdd(words, at, words, at + WORDS, context);
            }
            System.arraycopy(words, last, open, 0, WORDS);
            isOpen = true;
        }

        /** Hands a pair's reports on to the next pair if that is of the same payment, and otherwise to the totals. */
        private void mergeOrAdd(long[] pair, int at, long[] next, int nextAt, Context context) {
            if (pair[at] == next[nextAt]
                    && pair[at + 1] == next[nextAt + 1]
                    && pair[at + 2] == next[nextAt + 2]
                    && pair[at + 3] == next[nextAt + 3]) {
                next[nextAt + 4] = Reports.merge(pair[at + 4], next[nextAt + 4]);
            } else {
                addPayment(pair, at, context);
            }
        }

        @Override
        public void reduce(Bytes key, Values values, Context context) {
            if (FileJudge.isSplitKey(key)) {
                judge.addSplit(key, values, context);
            } else {
                long[] pair = new long[WORDS];
                Arrays.setAll(pair, word -> word < WORDS - 1 ? key.longAt(word * Long.BYTES) : Reports.merge(values));
                addPayment(pair, 0, context);
            }
        }

        /** The pair has all of its payment's reports. */
        void addPayment(long[] pair, int at, Context context) {
            add(pair[at + 2], pair[at + 3], pair[at + 4], context);
        }

        final void add(long setHigh, long setLow, long reports, Context context) {
            totals.add(setHigh, setLow, reports);
            if (totals.isFull()) {
                totals.drainTo(context);
            }
        }

        @Override
        public void finish(Context context) {
            if (isOpen) {
                addPayment(open, 0, context);
            }
            totals.drainTo(context);
            judge.finish(context);
        }
    }

    private static final class Subtotal implements Reducer {
        private final SetTotals totals = new SetTotals();
        private final BytesBuilder value = new BytesBuilder();

        @Override
        public void reduce(Bytes key, Values values, Context context) {
            value.clear();
            if (FileJudge.isReportKey(key)) {
                FileJudge.merge(values).writeTo(value);
            } else {
                totals.writeSum(values, value);
            }
            context.emit(key, value);
        }
    }

    private static final class Net implements Reducer {
        private final SetTotals totals = new SetTotals();
        private final BytesBuilder line = new BytesBuilder();
        private final Bytes nothing = new Bytes();
        private long rejected;

        @Override
        public void reduce(Bytes key, Values values, Context context) {
            line.clear();
            if (FileJudge.isReportKey(key)) {
                RejectReport report = FileJudge.merge(values);
                report.publish(context);
                rejected = report.rejectedLines();
                line.append(Bytes.of("REJECTED,")).appendDecimal(rejected);
            } else {
                NettingSet.print(key.longAt(0), key.longAt(Long.BYTES), line);
                totals.printSum(values, line);
            }
            context.emit(line, nothing);
        }

        /** Zero is shown too, so that a script never has to take a missing counter for a clean night. */
        @Override
        public void finish(Context context) {
            context.counter(REJECTED_COUNTER).add(rejected);
        }
    }
}
