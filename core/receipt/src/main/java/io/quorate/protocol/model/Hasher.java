package io.quorate.protocol.model;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/**
 * SHA-256 of a purpose and a sequence of fields. Numbers take eight bytes, big-endian; bytes and
 * UTF-8 text follow their length, so that ("ab", "c") and ("a", "bc") differ.
 */
public final class Hasher {
    private final MessageDigest sha256 = newSha256();
    private final ByteBuffer number = ByteBuffer.allocate(Long.BYTES);

    /** The purpose comes first, so that a digest made for one use is worthless for another. */
    public Hasher(String purpose) {
        add(purpose);
    }

    public Hasher add(long value) {
        sha256.update(number.putLong(0, value).array());
        return this;
    }

    public Hasher add(ByteString bytes) {
        add(bytes.size());
        sha256.update(bytes.toByteArray());
        return this;
    }

    public Hasher add(String text) {
        return add(ByteString.copyFromUtf8(text));
    }

    public ByteString finish() {
        return ByteString.copyFrom(sha256.digest());
    }

    public static MessageDigest newSha256() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every JDK has SHA-256", e);
        }
    }
}
