package io.quorate.lab.site;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Does the same to several things at once, and stops at the first failure. */
public final class Parallel {
    private Parallel() {}

    public interface Action<T> {
        void perform(T item) throws IOException, InterruptedException;
    }

    public static <T> void forEach(List<T> items, Action<T> action) throws IOException, InterruptedException {
        forEach(items, Math.max(1, items.size()), action);
    }

    public static <T> void forEach(List<T> items, int threads, Action<T> action)
            throws IOException, InterruptedException {
        ExecutorService pool = Executors.newFixedThreadPool(threads);
        CompletionService<T> done = new ExecutorCompletionService<>(pool);
        try {
            for (T item : items) {
                var unused = done.submit(() -> {
                    action.perform(item);
                    return item;
                });
            }
            for (int i = 0; i < items.size(); i++) {
                done.take().get();
            }
        } catch (ExecutionException e) {
            Throwables.throwIfInstanceOf(e.getCause(), IOException.class);
            Throwables.throwIfUnchecked(e.getCause());
            throw new IllegalStateException(e);
        } finally {
            pool.shutdownNow();
        }
    }
}
