package io.quorate.store;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Makes many small calls to a store, each of which mostly waits for a name node or a disk. */
final class SideBySide {
    private static final int THREADS = 16;

    interface Call<T, R> {
        R apply(T item) throws IOException;
    }

    private SideBySide() {}

    /** In the items' order. Unless it is interrupted, it throws only once all calls have ended. */
    @CanIgnoreReturnValue
    static <T, R> List<R> map(Collection<T> items, Call<T, R> call) throws IOException {
        return map(items, THREADS, call);
    }

    static <T, R> List<R> map(Collection<T> items, int atOnce, Call<T, R> call) throws IOException {
        List<R> results = new ArrayList<>();
        if (items.size() == 1) {
            results.add(call.apply(items.iterator().next()));
            return results;
        }
        ExecutorService threads = Executors.newFixedThreadPool(
                atOnce,
                new ThreadFactoryBuilder()
                        .setNameFormat("store-calls")
                        .setDaemon(true)
                        .build());
        try {
            for (Future<R> ended : threads.invokeAll(items.stream()
                    .<Callable<R>>map(item -> () -> call.apply(item))
                    .toList())) {
                results.add(ended.get());
            }
            return results;
        } catch (ExecutionException failure) {
            Throwables.throwIfInstanceOf(failure.getCause(), IOException.class);
            Throwables.throwIfUnchecked(failure.getCause());
            throw new IllegalStateException(failure.getCause());
        } catch (InterruptedException stopping) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("calls to the store were interrupted");
        } finally {
            threads.shutdownNow();
        }
    }
}
