package io.quorate.jobs;

import io.quorate.api.Bytes;
import io.quorate.api.BytesBuilder;
import io.quorate.api.BytesReader;
import io.quorate.api.Context;
import io.quorate.api.LineTally;
import io.quorate.api.RejectReport;
import io.quorate.api.Values;

/**
 * Joins the tallies of each file's splits in round one of {@link Settlement}, and judges the file. A tally's key starts
 * as a payment's does, with a set that sorts after all real ones. So the partitioner brings a file's splits to one task
 * of the last stripe, where they arrive together and in order, and no payment pays for a test of its key.
 *
 * <pre>
 * to round one  | hash of the path (8) | 0 (8) | REPORT_SET (16) | path | 0 | offset (8) |  ->  | LineTally |
 * to the others | REPORT_SET (16) |                                                       ->  | RejectReport |
 * </pre>
 */
final class FileJudge {
    static final int PAYMENT_KEY_BYTES = 32;
    /** Both words of the set. No date makes them. */
    private static final long REPORT_SET = -1;

    private final RejectReport report = new RejectReport();
    private String path = "";
    private LineTally file = new LineTally();

    static void emitSplit(String path, long offsetBytes, LineTally lines, Context context) {
        Bytes name = Bytes.of(path);
        BytesBuilder key = new BytesBuilder().appendLong(name.hash()).appendLong(0);
        key.append(reportKey()).append(name).append(0).appendLong(offsetBytes);
        context.emit(key, lines.writeTo(new BytesBuilder()));
    }

    /** For a key of round one. */
    static boolean isSplitKey(Bytes key) {
        return key.length() > PAYMENT_KEY_BYTES;
    }

    /** For a key of a later round. */
    static boolean isReportKey(Bytes key) {
        return key.longAt(0) == REPORT_SET;
    }

    static Bytes reportKey() {
        return new BytesBuilder().appendLong(REPORT_SET).appendLong(REPORT_SET);
    }

    static RejectReport merge(Values reports) {
        RejectReport merged = new RejectReport();
        while (reports.next()) {
            merged.merge(reports.value());
        }
        return merged;
    }

    void addSplit(Bytes key, Values tallies, Context context) {
        String ofSplit = new Bytes()
                .viewPart(key, PAYMENT_KEY_BYTES, key.length() - 1 - Long.BYTES)
                .toString();
        if (!ofSplit.equals(path)) {
            judgeFile(context);
            path = ofSplit;
        }
        while (tallies.next()) {
            file.append(LineTally.read(new BytesReader().of(tallies.value())));
        }
    }

    void finish(Context context) {
        judgeFile(context);
        if (report.rejectedLines() > 0) {
            context.emit(reportKey(), report.writeTo(new BytesBuilder()));
        }
    }

    private void judgeFile(Context context) {
        report.add(path, file, context.rejectLimit());
        file = new LineTally();
    }
}
