package io.quorate.client;

import io.quorate.protocol.model.Hasher;
import io.quorate.protocol.model.Manifests;
import java.security.MessageDigest;
import java.util.function.LongConsumer;

/** A file's digest as a manifest has it: the SHA-256 of its chunks' SHA-256s. */
final class FileDigest extends MessageDigest {
    private final MessageDigest whole = Hasher.newSha256();
    private final MessageDigest chunk = Hasher.newSha256();
    private final LongConsumer onBytes;
    private int chunkBytes;

    FileDigest(LongConsumer onBytes) {
        super("SHA-256 of chunks");
        this.onBytes = onBytes;
    }

    @Override
    protected void engineUpdate(byte input) {
        engineUpdate(new byte[] {input}, 0, 1);
    }

    @Override
    protected void engineUpdate(byte[] input, int offset, int length) {
        for (int done = 0; done < length; ) {
            int step = Math.min(Manifests.CHUNK_BYTES - chunkBytes, length - done);
            chunk.update(input, offset + done, step);
            done += step;
            chunkBytes += step;
            if (chunkBytes == Manifests.CHUNK_BYTES) {
                endChunk();
            }
        }
        onBytes.accept(length);
    }

    @Override
    protected byte[] engineDigest() {
        if (chunkBytes > 0) {
            endChunk();
        }
        return whole.digest();
    }

    @Override
    protected void engineReset() {
        whole.reset();
        chunk.reset();
        chunkBytes = 0;
    }

    private void endChunk() {
        whole.update(chunk.digest());
        chunkBytes = 0;
    }
}
