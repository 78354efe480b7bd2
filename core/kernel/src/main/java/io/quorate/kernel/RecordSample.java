package io.quorate.kernel;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Some of the records in memory, each as likely as it is long. They are views, so the records must stay in place. */
final class RecordSample {
    static final int MEAN_GAP_BYTES = 64 * 1024;

    /** Even gaps would meet segments of even length at the same place each time. */
    private final SplittableRandom gaps = new SplittableRandom(0);

    private final List<Cursor> records = new ArrayList<>();
    private final Cursor walker = new Cursor();
    private int bytesToNext = MEAN_GAP_BYTES;

    void offer(byte[] array, int start, int length) {
        int position = start;
        for (; bytesToNext < length; bytesToNext += 1 + gaps.nextInt(2 * MEAN_GAP_BYTES)) {
            position = Records.skipRecordsLikeFirst(array, position, start + bytesToNext - Records.MAX_SIMPLE_BYTES);
            while (position <= start + bytesToNext) {
                walker.moveTo(array, position);
                position = walker.end();
            }
            Cursor record = new Cursor();
            record.moveTo(walker);
            records.add(record);
        }
        bytesToNext -= length;
    }

    List<Cursor> sorted() {
        records.sort(Cursor::compareWith);
        return records;
    }

    void clear() {
        records.clear();
    }
}
