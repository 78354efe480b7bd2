package io.quorate.client.sealing;

import com.github.luben.zstd.ZstdCompressCtx;
import com.google.common.base.Throwables;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.quorate.protocol.model.BankSeal;
import java.io.IOException;
import java.util.concurrent.ExecutionException;

/**
 * Reads and compresses frames, and keeps the latest. Sites that keep pace with each other so share one read and one compression,
 * while one that lags holds up no other. Thread-safe.
 */
public final class FrameCache {
    /** Level 3 takes three times as long, and saves nothing on a night: journal/sealed-deliveries.md. */
    private static final int LEVEL = 1;

    /** More than the windows of all connections hold, so that a site is not a laggard only because it is further away. */
    private static final long MAX_BYTES =
            Math.min(512L << 20, Runtime.getRuntime().maxMemory() / 8);

    private record Key(BankFile file, long position) {}

    private final Cache<Key, ByteString> frames = CacheBuilder.newBuilder()
            .maximumWeight(MAX_BYTES)
            .weigher((Key key, ByteString frame) -> frame.size() + 200)
            .build();

    public ByteString frameAt(BankFile file, long position) throws IOException {
        try {
            return frames.get(new Key(file, position), () -> compress(file, position));
        } catch (ExecutionException failure) {
            Throwables.throwIfInstanceOf(failure.getCause(), IOException.class);
            throw new IllegalStateException(failure.getCause());
        }
    }

    /** The frame that starts there. */
    public static ByteString compress(BankFile file, long position) throws IOException {
        byte[] plain = new byte[(int) Math.min(BankSeal.FRAME_BYTES, file.lengthBytes() - position)];
        file.read(position, plain, plain.length);
        try (ZstdCompressCtx zstd = new ZstdCompressCtx()) {
            return UnsafeByteOperations.unsafeWrap(
                    zstd.setLevel(LEVEL).setChecksum(true).compress(plain));
        }
    }
}
