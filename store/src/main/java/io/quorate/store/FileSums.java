package io.quorate.store;

import io.quorate.protocol.model.Manifests;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;

/**
 * Joins the chunks that several tasks have read of one file. Neighbouring splits read the chunks at their border twice,
 * and the file has a digest only if both saw the same bytes there. So that digest names exactly what every task consumed,
 * even if the file was written meanwhile.
 */
public final class FileSums {
    private final byte[] sums;
    private final BitSet present = new BitSet();
    private final Set<Stamp> stamps = new HashSet<>();
    private boolean conflicting;

    public FileSums(long lengthBytes) {
        sums = new byte[Math.toIntExact(Manifests.countChunks(lengthBytes) * ChunkSums.BYTES)];
    }

    public void add(ChunksRead read) {
        stamps.addAll(read.stamps);
        read.sums.forEach((chunk, sum) -> {
            int at = chunk.intValue() * ChunkSums.BYTES;
            conflicting |=
                    present.get(chunk.intValue()) && !Arrays.equals(sums, at, at + sum.length, sum, 0, sum.length);
            present.set(chunk.intValue());
            System.arraycopy(sum, 0, sums, at, sum.length);
        });
    }

    /** Of the open files that the chunks came from. */
    public Set<Stamp> stamps() {
        return stamps;
    }

    /** Empty if a chunk was not read, or was read with different bytes. */
    public Optional<ChunkSums> whole() {
        if (conflicting || present.cardinality() < sums.length / ChunkSums.BYTES) {
            return Optional.empty();
        }
        ChunkSums all = new ChunkSums();
        for (int at = 0; at < sums.length; at += ChunkSums.BYTES) {
            all.addSum(sums, at);
        }
        return Optional.of(all);
    }
}
