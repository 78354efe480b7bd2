package io.quorate.kernel;

import java.io.Serializable;
import java.nio.ByteBuffer;
import java.util.HexFormat;

/** A SHA-256 value, as four big-endian words. */
public record Digest(long first, long second, long third, long fourth) implements Serializable {
    public static final int BYTES = 32;

    public static Digest of(byte[] bytes, int offset) {
        ByteBuffer words = ByteBuffer.wrap(bytes, offset, BYTES);
        return new Digest(words.getLong(), words.getLong(), words.getLong(), words.getLong());
    }

    public byte[] toArray() {
        return ByteBuffer.allocate(BYTES)
                .putLong(first)
                .putLong(second)
                .putLong(third)
                .putLong(fourth)
                .array();
    }

    @Override
    public String toString() {
        return HexFormat.of().formatHex(toArray());
    }
}
