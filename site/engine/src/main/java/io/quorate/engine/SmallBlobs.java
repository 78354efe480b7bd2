package io.quorate.engine;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.protobuf.ByteString;
import io.quorate.protocol.model.JobInputs;
import io.quorate.protocol.wire.Specification;
import io.quorate.store.Blobs;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds the jar and the manifests of jobs that have just begun, for the machines. All of them want those at one moment, and
 * the two DataNodes that have a blob took 4 s to serve a hundred. Thread-safe.
 */
final class SmallBlobs {
    private static final Logger LOG = LoggerFactory.getLogger(SmallBlobs.class);

    /** The manifest of 50,000 files. It bounds what the driver sends for each machine. */
    static final int MOST_BYTES = 4 << 20;

    private static final int MOST_BLOBS = 16;

    private final Callable<Blobs> store;
    private final Executor threads = Executors.newFixedThreadPool(
            2,
            new ThreadFactoryBuilder().setNameFormat("blobs-%d").setDaemon(true).build());

    private final Cache<ByteString, CompletableFuture<Optional<ByteString>>> blobs = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumSize(MOST_BLOBS)
            .expireAfterWrite(Duration.ofMinutes(1))
            .build();

    SmallBlobs(Callable<Blobs> store) {
        this.store = store;
    }

    /** Returns at once. */
    void fetch(Specification job) {
        fetch(job.getCodeDigest());
        JobInputs.manifests(job).forEach(this::fetch);
    }

    private void fetch(ByteString digest) {
        blobs.asMap()
                .compute(
                        digest,
                        (same, earlier) -> earlier != null && !earlier.isDone()
                                ? earlier
                                : CompletableFuture.supplyAsync(() -> read(digest), threads));
    }

    private Optional<ByteString> read(ByteString digest) {
        try {
            Blobs stored = store.call();
            return stored.lengthBytes(digest) > MOST_BYTES ? Optional.empty() : Optional.of(stored.read(digest));
        } catch (Exception e) {
            LOG.debug("The machines will read a blob from the store, and report what is wrong with it", e);
            return Optional.empty();
        }
    }

    /** It gives nothing for a blob that the machines must read themselves. */
    CompletableFuture<Optional<ByteString>> find(ByteString digest) {
        return Optional.ofNullable(blobs.getIfPresent(digest))
                .orElse(CompletableFuture.completedFuture(Optional.empty()));
    }
}
