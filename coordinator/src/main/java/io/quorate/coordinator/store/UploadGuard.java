package io.quorate.coordinator.store;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.function.LongSupplier;

/**
 * Keeps a removed dataset's files from being deleted while a client puts the same files under a new
 * name. The core learns of that only when they have been hashed. Thread-safe.
 */
final class UploadGuard {
    // Covers the gap between a client's upload and its call for a survey.
    private static final Duration IDLE_AFTER = Duration.ofSeconds(10);

    private final LongSupplier nanoTime;
    private final ConcurrentMap<String, Use> uses = new ConcurrentHashMap<>();

    interface Deletion {
        void run() throws IOException;
    }

    private static final class Use {
        private int users;
        private long finished;
        private long lastNanos;
    }

    UploadGuard(LongSupplier nanoTime) {
        this.nanoTime = nanoTime;
    }

    /** Waits for a deletion that has begun. */
    void enter(String root) {
        Use use = useOf(root);
        synchronized (use) {
            use.users++;
        }
    }

    void leave(String root) {
        Use use = useOf(root);
        synchronized (use) {
            use.users--;
            use.finished++;
            use.lastNanos = nanoTime.getAsLong();
        }
    }

    /** Changes whenever an upload to the root, or a survey of it, ends. */
    long version(String root) {
        Use use = useOf(root);
        synchronized (use) {
            return use.finished;
        }
    }

    boolean deleteIfIdle(String root, Deletion deletion) throws IOException {
        Use use = useOf(root);
        synchronized (use) {
            if (use.users > 0 || (use.finished > 0 && nanoTime.getAsLong() - use.lastNanos < IDLE_AFTER.toNanos())) {
                return false;
            }
            deletion.run();
            return true;
        }
    }

    private Use useOf(String root) {
        return uses.computeIfAbsent(root, each -> new Use());
    }
}
