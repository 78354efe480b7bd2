package io.quorate.store;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Local files that this process has synced, and whose writers it has waited for, so that any further write changes the
 * stamp. A reader that finds the same stamp need do neither. Maps fill the disk's queue with their output, behind which a
 * sync takes up to a second, so their files are settled when they begin. Thread-safe.
 */
final class SettledFiles {
    /** Every executor of a machine settles them all, so a larger delivery's other files are left to their readers. */
    private static final int MOST_FILES = 4_096;

    /** The disk commits syncs that wait side by side together. */
    private static final int THREADS = 8;

    /** No stamp shows that a folder above the file was renamed, so its sync is not believed for long. */
    private static final Duration LIFETIME = Duration.ofMinutes(10);

    /** Settles one file, and returns the stamp for which that holds. */
    interface Settler {
        Optional<Stamp> settle(String path) throws IOException;
    }

    private final Settler settler;
    private final Cache<String, Stamp> stamps = CacheBuilder.newBuilder()
            .maximumSize(2 * MOST_FILES)
            .expireAfterWrite(LIFETIME)
            .build();
    private final ThreadPoolExecutor threads = new ThreadPoolExecutor(
            THREADS,
            THREADS,
            1,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            new ThreadFactoryBuilder()
                    .setNameFormat("settle-%d")
                    .setDaemon(true)
                    .setThreadFactory(work -> new Thread(null, work, "", 0, false))
                    .build());

    SettledFiles(Settler settler) {
        this.settler = settler;
        threads.allowCoreThreadTimeOut(true);
    }

    /** Returns at once. */
    Future<?> add(Iterable<String> paths) {
        List<ListenableFuture<?>> all = new ArrayList<>();
        for (String path : Iterables.limit(
                paths, Math.max(0, MOST_FILES - threads.getQueue().size()))) {
            all.add(Futures.submit(() -> settle(path), threads));
        }
        return Futures.allAsList(all);
    }

    private void settle(String path) {
        try {
            settler.settle(path).filter(stamp -> !contains(path, stamp)).ifPresent(stamp -> stamps.put(path, stamp));
        } catch (IOException e) {
            // The file's reader tries again, and reports it.
        }
    }

    boolean contains(String path, Stamp stamp) {
        return stamp.equals(stamps.getIfPresent(path));
    }
}
