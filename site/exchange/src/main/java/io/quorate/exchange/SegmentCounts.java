package io.quorate.exchange;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;

/**
 * How many segments some outputs have in each partition. It rests on what their writers noted, and on no index, file or copy,
 * so a reader can check all of those against it. Immutable.
 */
final class SegmentCounts {
    /** Notes in which partitions one output has a segment: the lengths of its runs and of its gaps in turn, as varints. */
    static final class Note {
        private static final int BUFFER_BYTES = 32;

        private final ByteString.Output bytes = ByteString.newOutput(BUFFER_BYTES);
        private final CodedOutputStream out = CodedOutputStream.newInstance(bytes, BUFFER_BYTES);
        private int start;
        private int end;

        /** No partition is less than the one before. */
        void add(int partition) throws IOException {
            if (partition > end) {
                out.writeUInt32NoTag(end - start);
                out.writeUInt32NoTag(partition - end);
                start = partition;
            }
            end = partition + 1;
        }

        ByteString finish() throws IOException {
            out.writeUInt32NoTag(end - start);
            out.flush();
            return bytes.toByteString();
        }
    }

    /** For each partition, the segments in all before it. */
    private final long[] before;

    SegmentCounts(List<ByteString> notes) throws IOException {
        int[] changes = new int[1];
        for (ByteString note : notes) {
            CodedInputStream in = note.newCodedInput();
            for (int partition = 0, change = 1; ; change = -change) {
                if (partition < 0 || partition > Places.MOST_PARTITIONS) {
                    throw new Damage("a note of segments is damaged");
                }
                if (partition >= changes.length) {
                    changes = Arrays.copyOf(changes, Math.max(partition + 1, 2 * changes.length));
                }
                changes[partition] += change;
                if (in.isAtEnd()) {
                    break;
                }
                partition += in.readUInt32();
            }
        }
        before = new long[changes.length + 1];
        long segments = 0;
        for (int partition = 0; partition < changes.length; partition++) {
            segments += changes[partition];
            before[partition + 1] = before[partition] + segments;
        }
    }

    /** From the first partition up to, and without, the end. */
    long between(int first, int end) {
        return before[Math.min(end, before.length - 1)] - before[Math.min(first, before.length - 1)];
    }
}
