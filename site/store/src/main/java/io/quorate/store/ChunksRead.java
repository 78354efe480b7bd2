package io.quorate.store;

import io.quorate.protocol.model.Digests;
import java.io.IOException;
import java.io.Serializable;
import java.util.Arrays;
import java.util.HashSet;
import java.util.TreeMap;

/** The sums of those chunks of one {@link UnhashedFile} that a task has read. They count only after {@link #finish}. */
public final class ChunksRead implements Serializable {
    private static final long serialVersionUID = 1;

    final TreeMap<Long, byte[]> sums = new TreeMap<>();

    /** Of the open files that the chunks came from. */
    final HashSet<Stamp> stamps = new HashSet<>();

    /** Whether the task may have consumed bytes that the sums do not name. */
    boolean isUnfinished;

    private final transient BulkSha256 bulk;
    private transient ChunkHasher hasher;
    private transient String changedPath;

    public ChunksRead() {
        this(BulkSha256.NONE);
    }

    public ChunksRead(BulkSha256 bulk) {
        this.bulk = bulk;
    }

    public boolean isEmpty() {
        return sums.isEmpty() && !isUnfinished;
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
}
