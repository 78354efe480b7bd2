package io.quorate.coordinator.store;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.grpc.Status;
import io.quorate.store.Store;
import io.quorate.store.UnsyncedMark;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Says whether files that others delivered to HDFS are on its disks. A default DataNode leaves a closed block in memory, and no
 * client can have it synced or see that it was. So only the DataNodes' setting counts, and never the passing of time.
 * Thread-safe.
 */
final class SyncingDataNodes {
    /** A DataNode's settings change only with its restart. Its last answer counts while it is asked again. */
    private static final Duration ASK_AGAIN_AFTER = Duration.ofMinutes(10);

    /** A DataNode that no listing has named for so long has probably left. */
    private static final Duration FORGET_AFTER = Duration.ofDays(2);

    private static final Executor ASKING = StoreWorker.elasticPool("store-settings");

    interface Pages {
        List<URI> get() throws IOException;
    }

    private final Pages pages;
    private final UnsyncedMark mark;
    private final boolean isVouchedFor;
    private final Cache<URI, DataNode> nodes =
            CacheBuilder.newBuilder().expireAfterAccess(FORGET_AFTER).build();

    SyncingDataNodes(Store store) {
        this(store::dataNodePages, store.unsyncedMark(), store.isSaidToSyncOnClose());
    }

    /** @param isVouchedFor the operator's word stands in for pages that cannot be read */
    SyncingDataNodes(Pages pages, UnsyncedMark mark, boolean isVouchedFor) {
        this.pages = pages;
        this.mark = mark;
        this.isVouchedFor = isVouchedFor;
    }

    /** Fails with words for the client unless every DataNode syncs. It waits only for those that have not yet said so. */
    CompletableFuture<?> confirm() {
        return CompletableFuture.runAsync(
                () -> {
                    try {
                        judge(answers());
                    } catch (IOException failure) {
                        throw new UncheckedIOException(failure);
                    }
                },
                ASKING);
    }

    private Map<URI, DataNodeSync> answers() throws IOException {
        Map<URI, CompletableFuture<DataNodeSync>> asked = new LinkedHashMap<>();
        for (URI page : pages.get()) {
            asked.put(page, nodes.asMap().computeIfAbsent(page, DataNode::new).answer());
        }
        Map<URI, DataNodeSync> answers = new LinkedHashMap<>();
        asked.forEach((page, answer) -> answers.put(page, answer.join()));
        return answers;
    }

    private void judge(Map<URI, DataNodeSync> answers) throws IOException {
        String setting = Store.SYNC_ON_CLOSE;
        for (var answer : answers.entrySet()) {
            if (answer.getValue() == DataNodeSync.OFF) {
                throw Statuses.invalid(
                        "a power cut could take delivered files, since the DataNode at " + answer.getKey()
                                + " does not sync them. Set " + setting + " to true at every DataNode, restart them, "
                                + mark.remedy());
            }
        }
        if (mark.isSet()) {
            throw Statuses.invalid("a power cut could take files that were delivered before the DataNodes had "
                    + setting + "; " + mark.remedy());
        }
        List<URI> unknown = answers.keySet().stream()
                .filter(page -> answers.get(page) == DataNodeSync.UNKNOWN)
                .toList();
        if (!isVouchedFor && (answers.isEmpty() || !unknown.isEmpty())) {
            // A closed page cannot be told from a busy one, which may answer a repeat.
            throw Status.UNAVAILABLE
                    .withDescription("it cannot see " + setting + " at "
                            + (unknown.isEmpty() ? "any DataNode" : unknown.get(0) + "/conf")
                            + ". If that is true at every DataNode, say so under [store.hadoop] in the site's file")
                    .asRuntimeException();
        }
    }

    private final class DataNode {
        private final URI page;
        private CompletableFuture<DataNodeSync> asking = CompletableFuture.completedFuture(DataNodeSync.UNKNOWN);
        private long askedNanos;
        private volatile DataNodeSync said = DataNodeSync.UNKNOWN;
        private volatile boolean isTrusted;

        DataNode(URI page) {
            this.page = page;
        }

        synchronized CompletableFuture<DataNodeSync> answer() {
            if (asking.isDone() && (!isTrusted || System.nanoTime() - askedNanos > ASK_AGAIN_AFTER.toNanos())) {
                askedNanos = System.nanoTime();
                asking = CompletableFuture.supplyAsync(this::ask, ASKING);
            }
            return isTrusted ? CompletableFuture.completedFuture(said) : asking;
        }

        /** Silence changes nothing of what is known. */
        private DataNodeSync ask() {
            DataNodeSync now = DataNodeSync.at(page);
            said = now == DataNodeSync.UNKNOWN ? said : now;
            isTrusted = said == DataNodeSync.ON || (said == DataNodeSync.UNKNOWN && isVouchedFor);
            if (now == DataNodeSync.OFF) {
                try {
                    mark.set();
                } catch (IOException failure) {
                    throw new UncheckedIOException(failure);
                }
            }
            return said;
        }
    }
}
