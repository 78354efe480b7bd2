package io.quorate.store;

import static io.quorate.protocol.model.Manifests.CHUNK_BYTES;

import io.quorate.protocol.model.Digests;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/**
 * Computes the {@linkplain ChunkSums sums} of a series of chunks, in order. For a {@link BulkSha256} it holds copies
 * until it has enough. Not thread-safe.
 */
final class ChunkHasher {
    /** A shorter series is not worth a buffer of 1 MiB. */
    private static final int FIRST_CHUNKS_ALONE = 4;

    private final StoreKey key;
    private final BulkSha256 bulk;
    /** What waits for the SHA-256 of each copy. */
    private final List<Consumer<byte[]>> held = new ArrayList<>();

    private byte[] copies = {};
    private long added;

    ChunkHasher(StoreKey key, BulkSha256 bulk) {
        this.bulk = bulk;
        this.key = key;
    }

    /** The receiver gets the chunk's sums during this call, a later one, or {@link #flush}. */
    void add(byte[] chunk, int offset, int length, Consumer<byte[]> receiver) {
        Optional<UnaryOperator<byte[]>> bulkDigest =
                added++ < FIRST_CHUNKS_ALONE || length != CHUNK_BYTES ? Optional.empty() : bulk.ifReady();
        if (bulkDigest.isEmpty()) {
            flush();
            receiver.accept(ChunkSums.sumOf(key, chunk, offset, length));
            return;
        }
        if (copies.length == 0) {
            copies = new byte[BulkSha256.CHUNKS * CHUNK_BYTES];
        }
        ChunkTag kind = key.chunkTag();
        // Before the copy, for the reason that sumOf gives.
        byte[] universalHash = kind.universalHash(chunk, offset, length);
        System.arraycopy(chunk, offset, copies, held.size() * CHUNK_BYTES, length);
        held.add(sha256 -> receiver.accept(ChunkSums.sumOf(kind, sha256, universalHash)));
        if (held.size() == BulkSha256.CHUNKS) {
            byte[] digests = bulkDigest.get().apply(copies);
            for (int index = 0; index < BulkSha256.CHUNKS; index++) {
                held.get(index).accept(Arrays.copyOfRange(digests, index * Digests.BYTES, (index + 1) * Digests.BYTES));
            }
            held.clear();
        }
    }

    void flush() {
        for (int index = 0; index < held.size(); index++) {
            held.get(index).accept(ChunkSums.sha256(copies, index * CHUNK_BYTES, CHUNK_BYTES));
        }
        held.clear();
    }
}
