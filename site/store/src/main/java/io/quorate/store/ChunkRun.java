package io.quorate.store;

import static io.quorate.protocol.model.Manifests.CHUNK_BYTES;

import io.quorate.protocol.model.Digests;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** Consecutive whole chunks of a file that were checked together, since a {@link BulkSha256} does that for half the cost. Not thread-safe. */
final class ChunkRun {
    static final int BYTES = BulkSha256.CHUNKS * CHUNK_BYTES;

    interface Chunks {
        /** Returns an array that starts with the SHA-256 which the chunk must have. Empty if it cannot be read whole. */
        Optional<byte[]> readUnchecked(long chunk, byte[] target, int offset) throws IOException;
    }

    private final BitSet sound = new BitSet();
    private byte[] bytes = {};
    private long first = -BulkSha256.CHUNKS;

    /** Takes the chunks from this one on, unless it has tried this one, or the process has no cheaper way yet. */
    void load(long chunk, BulkSha256 bulk, Chunks file) throws IOException {
        Optional<UnaryOperator<byte[]>> digest = covers(chunk) ? Optional.empty() : bulk.ifReady();
        if (digest.isEmpty()) {
            return;
        }
        sound.clear();
        first = chunk;
        bytes = bytes.length == 0 ? new byte[BYTES] : bytes;
        byte[] wanted = new byte[BulkSha256.CHUNKS * Digests.BYTES];
        for (int index = 0; index < BulkSha256.CHUNKS; index++) {
            Optional<byte[]> sum = file.readUnchecked(first + index, bytes, index * CHUNK_BYTES);
            if (sum.isEmpty()) {
                return;
            }
            System.arraycopy(sum.get(), 0, wanted, index * Digests.BYTES, Digests.BYTES);
        }
        byte[] found = digest.get().apply(bytes);
        for (int index = 0; index < BulkSha256.CHUNKS; index++) {
            int from = index * Digests.BYTES;
            sound.set(index, Arrays.equals(found, from, from + Digests.BYTES, wanted, from, from + Digests.BYTES));
        }
    }

    /** False unless the chunk is here and has passed. The reader then deals with it alone. */
    boolean copy(long chunk, byte[] target, int offset) {
        boolean isSound = covers(chunk) && sound.get((int) (chunk - first));
        if (isSound) {
            System.arraycopy(bytes, (int) (chunk - first) * CHUNK_BYTES, target, offset, CHUNK_BYTES);
        }
        return isSound;
    }

    private boolean covers(long chunk) {
        return chunk >= first && chunk < first + BulkSha256.CHUNKS;
    }
}
