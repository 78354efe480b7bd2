package io.quorate.engine.task;

import static io.quorate.protocol.model.Manifests.CHUNK_BYTES;

import io.quorate.api.simd.LoopChoice;
import io.quorate.api.simd.Sha256Lanes;
import io.quorate.store.BulkSha256;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** Lends the vector SHA-256 to the store, which cannot depend on the job API: the coordinator uses the store too. */
final class VectorHashing implements BulkSha256 {
    @Override
    public Optional<UnaryOperator<byte[]>> ifReady() {
        return LoopChoice.forSha256(CHUNK_BYTES).map(lanes -> chunks -> {
            byte[] digests = new byte[Sha256Lanes.LANES * Sha256Lanes.DIGEST_BYTES];
            lanes.digest(chunks, CHUNK_BYTES, new int[Sha256Lanes.SCRATCH_INTS], digests);
            return digests;
        });
    }
}
