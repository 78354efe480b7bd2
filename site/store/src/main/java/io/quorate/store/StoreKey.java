package io.quorate.store;

import static com.dynatrace.hash4j.hashing.Hashing.polymurHash2_0;
import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.quorate.protocol.model.Digests;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.HexFormat;

/**
 * The secret with which a site recognises what it wrote into its own store. Others write there too, such as the banks
 * that deliver files, and one of them may reach every site's store. So the site believes an index or a cache file
 * only if it carries an HMAC under this key, which is never in the store. Thread-safe.
 */
public final class StoreKey {
    private static final int BYTES = 32;

    private final byte[] secret;
    private final HashFunction hmac;
    private final Hasher64 universalHash;

    private StoreKey(byte[] secret) {
        checkArgument(secret.length == BYTES, "a store's key has %s bytes, not %s", BYTES, secret.length);
        this.secret = secret;
        this.hmac = Hashing.hmacSha256(secret);
        ByteBuffer seeds = ByteBuffer.wrap(newTag("universal hash").hash().asBytes());
        this.universalHash = polymurHash2_0(0, seeds.getLong(), seeds.getLong());
    }

    public static StoreKey of(byte[] secret) {
        return new StoreKey(secret.clone());
    }

    /** For a store that no other process opens. */
    public static StoreKey random() {
        byte[] secret = new byte[BYTES];
        new SecureRandom().nextBytes(secret);
        return new StoreKey(secret);
    }

    public static StoreKey fromHex(String hex) {
        return new StoreKey(HexFormat.of().parseHex(hex));
    }

    /** The secret itself, for the engine's properties. */
    public String toHex() {
        return HexFormat.of().formatHex(secret);
    }

    /**
     * Costs under a third of SHA-256. It is proven that two chunks which were chosen without the key have the same
     * value once in 2^44 at most. That holds only while nobody sees a value, so store none but through {@link #chunkTag}.
     */
    long universalHash(byte[] chunk, int offset, int length) {
        return universalHash.hashBytesToLong(chunk, offset, length);
    }

    /** Says that this site saw a chunk with this SHA-256, the array's first 32 bytes, and this {@link #universalHash}. */
    long chunkTag(byte[] sha256, long universalHashOfChunk) {
        return newTag("chunk")
                .putBytes(sha256, 0, Digests.BYTES)
                .putLong(universalHashOfChunk)
                .hash()
                .asLong();
    }

    /** Starts an HMAC. The purpose comes first, so that a tag made for one purpose is worthless for another. */
    Hasher newTag(String purpose) {
        return hmac.newHasher().putString(purpose, UTF_8).putByte((byte) 0);
    }
}
