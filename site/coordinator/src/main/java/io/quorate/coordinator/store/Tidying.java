package io.quorate.coordinator.store;

import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import io.quorate.protocol.wire.Tidy;
import io.quorate.store.Store;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedSet;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Deletes what has been a leftover at every look for long enough. Only time that a coordinator ran counts. */
final class Tidying {
    private static final Logger LOG = LoggerFactory.getLogger(Tidying.class);

    // A restart forgets the uses since the last look, so what it inherits is watched for this share of the time again.
    private static final int WATCHED_AGAIN_ONE_IN = 4;

    private final Store store;
    private final UploadGuard guard;
    private final LongSupplier nanoTime;
    private final Map<String, Long> leftOverSinceNanos = new HashMap<>();
    private boolean inherited;

    Tidying(Store store, UploadGuard guard, LongSupplier nanoTime) {
        this.store = store;
        this.guard = guard;
        this.nanoTime = nanoTime;
    }

    synchronized void run(Tidy tidy, UploadGuard.Order order) throws IOException {
        Duration unused = Duration.ofMillis(tidy.getUnusedMillis());
        if (tidy.getSpareLeftovers()) {
            store.leftovers().spareAllBeyond(tidy);
        }
        SortedSet<String> leftovers = store.leftovers().beyond(tidy);
        long nowNanos = nanoTime.getAsLong();
        inherit(unused.minus(unused.dividedBy(WATCHED_AGAIN_ONE_IN)), nowNanos);
        leftOverSinceNanos.keySet().retainAll(leftovers);
        int deleted = 0;
        for (String path : leftovers) {
            if (nowNanos - leftOverSinceNanos.computeIfAbsent(path, first -> nowNanos) >= unused.toNanos()
                    && guard.deleteIfIdle(
                            path, order, unused, () -> store.leftovers().delete(path))) {
                leftOverSinceNanos.remove(path);
                deleted++;
            }
        }
        if (deleted > 0) {
            LOG.info("deleted {} blobs, uploads and indexes that nothing has needed for {}", deleted, unused);
        }
        store.leftovers()
                .saveAges(Maps.transformEntries(
                        leftOverSinceNanos,
                        (path, sinceNanos) ->
                                Comparators.min(Duration.ofNanos(nowNanos - sinceNanos), guard.idleFor(path))));
        guard.forgetIdle(order, Comparators.max(unused, UploadGuard.BETWEEN_CALLS));
        store.deleteAbandonedDrafts();
    }

    private void inherit(Duration mostCredit, long nowNanos) throws IOException {
        if (!inherited) {
            store.leftovers()
                    .savedAges()
                    .forEach((path, age) -> leftOverSinceNanos.put(
                            path, nowNanos - Comparators.min(age, mostCredit).toNanos()));
            inherited = true;
        }
    }
}
