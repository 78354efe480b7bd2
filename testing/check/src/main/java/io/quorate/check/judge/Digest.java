package io.quorate.check.judge;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.util.HexFormat;

/** The function H of docs/reference/receipts.md. */
final class Digest {
    private final Hasher hasher = Hashing.sha256().newHasher();

    Digest(String purpose) {
        add(purpose);
    }

    static ByteString plain(ByteString bytes) {
        return ByteString.copyFrom(
                Hashing.sha256().hashBytes(bytes.toByteArray()).asBytes());
    }

    static String hex(ByteString bytes) {
        return HexFormat.of().formatHex(bytes.toByteArray());
    }

    Digest add(long number) {
        hasher.putBytes(Longs.toByteArray(number));
        return this;
    }

    Digest add(ByteString bytes) {
        add(bytes.size());
        hasher.putBytes(bytes.toByteArray());
        return this;
    }

    Digest add(String text) {
        return add(ByteString.copyFromUtf8(text));
    }

    ByteString finish() {
        return ByteString.copyFrom(hasher.hash().asBytes());
    }
}
