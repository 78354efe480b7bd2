package io.quorate.protocol.fuzzing;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;

/** A fuzzer's input, read as a row of decisions. Once it is used up, every decision is zero. */
public final class Choices {
    private final ByteBuffer input;

    public Choices(byte[] input) {
        this.input = ByteBuffer.wrap(input);
    }

    public boolean remain() {
        return input.hasRemaining();
    }

    /** The bound is at most 256. */
    public int below(int bound) {
        return remain() ? Byte.toUnsignedInt(input.get()) % bound : 0;
    }

    public ByteString bytes(int mostBytes) {
        int wanted = below(mostBytes + 1);
        return ByteString.copyFrom(input, Math.min(wanted, input.remaining()));
    }

    public ByteString rest() {
        return ByteString.copyFrom(input);
    }
}
