package io.quorate.kernel;

import java.nio.ByteBuffer;
import java.security.DigestException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.SortedMap;
import java.util.TreeMap;

/** The digests of a task's segments that are not empty. A map has thousands, so they lie as the task's digest covers them. */
@SuppressWarnings("ByteBufferBackingArray") // It starts at index zero.
public final class SegmentDigests {
    static final SegmentDigests NONE = new SegmentDigests();

    /** {@code | partition (4) | digest (32) |} */
    private static final int ENTRY_BYTES = Integer.BYTES + Digest.BYTES;

    private ByteBuffer entries = ByteBuffer.allocate(0);

    SegmentDigests() {}

    public int size() {
        return entries.position() / ENTRY_BYTES;
    }

    /** They ascend with the index. */
    public int partitionAt(int index) {
        return entries.getInt(index * ENTRY_BYTES);
    }

    public Digest digestAt(int index) {
        return Digest.of(entries.array(), index * ENTRY_BYTES + Integer.BYTES);
    }

    /** Ends the hash, which can then take the next segment. */
    void add(int partition, MessageDigest hash) {
        if (!entries.hasRemaining()) {
            entries = ByteBuffer.allocate(2 * entries.capacity() + 16 * ENTRY_BYTES)
                    .put(entries.flip());
        }
        entries.putInt(partition);
        try {
            entries.position(entries.position() + hash.digest(entries.array(), entries.position(), Digest.BYTES));
        } catch (DigestException e) {
            throw new IllegalStateException("a SHA-256 has 32 bytes", e);
        }
    }

    void addTo(MessageDigest hash) {
        hash.update(entries.array(), 0, entries.position());
    }

    SortedMap<Integer, Digest> byPartition() {
        SortedMap<Integer, Digest> digests = new TreeMap<>();
        for (int index = 0; index < size(); index++) {
            digests.put(partitionAt(index), digestAt(index));
        }
        return digests;
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof SegmentDigests that
                && Arrays.equals(
                        entries.array(), 0, entries.position(), that.entries.array(), 0, that.entries.position());
    }

    @Override
    public int hashCode() {
        return byPartition().hashCode();
    }

    @Override
    public String toString() {
        return byPartition().toString();
    }
}
