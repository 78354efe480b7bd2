package io.quorate.engine;

import com.google.common.base.Ticker;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import io.quorate.engine.model.HashingResult;
import io.quorate.engine.model.HashingStep;
import io.quorate.engine.spark.DriversStore;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Lists a root while its stripes are being cut, for the preparation that follows in the same call of a client. A file that
 * arrives in between is left to the next call, like one that arrives during the scan. Thread-safe.
 */
final class EarlyListings implements DriversStore {
    /** A cut takes a second or two. */
    private static final Duration LONGEST_WAIT = Duration.ofSeconds(10);

    private static final int MOST_ROOTS = 8;

    private final DriversStore store;
    private final Cache<HashingStep, CompletableFuture<HashingResult>> begun;

    EarlyListings(DriversStore store, Ticker clock) {
        this.store = store;
        this.begun = CacheBuilder.newBuilder()
                .concurrencyLevel(1)
                .ticker(clock)
                .maximumSize(MOST_ROOTS)
                .expireAfterWrite(LONGEST_WAIT)
                .build();
    }

    /** Returns at once. */
    void begin(String root, Executor threads) {
        HashingStep.ListFiles step = new HashingStep.ListFiles(root, /* onlyNewFiles= */ true, ByteString.EMPTY);
        begun.put(step, CompletableFuture.supplyAsync(() -> store.perform(step), threads));
    }

    /** Each listing serves once, and a failed one not at all. */
    @Override
    public HashingResult perform(HashingStep.Bookkeeping step) {
        CompletableFuture<HashingResult> early =
                step instanceof HashingStep.ListFiles ? begun.asMap().remove(step) : null;
        return early != null && early.join() instanceof HashingResult.Listed listed ? listed : store.perform(step);
    }

    @Override
    public Map<Integer, List<String>> hostsOf(List<HashingStep> steps) {
        return store.hostsOf(steps);
    }
}
