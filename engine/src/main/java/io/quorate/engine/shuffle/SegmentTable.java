package io.quorate.engine.shuffle;

import io.quorate.kernel.Digest;
import java.io.Serializable;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.Optional;
import java.util.SortedMap;
import java.util.zip.CRC32C;

/**
 * What an attempt wrote to each partition, kept beside its segments to tell which reduces a different
 * attempt would affect. Eight bytes of a digest are enough: they only save work, and a reduce that is
 * wrongly spared loses its vote.
 *
 * <pre>| partition (4) | start of the segment's digest (8) | ... | CRC32C (4) |</pre>
 */
public final class SegmentTable implements Serializable {
    private static final long serialVersionUID = 1;
    private static final int ENTRY_BYTES = Integer.BYTES + Long.BYTES;

    private final byte[] bytes;

    private SegmentTable(byte[] bytes) {
        this.bytes = bytes;
    }

    public static SegmentTable of(SortedMap<Integer, Digest> segments) {
        ByteBuffer table = ByteBuffer.allocate(segments.size() * ENTRY_BYTES + Integer.BYTES);
        segments.forEach((partition, digest) -> table.putInt(partition).putLong(digest.first()));
        return new SegmentTable(table.putInt(checksum(table.array())).array());
    }

    /** Empty if the bytes are damaged. */
    public static Optional<SegmentTable> parse(byte[] bytes) {
        boolean sound = bytes.length % ENTRY_BYTES == Integer.BYTES
                && ByteBuffer.wrap(bytes).getInt(bytes.length - Integer.BYTES) == checksum(bytes);
        return sound ? Optional.of(new SegmentTable(bytes.clone())) : Optional.empty();
    }

    private static int checksum(byte[] table) {
        CRC32C crc = new CRC32C();
        crc.update(table, 0, table.length - Integer.BYTES);
        return (int) crc.getValue();
    }

    byte[] toArray() {
        return bytes.clone();
    }

    public BitSet differences(SegmentTable other, int partitions) {
        long[] these = byPartition(partitions);
        long[] those = other.byPartition(partitions);
        BitSet different = new BitSet();
        for (int partition = 0; partition < partitions; partition++) {
            different.set(partition, these[partition] != those[partition]);
        }
        return different;
    }

    /** The start of each segment's digest, or zero where there is no segment. */
    public long[] byPartition(int partitions) {
        long[] digests = new long[partitions];
        for (ByteBuffer table = ByteBuffer.wrap(bytes); table.remaining() >= ENTRY_BYTES; ) {
            int partition = table.getInt();
            digests[partition] = table.getLong();
        }
        return digests;
    }
}
