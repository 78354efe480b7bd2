package io.quorate.jobs;

import io.quorate.api.Bytes;
import io.quorate.api.BytesBuilder;
import io.quorate.api.Context;
import io.quorate.api.Format;
import io.quorate.api.Job;
import io.quorate.api.LineTally;
import io.quorate.api.Parameters;
import io.quorate.api.Partitioner;
import io.quorate.api.Plan;
import io.quorate.api.Reducer;
import io.quorate.api.RejectLimit;
import io.quorate.api.RejectReport;
import io.quorate.api.Round;
import io.quorate.api.ValidatingMapper;
import io.quorate.api.Values;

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
    private static final int LONGEST_LINE_BYTES = 65_536;
    /** A task of subtotals then reads some 25 MB at most, on a night of 50,000 sets. */
    private static final int PARTITIONS_PER_SUBTOTAL = 16;

    private static final int SET_OFFSET = 16;
    private static final long ODD_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private static final String REJECTED_COUNTER = "rejected lines";

    @Override
    public Plan plan(Parameters parameters) {
        parameters.allowOnly(RejectLimit.PARAMETER);
        return Plan.map(Parse::new)
                .byteLines()
                .longestLine(LONGEST_LINE_BYTES)
                .regroupable()
                .stripedBy(Settlement::setOfLine)
                .reduce(Round.of(Match::new)
                        .judgingFiles()
                        .stripedBy(Settlement::setOfPayment)
                        .partitionedBy((Partitioner.Spreading) Settlement::partition)
                        .combinedBy(() -> Settlement::mergeReports))
                .reduce(Round.of(Subtotal::new).gathering(PARTITIONS_PER_SUBTOTAL))
                .reduce(Round.of(Net::new).inPartitions(1))
                .writtenAs(Format.KEY_LINES);
    }

    private static Bytes setOfLine(Bytes line, BytesBuilder set) {
        ReportParser parser = new ReportParser();
        return parser.parse(line) ? set.appendLong(parser.setHigh()).appendLong(parser.setLow()) : set;
    }

    private static Bytes setOfPayment(Bytes key, BytesBuilder set) {
        return set.appendLong(key.longAt(SET_OFFSET)).appendLong(key.longAt(SET_OFFSET + Long.BYTES));
    }

    /** A key's first word already depends on all the others, so one more product spreads it as well as a hash. */
    private static int partition(Bytes key, int partitions) {
        return (int) ((((key.longAt(0) * ODD_MULTIPLIER) >>> 32) * partitions) >>> 32);
    }

    /** However often a line was sent again, a map hands on one record for it. A split's tally has its key to itself, and never comes here. */
    private static void mergeReports(Bytes payment, Values reports, BytesBuilder combined) {
        combined.appendLong(Reports.merge(reports));
    }

    private static final class Parse implements ValidatingMapper {
        private final ReportParser parser = new ReportParser();
        private final BytesBuilder key = new BytesBuilder();
        private final BytesBuilder value = new BytesBuilder();
        private final Rejections rejections = new Rejections();

        @Override
        public boolean isValid(Bytes line) {
            return parser.parse(line);
        }

        @Override
        public void mapInvalid(Bytes line, Context context) {
            String reason = rejections.reasonFor(line);
            if (Rejections.isExcused(reason)) {
                context.excuseLine(reason);
            } else {
                context.rejectLine(line, reason);
            }
        }

        @Override
        public void mapValid(Bytes line, Context context) {
            // Sorting is quickest when keys differ early, and UUIDs that hold a time do not. Given the other
            // words the first can be undone, so distinct payments stay distinct.
            long setHigh = parser.setHigh();
            long setLow = parser.setLow();
            long others = stir(parser.uetrLow()) + stir(stir(setHigh) + setLow);
            long scrambled = stir(parser.uetrHigh() ^ others);
            key.clear().appendLong(scrambled).appendLong(parser.uetrLow());
            key.appendLong(setHigh).appendLong(setLow);
            context.emit(key, value.clear().appendLong(parser.report()));
        }

        private static long stir(long word) {
            return (word ^ word >>> 32) * ODD_MULTIPLIER;
        }

        @Override
        public void skipLongLine(Context context) {
            context.rejectLine(new Bytes(), Rejections.TOO_LONG);
        }

        @Override
        public void finishSplit(String path, long offsetBytes, LineTally lines, Context context) {
            FileJudge.emitSplit(path, offsetBytes, lines, context);
        }
    }

    private static final class Match implements Reducer {
        private final TotalsTable totals = new TotalsTable();
        private final FileJudge judge = new FileJudge();

        @Override
        public void reduce(Bytes key, Values values, Context context) {
            if (FileJudge.isSplitKey(key)) {
                judge.addSplit(key, values, context);
                return;
            }
            totals.add(key.longAt(SET_OFFSET), key.longAt(SET_OFFSET + Long.BYTES), Reports.merge(values));
            if (totals.isFull()) {
                totals.drainTo(context);
            }
        }

        @Override
        public void finish(Context context) {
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
