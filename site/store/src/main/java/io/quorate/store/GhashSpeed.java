package io.quorate.store;

import static io.quorate.protocol.model.Manifests.CHUNK_BYTES;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/** What a {@link GhashTag} costs in this process. The figures are in journal/cheaper-input-sums.md. */
enum GhashSpeed {
    /** Half of a {@link PolymurTag}. */
    FAST,
    /** Up to twice a {@link PolymurTag}. */
    SLOW,
    /** Not compiled yet, and so twenty times SHA-256. */
    COLD;

    /** The wide instructions take 6 microseconds for a chunk, and all other code over 20. Load only delays seeing that. */
    private static final long FAST_CHUNK_NANOS = 15_000;

    /** At most 4 core-seconds, spread over three minutes for a compiler that has much else to do. */
    private static final int BURSTS = 200;

    private static final long BURST_NANOS = 20_000_000;
    private static final long PAUSE_GROWTH_NANOS = 10_000_000;

    private static final AtomicBoolean wasAsked = new AtomicBoolean();
    private static volatile GhashSpeed current = Runtime.version().feature() >= 25 && hasWideAes() ? COLD : SLOW;

    /** The first call starts the warm-up, on a thread of its own. */
    static GhashSpeed now() {
        if (current == COLD && !wasAsked.getAndSet(true)) {
            Thread thread = new Thread(() -> current = warmUp(), "ghash-warm-up");
            thread.setDaemon(true);
            thread.start();
        }
        return current;
    }

    private static GhashSpeed warmUp() {
        ChunkTag tag = new GhashTag(StoreKey.random());
        byte[] chunk = new byte[CHUNK_BYTES];
        for (int burst = 0; burst < BURSTS; burst++) {
            long nowNanos = System.nanoTime();
            for (long endNanos = nowNanos + BURST_NANOS; nowNanos - endNanos < 0; ) {
                long startNanos = nowNanos;
                tag.universalHash(chunk, 0, chunk.length);
                nowNanos = System.nanoTime();
                if (nowNanos - startNanos < FAST_CHUNK_NANOS) {
                    return FAST;
                }
            }
            LockSupport.parkNanos(burst * PAUSE_GROWTH_NANOS);
        }
        return SLOW;
    }

    private static boolean hasWideAes() {
        try (Stream<String> lines = Files.lines(Path.of("/proc/cpuinfo"))) {
            return lines.filter(line -> line.startsWith("flags"))
                    .limit(1)
                    .anyMatch(flags ->
                            Splitter.on(' ').splitToList(flags).containsAll(List.of("avx512vl", "vaes", "vpclmulqdq")));
        } catch (IOException | UncheckedIOException unknown) {
            return false;
        }
    }
}
