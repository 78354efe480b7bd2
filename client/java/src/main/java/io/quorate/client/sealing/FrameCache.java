package io.quorate.client.sealing;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.google.common.base.Throwables;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import io.quorate.protocol.model.BankSeal;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Reads and compresses frames, and keeps the latest. Sites that keep pace with each other so share one read and one compression,
 * while one that lags holds up no other. Thread-safe.
 */
public final class FrameCache {
    /** Level 3 takes three times as long, and saves nothing on a night: journal/sealed-deliveries.md. */
    private static final int LEVEL = 1;

    /** A table that fits the first cache, and no short matches. They take a fifth off the time, and lose nothing: journal/fast-deliveries.md. */
    private static final int HASH_LOG = 12;

    private static final int LEAST_MATCH_BYTES = 7;

    /** More than the windows of all connections hold, so that a site is not a laggard only because it is further away. */
    private static final long MAX_BYTES =
            Math.min(512L << 20, Runtime.getRuntime().maxMemory() / 8);

    /** Outside the heap, so that neither the read nor zstd needs a copy, or holds up a collection. */
    private record Buffers(ByteBuffer plain, ByteBuffer packed) {}

    private record Key(BankFile file, long position) {}

    private record Frame(ByteString bytes, AtomicInteger takers) {}

    private final int sites;
    private final Queue<Buffers> spare = new ConcurrentLinkedQueue<>();
    private final Cache<Key, Frame> frames = CacheBuilder.newBuilder()
            .maximumWeight(MAX_BYTES)
            .weigher((Key key, Frame frame) -> frame.bytes().size() + 200)
            .build();

    /** A frame is dropped once it has been taken so many times. */
    public FrameCache(int sites) {
        this.sites = sites;
    }

    public ByteString frameAt(BankFile file, long position) throws IOException {
        Key key = new Key(file, position);
        try {
            Frame frame = frames.get(key, () -> new Frame(compress(file, position), new AtomicInteger()));
            if (frame.takers().incrementAndGet() >= sites) {
                frames.invalidate(key);
            }
            return frame.bytes();
        } catch (ExecutionException failure) {
            Throwables.throwIfInstanceOf(failure.getCause(), IOException.class);
            throw new IllegalStateException(failure.getCause());
        }
    }

    private ByteString compress(BankFile file, long position) throws IOException {
        Buffers buffers = Optional.ofNullable(spare.poll())
                .orElseGet(() ->
                        new Buffers(ByteBuffer.allocateDirect(BankSeal.FRAME_BYTES), ByteBuffer.allocateDirect((int)
                                Zstd.compressBound(BankSeal.FRAME_BYTES))));
        try (ZstdCompressCtx zstd = new ZstdCompressCtx()) {
            file.read(position, buffers.plain().clear().limit((int)
                    Math.min(BankSeal.FRAME_BYTES, file.lengthBytes() - position)));
            zstd.setLevel(LEVEL)
                    .setHashLog(HASH_LOG)
                    .setMinMatch(LEAST_MATCH_BYTES)
                    .setChecksum(true)
                    .compress(buffers.packed().clear(), buffers.plain().flip());
            return ByteString.copyFrom(buffers.packed().flip());
        } finally {
            spare.add(buffers);
        }
    }
}
