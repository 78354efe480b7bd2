package io.quorate.check.drive;

import com.google.common.util.concurrent.Futures;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;

final class Parallel {
    private Parallel() {}

    /** Returns when all are done, and throws if any of them did. */
    static <T> void forEach(Collection<T> items, int threads, Consumer<T> action) {
        ExecutorService pool = Executors.newFixedThreadPool(threads);
        try {
            List<? extends Future<?>> futures = items.stream()
                    .map(item -> pool.submit(() -> action.accept(item)))
                    .toList();
            futures.forEach(Futures::getUnchecked);
        } finally {
            pool.shutdownNow();
        }
    }
}
