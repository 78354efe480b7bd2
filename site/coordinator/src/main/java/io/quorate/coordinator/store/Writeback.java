package io.quorate.coordinator.store;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import io.quorate.protocol.wire.Surveyed;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Says when files that others delivered to HDFS are on its disks. A default DataNode leaves a closed block in memory, and no
 * client can have it synced. So unless the DataNodes say that they sync, the site waits until Linux has written the blocks by
 * itself. A file's time is no help, since a delivery may keep the sender's. Thread-safe.
 */
final class Writeback {
    private static final Logger LOG = LoggerFactory.getLogger(Writeback.class);

    /** By default a page may be dirty for 30 s, the flusher looks every 5 s, and ext4 commits every 5 s. */
    static final Duration WAIT = Duration.ofSeconds(45);

    /** A DataNode's settings change only with its restart. */
    private static final Duration ASK_AGAIN_AFTER = Duration.ofMinutes(10);

    /** A root that was forgotten is waited for again. */
    private static final int MAX_ROOTS = 256;

    private static final Executor ASKING = StoreWorker.elasticPool("store-writeback");

    /** Whether the hash memory had the files, with their present blocks, before this hashing. Long is more than the wait. */
    enum Known {
        NOT_ALL,
        LATELY,
        FOR_LONG
    }

    private record Seen(List<ByteString> digests, CompletableFuture<?> written) {}

    private final Callable<List<URI>> dataNodePages;
    private final Executor afterTheWait;
    private final Cache<String, Seen> byRoot =
            CacheBuilder.newBuilder().maximumSize(MAX_ROOTS).build();
    private CompletableFuture<?> asking = CompletableFuture.completedFuture(null);
    private long askedNanos;
    private volatile boolean doDataNodesSync;

    Writeback(Callable<List<URI>> dataNodePages) {
        this(dataNodePages, CompletableFuture.delayedExecutor(WAIT.toSeconds(), TimeUnit.SECONDS, ASKING));
    }

    Writeback(Callable<List<URI>> dataNodePages, Executor afterTheWait) {
        this.dataNodePages = dataNodePages;
        this.afterTheWait = afterTheWait;
    }

    /** Returns at once. If it is called before the hashing, the answer is usually there in time. */
    synchronized void askDataNodes() {
        if (asking.isDone() && (!doDataNodesSync || System.nanoTime() - askedNanos > ASK_AGAIN_AFTER.toNanos())) {
            askedNanos = System.nanoTime();
            asking = CompletableFuture.runAsync(this::ask, ASKING);
        }
    }

    boolean mayWait() {
        return !doDataNodesSync;
    }

    /** Takes files that have just been hashed. Those that were waited for before are not waited for again. */
    synchronized CompletableFuture<?> whenWritten(Surveyed files, Known known) {
        List<ByteString> digests = List.of(files.getManifestDigest(), files.getListingDigest());
        Seen seen = byRoot.getIfPresent(files.getRoot());
        boolean mayBeNew = known == Known.NOT_ALL && files.getRememberedBytes() < files.getTotalBytes();
        // The store's clock may jump, so it never ends a wait that has begun.
        if (seen == null && known == Known.FOR_LONG) {
            seen = new Seen(digests, CompletableFuture.completedFuture(null));
            byRoot.put(files.getRoot(), seen);
        } else if (seen == null || !seen.digests().equals(digests) || mayBeNew) {
            seen = new Seen(digests, CompletableFuture.runAsync(() -> {}, afterTheWait));
            byRoot.put(files.getRoot(), seen);
        }
        CompletableFuture<?> written = seen.written();
        return CompletableFuture.anyOf(unlessSynced(written), asking.thenCompose(asked -> unlessSynced(written)));
    }

    private CompletableFuture<?> unlessSynced(CompletableFuture<?> written) {
        return doDataNodesSync ? CompletableFuture.completedFuture(null) : written;
    }

    /** A DataNode that does not answer changes nothing of what is known. */
    private void ask() {
        try {
            List<DataNodeSync> answers =
                    dataNodePages.call().stream().map(DataNodeSync::at).toList();
            doDataNodesSync =
                    !answers.contains(DataNodeSync.OFF) && (doDataNodesSync || answers.contains(DataNodeSync.ON));
        } catch (Exception failure) {
            LOG.info("could not find a DataNode to ask for its settings: {}", failure.toString());
        }
        if (!doDataNodesSync) {
            LOG.warn(
                    "the DataNodes do not show {} = true, so this site waits {} s before it signs for a delivery",
                    DataNodeSync.SETTING,
                    WAIT.toSeconds());
        }
    }
}
