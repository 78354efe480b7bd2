package io.quorate.protocol.model;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** A set of paths as eight bytes of a hash for each, so that all of a night's files fit one message. No result depends on it. */
public final class PathMarks {
    /** So many fit a request of 1 MiB. */
    public static final int MAX_PATHS = 120_000;

    private PathMarks() {}

    public static long of(String path) {
        return Digests.sha256(ByteString.copyFromUtf8(path))
                .asReadOnlyByteBuffer()
                .getLong();
    }

    /** Keeps the first {@link #MAX_PATHS}. */
    public static ByteString pack(LongStream marks) {
        long[] kept = marks.limit(MAX_PATHS).toArray();
        ByteBuffer bytes = ByteBuffer.allocate(kept.length * Long.BYTES);
        bytes.asLongBuffer().put(kept);
        return ByteString.copyFrom(bytes);
    }

    /** Each once, and at most {@link #MAX_PATHS}, whatever the bytes are. */
    public static LongStream unpack(ByteString packed) {
        LongBuffer marks = packed.asReadOnlyByteBuffer().asLongBuffer();
        return IntStream.range(0, Math.min(marks.remaining(), MAX_PATHS))
                .mapToLong(marks::get)
                .distinct();
    }
}
