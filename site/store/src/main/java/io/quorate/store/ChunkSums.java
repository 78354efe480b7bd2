package io.quorate.store;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.Hasher;
import java.io.Serializable;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/** The SHA-256 and the {@linkplain ChunkTag tag} of some consecutive chunks of a file: 40 bytes for each 64 KiB. */
public final class ChunkSums implements Serializable {
    private static final long serialVersionUID = 1;

    // Big-endian: | SHA-256 (32) | tag (8) |
    static final int BYTES = Digests.BYTES + Long.BYTES;

    private byte[] sums = new byte[BYTES];
    private int size;

    ChunkSums() {}

    /** From digests alone, 32 bytes for each chunk. The tags are zero, so these chunks are checked by SHA-256. */
    static ChunkSums ofDigests(ByteString joined) {
        checkArgument(joined.size() % Digests.BYTES == 0, "%s bytes are not whole digests", joined.size());
        ChunkSums all = new ChunkSums();
        byte[] sum = new byte[BYTES];
        for (int at = 0; at < joined.size(); at += Digests.BYTES) {
            joined.substring(at, at + Digests.BYTES).copyTo(sum, 0);
            all.addSum(sum, 0);
        }
        return all;
    }

    /**
     * The tag answers for every chunk that this site has hashed itself. If it does not match, SHA-256 decides.
     *
     * @param kinds a tag does not say its kind, so the one that matches is moved to the front, for the next chunk
     */
    static boolean matches(List<ChunkTag> kinds, byte[] sum, byte[] chunk, int offset, int length) {
        long tag = ByteBuffer.wrap(sum).getLong(Digests.BYTES);
        for (int index = 0; index < kinds.size() && tag != 0; index++) {
            ChunkTag kind = kinds.get(index);
            if (tag == kind.of(sum, kind.universalHash(chunk, offset, length))) {
                Collections.swap(kinds, 0, index);
                return true;
            }
        }
        return Arrays.equals(sha256(chunk, offset, length), 0, Digests.BYTES, sum, 0, Digests.BYTES);
    }

    static byte[] sha256(byte[] chunk, int offset, int length) {
        MessageDigest sha256 = Hasher.newSha256();
        sha256.update(chunk, offset, length);
        return sha256.digest();
    }

    int size() {
        return size;
    }

    void addChunk(StoreKey key, byte[] chunk, int offset, int length) {
        addSum(sumOf(key, chunk, offset, length), 0);
    }

    static byte[] sumOf(StoreKey key, byte[] chunk, int offset, int length) {
        // The tag's hash comes first: a bit that flips between the two then spoils the digest, where it is noticed.
        ChunkTag kind = key.chunkTag();
        byte[] universalHash = kind.universalHash(chunk, offset, length);
        return sumOf(kind, sha256(chunk, offset, length), universalHash);
    }

    static byte[] sumOf(ChunkTag kind, byte[] sha256, byte[] universalHash) {
        byte[] sum = Arrays.copyOf(sha256, BYTES);
        ByteBuffer.wrap(sum).putLong(Digests.BYTES, kind.of(sum, universalHash));
        return sum;
    }

    void addSum(byte[] sum, int offset) {
        int end = Math.multiplyExact(size + 1, BYTES);
        if (end > sums.length) {
            sums = Arrays.copyOf(sums, Math.max(end, end + end / 2));
        }
        System.arraycopy(sum, offset, sums, size++ * BYTES, BYTES);
    }

    void addAll(ChunkSums next) {
        for (int chunk = 0; chunk < next.size; chunk++) {
            addSum(next.sums, chunk * BYTES);
        }
    }

    void copySum(int chunk, byte[] target) {
        System.arraycopy(sums, chunk * BYTES, target, 0, BYTES);
    }

    /** A file's digest is the SHA-256 of these, for all its chunks. */
    public ByteString joinedDigests() {
        ByteString.Output joined = ByteString.newOutput();
        for (int chunk = 0; chunk < size; chunk++) {
            joined.write(sums, chunk * BYTES, Digests.BYTES);
        }
        return joined.toByteString();
    }

    /** The digest of a file that has exactly these chunks. */
    ByteString fileDigest() {
        MessageDigest sha256 = Hasher.newSha256();
        for (int chunk = 0; chunk < size; chunk++) {
            sha256.update(sums, chunk * BYTES, Digests.BYTES);
        }
        return ByteString.copyFrom(sha256.digest());
    }
}
