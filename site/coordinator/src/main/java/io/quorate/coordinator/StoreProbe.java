package io.quorate.coordinator;

import com.google.common.base.Throwables;
import io.quorate.store.Store;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/** Tries the store out. A store that hangs holds one thread, however often it is asked about. */
final class StoreProbe {
    // Well within a client's patience, and many times a sync on a working store.
    private static final long ANSWER_SECONDS = 8;

    private final Store store;
    private final Executor threads;
    private CompletableFuture<String> latest = CompletableFuture.completedFuture("");

    StoreProbe(Store store, Executor threads) {
        this.store = store;
        this.threads = threads;
    }

    /** What is wrong, or nothing. */
    synchronized CompletableFuture<String> problem() {
        if (latest.isDone()) {
            latest = CompletableFuture.supplyAsync(this::probe, threads);
        }
        return latest.copy()
                .completeOnTimeout("it gave no answer in " + ANSWER_SECONDS + " s", ANSWER_SECONDS, TimeUnit.SECONDS);
    }

    private String probe() {
        try {
            store.probe();
            return "";
        } catch (IOException | RuntimeException e) {
            return Throwables.getRootCause(e).toString();
        }
    }
}
