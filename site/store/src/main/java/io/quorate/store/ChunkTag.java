package io.quorate.store;

import com.google.common.hash.Hasher;
import io.quorate.protocol.model.Digests;

/**
 * A way to say, under the {@link StoreKey}, that this site saw a chunk with a certain SHA-256. A tag is an HMAC of that
 * digest and of a universal hash of the chunk, which costs far less than the digest to check. Thread-safe.
 */
interface ChunkTag {
    /** Two chunks that were chosen without the key hardly ever collide, as long as nobody sees a value. So store none. */
    byte[] universalHash(byte[] chunk, int offset, int length);

    Hasher newHmac();

    /** The digest is its array's first 32 bytes. */
    default long of(byte[] sha256, byte[] universalHash) {
        return newHmac()
                .putBytes(sha256, 0, Digests.BYTES)
                .putBytes(universalHash)
                .hash()
                .asLong();
    }
}
