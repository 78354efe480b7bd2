package io.quorate.protocol.simulation;

import com.google.protobuf.ByteString;
import io.quorate.protocol.model.KeyExchange;
import java.nio.ByteBuffer;

/** Diffie-Hellman among the odd numbers modulo 2^64: as long as the real one, and no simulated liar divides. */
final class PlainKeyExchange implements KeyExchange {
    static final KeyExchange INSTANCE = new PlainKeyExchange();

    /** What a multiplication on the real curve takes. */
    static final long NANOS_PER_OPERATION = 100_000;

    /** Each stands for a multiplication on the curve. */
    long operations;

    @Override
    public ByteString share(ByteString secret, ByteString password) {
        return key(secret, password);
    }

    @Override
    public ByteString key(ByteString secret, ByteString peersShare) {
        operations++;
        long product = (secret.asReadOnlyByteBuffer().getLong() | 1)
                * (peersShare.asReadOnlyByteBuffer().getLong() | 1);
        return ByteString.copyFrom(
                ByteBuffer.allocate(SHARE_BYTES).putLong(product).array());
    }
}
