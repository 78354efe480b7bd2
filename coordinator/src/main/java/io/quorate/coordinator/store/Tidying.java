package io.quorate.coordinator.store;

import com.google.common.collect.Comparators;
import io.quorate.protocol.wire.Tidy;
import io.quorate.store.Store;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedSet;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Deletes what has been a leftover at every look for long enough. A restart begins the count again. */
final class Tidying {
    private static final Logger LOG = LoggerFactory.getLogger(Tidying.class);

    private final Store store;
    private final UploadGuard guard;
    private final LongSupplier nanoTime;
    private final Map<String, Long> leftOverSinceNanos = new HashMap<>();

    Tidying(Store store, UploadGuard guard, LongSupplier nanoTime) {
        this.store = store;
        this.guard = guard;
        this.nanoTime = nanoTime;
    }

    synchronized void run(Tidy tidy) throws IOException {
        Duration unused = Duration.ofMillis(tidy.getUnusedMillis());
        SortedSet<String> leftovers = store.leftovers().beyond(tidy);
        leftOverSinceNanos.keySet().retainAll(leftovers);
        long nowNanos = nanoTime.getAsLong();
        int deleted = 0;
        for (String path : leftovers) {
            if (nowNanos - leftOverSinceNanos.computeIfAbsent(path, first -> nowNanos) >= unused.toNanos()
                    && guard.deleteIfIdle(path, unused, () -> store.leftovers().delete(path))) {
                leftOverSinceNanos.remove(path);
                deleted++;
            }
        }
        if (deleted > 0) {
            LOG.info("deleted {} blobs, uploads and indexes that nothing has needed for {}", deleted, unused);
        }
        guard.forgetIdle(Comparators.max(unused, UploadGuard.BETWEEN_CALLS));
        store.deleteAbandonedDrafts(Instant.now());
    }
}
