package io.quorate.store;

import static com.dynatrace.hash4j.hashing.Hashing.polymurHash2_0;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import java.nio.ByteBuffer;

/** The tag in the indexes that release 0.1.0 wrote. Two chunks collide for one key in 2^44 at most. */
final class PolymurTag implements ChunkTag {
    private final StoreKey key;
    private final Hasher64 polymur;

    PolymurTag(StoreKey key) {
        this.key = key;
        ByteBuffer seeds = ByteBuffer.wrap(key.newTag("universal hash").hash().asBytes());
        this.polymur = polymurHash2_0(0, seeds.getLong(), seeds.getLong());
    }

    @Override
    public byte[] universalHash(byte[] chunk, int offset, int length) {
        return HashCode.fromLong(polymur.hashBytesToLong(chunk, offset, length)).asBytes();
    }

    @Override
    public Hasher newHmac() {
        return key.newTag("chunk");
    }
}
