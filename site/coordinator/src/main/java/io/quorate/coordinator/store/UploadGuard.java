package io.quorate.coordinator.store;

import com.google.common.util.concurrent.Striped;
import java.io.IOException;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.function.LongSupplier;

/**
 * Keeps a blob or an upload from being deleted while a client or a peer is about to have it bound. The core learns
 * of that only later, and a deletion that it has ordered may wait for the store. It goes by this process's own clock, never by the store's. Thread-safe.
 */
final class UploadGuard {
    /** Covers the gap between a client's upload and its call for a survey. */
    static final Duration BETWEEN_CALLS = Duration.ofSeconds(10);

    private final LongSupplier nanoTime;
    private final ConcurrentMap<String, Use> uses = new ConcurrentHashMap<>();
    private final AtomicLong withdrawals = new AtomicLong();
    // A deletion can take minutes, and holds up only the paths that share its lock.
    private final Striped<Lock> deletions = Striped.lazyWeakLock(1 << 16);

    interface Deletion {
        void run() throws IOException;
    }

    /** When a deletion was ordered, and how often the core had withdrawn its orders by then. */
    record Order(long nanos, long withdrawals) {}

    private record Use(int users, long finished, long lastNanos) {}

    UploadGuard(LongSupplier nanoTime) {
        this.nanoTime = nanoTime;
    }

    /** Waits for a deletion that has begun. */
    void enter(String path) {
        Lock lock = deletions.get(path);
        lock.lock();
        try {
            uses.merge(
                    path, new Use(1, 0, 0), (use, first) -> new Use(use.users() + 1, use.finished(), use.lastNanos()));
        } finally {
            lock.unlock();
        }
    }

    void leave(String path) {
        uses.computeIfPresent(path, (key, use) -> new Use(use.users() - 1, use.finished() + 1, nanoTime.getAsLong()));
    }

    void touch(String path) {
        enter(path);
        leave(path);
    }

    /** Changes whenever an upload to the root, or a survey of it, ends. */
    long version(String root) {
        return uses.getOrDefault(root, new Use(0, 0, 0)).finished();
    }

    /** Never blocks. */
    Order order() {
        return new Order(nanoTime.getAsLong(), withdrawals.get());
    }

    /** Never blocks. */
    void withdrawOrders() {
        withdrawals.incrementAndGet();
    }

    boolean stands(Order order) {
        return order.withdrawals() == withdrawals.get();
    }

    /** Deletes only if the order stands, and nobody has used the path from {@code idle} before the order until now. */
    boolean deleteIfIdle(String path, Order order, Duration idle, Deletion deletion) throws IOException {
        Lock lock = deletions.get(path);
        lock.lock();
        try {
            Use use = uses.get(path);
            if (!stands(order) || (use != null && !isIdle(use, order, idle))) {
                return false;
            }
            deletion.run();
            return true;
        } finally {
            lock.unlock();
        }
    }

    /** For ever, if no use is known. */
    Duration idleFor(String path) {
        Use use = uses.get(path);
        if (use == null) {
            return ChronoUnit.FOREVER.getDuration();
        }
        return use.users() > 0 ? Duration.ZERO : Duration.ofNanos(nanoTime.getAsLong() - use.lastNanos());
    }

    /** Orders are carried out in turn, so no later one needs to know of what this one counts as idle. */
    void forgetIdle(Order order, Duration idle) {
        uses.keySet().forEach(path -> uses.computeIfPresent(path, (key, use) -> isIdle(use, order, idle) ? null : use));
    }

    private static boolean isIdle(Use use, Order order, Duration idle) {
        return use.users() == 0 && order.nanos() - use.lastNanos() >= idle.toNanos();
    }
}
