package io.quorate.store;

import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.Manifests;
import java.io.IOException;
import java.io.Serializable;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.TreeMap;

/** The sums of those chunks of one {@link UnhashedFile} that a task has read. They count only after {@link #finish}. */
public final class ChunksRead implements Serializable {
    private static final long serialVersionUID = 1;

    /** | chunk number (8) | the chunk's sums (40) | */
    private static final int ENTRY_BYTES = Long.BYTES + ChunkSums.BYTES;

    /** It travels {@linkplain #packSums packed}, since a driver receives 100,000 sums a second from a large site. */
    final TreeMap<Long, byte[]> sums = new TreeMap<>();

    /** Of the open files that the chunks came from. */
    final HashSet<Stamp> stamps = new HashSet<>();

    /** Whether the task may have consumed bytes that the sums do not name. */
    boolean isUnfinished;

    /** Null unless the sums have been moved there. */
    SumsSpool.Place spooled;

    private final transient BulkSha256 bulk;
    private transient ChunkHasher hasher;
    private transient String changedPath;

    public ChunksRead() {
        this(BulkSha256.NONE);
    }

    public ChunksRead(BulkSha256 bulk) {
        this.bulk = bulk;
    }

    /** Of a range that starts at this multiple of the chunk size. */
    public static ChunksRead of(long offsetBytes, Inputs.Stamped range) {
        ChunksRead read = new ChunksRead();
        read.stamps.add(range.stamp());
        for (int chunk = 0; chunk < range.sums().size(); chunk++) {
            byte[] sum = new byte[ChunkSums.BYTES];
            range.sums().copySum(chunk, sum);
            read.sums.put(offsetBytes / Manifests.CHUNK_BYTES + chunk, sum);
        }
        return read;
    }

    public boolean isEmpty() {
        return sums.isEmpty() && !isUnfinished && !isSpooled();
    }

    /** Whether its sums lie in the store. See {@link SumsSpool}. */
    public boolean isSpooled() {
        return spooled != null;
    }

    public Set<Stamp> stamps() {
        return stamps;
    }

    void add(StoreKey key, String path, long chunk, byte[] bytes, int offset, int length) throws IOException {
        isUnfinished = true;
        if (hasher == null) {
            hasher = new ChunkHasher(key, bulk);
        }
        hasher.add(bytes, offset, length, sum -> {
            byte[] earlier = sums.putIfAbsent(chunk, sum);
            if (earlier != null && !Arrays.equals(earlier, 0, Digests.BYTES, sum, 0, Digests.BYTES)) {
                changedPath = path;
            }
        });
        refuseChange();
    }

    /** Fails if a chunk was read twice, with different bytes. */
    public void finish() throws IOException {
        if (hasher != null) {
            hasher.flush();
            hasher = null;
            refuseChange();
            isUnfinished = false;
        }
    }

    private void refuseChange() throws IOException {
        if (changedPath != null) {
            throw new IOException(changedPath + " changed while it was read");
        }
    }

    byte[] packSums() {
        ByteBuffer entries = ByteBuffer.allocate(Math.multiplyExact(sums.size(), ENTRY_BYTES));
        sums.forEach((chunk, sum) -> entries.putLong(chunk).put(sum));
        return entries.array();
    }

    void unpackSums(ByteBuffer entries) {
        while (entries.hasRemaining()) {
            byte[] sum = new byte[ChunkSums.BYTES];
            sums.put(entries.getLong(), sum);
            entries.get(sum);
        }
    }

    private Object writeReplace() {
        return new Packed(packSums(), stamps, isUnfinished, spooled);
    }

    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    private record Packed(byte[] sums, Set<Stamp> stamps, boolean isUnfinished, SumsSpool.Place spooled)
            implements Serializable {
        private Object readResolve() {
            ChunksRead read = new ChunksRead();
            read.unpackSums(ByteBuffer.wrap(sums));
            read.stamps.addAll(stamps);
            read.isUnfinished = isUnfinished;
            read.spooled = spooled;
            return read;
        }
    }
}
