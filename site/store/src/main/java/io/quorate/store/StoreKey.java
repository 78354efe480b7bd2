package io.quorate.store;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;

/**
 * The secret with which a site recognises what it wrote into its own store. Others write there too, such as the banks
 * that deliver files, and one of them may reach every site's store. So the site believes an index or a cache file
 * only if it carries an HMAC under this key, which is never in the store. Thread-safe.
 */
public final class StoreKey {
    private static final int BYTES = 32;

    private final byte[] secret;
    private final HashFunction hmac;
    private final List<ChunkTag> chunkTags;

    private StoreKey(byte[] secret) {
        checkArgument(secret.length == BYTES, "a store's key has %s bytes, not %s", BYTES, secret.length);
        this.secret = secret;
        this.hmac = Hashing.hmacSha256(secret);
        this.chunkTags = List.of(new NhTag(this), new PolymurTag(this));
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

    /** The kind to write. */
    ChunkTag chunkTag() {
        return chunkTags.get(0);
    }

    /** The kinds that an index may hold. */
    List<ChunkTag> chunkTags() {
        return chunkTags;
    }

    /** Starts an HMAC. The purpose comes first, so that a tag made for one purpose is worthless for another. */
    Hasher newTag(String purpose) {
        return hmac.newHasher().putString(purpose, UTF_8).putByte((byte) 0);
    }
}
