package io.quorate.engine.model;

import io.quorate.kernel.Digest;
import io.quorate.kernel.SegmentDigests;
import io.quorate.kernel.TaskOutcome;
import java.io.IOException;
import java.io.Serializable;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SortedMap;

/** The first eight bytes of the digest of each segment that an attempt wrote. They tell which reduces it affects. */
public final class SegmentTable implements Serializable {
    private static final long serialVersionUID = 1;

    private final int[] partitions;
    private final long[] digests;

    public SegmentTable(SortedMap<Integer, Digest> segments) {
        this(
                segments.keySet().stream().mapToInt(Integer::intValue).toArray(),
                segments.values().stream().mapToLong(Digest::first).toArray());
    }

    private SegmentTable(int[] partitions, long[] digests) {
        this.partitions = partitions;
        this.digests = digests;
    }

    /** For the outcomes of one attempt's stripes. */
    public static SegmentTable of(List<TaskOutcome> outcomes) {
        int size = outcomes.stream()
                .mapToInt(outcome -> outcome.segmentDigests().size())
                .sum();
        SegmentTable table = new SegmentTable(new int[size], new long[size]);
        int at = 0;
        for (TaskOutcome outcome : outcomes) {
            SegmentDigests segments = outcome.segmentDigests();
            for (int index = 0; index < segments.size(); index++, at++) {
                table.partitions[at] = segments.partitionAt(index);
                table.digests[at] = segments.digestAt(index).first();
            }
        }
        return table;
    }

    /**
     * A reduce is checked against what the exchange took, so that must be what the task's digest covers.
     *
     * @param stored the partitions of which the exchange has taken a piece
     */
    public void requireAllIn(BitSet stored) throws IOException {
        if (!Arrays.equals(partitions, stored.stream().toArray())) {
            throw new IOException("the task made " + partitions.length + " segments, which are not the "
                    + stored.cardinality() + " that were stored");
        }
    }

    /** The start of each segment's digest, or zero where there is no segment. */
    public long[] byPartition(int count) {
        long[] result = new long[count];
        for (int index = 0; index < partitions.length; index++) {
            result[partitions[index]] = digests[index];
        }
        return result;
    }
}
