package io.quorate.coordinator.core;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/**
 * The work that waits for the core thread, in one lane for each source. The lane that has had the
 * least of that thread's time goes next, so a peer that floods, with many messages or with costly
 * ones, gets its share and delays only itself.
 */
final class Inbox {
    /** A source is asked to wait above this. It is a sixth of a second of a 200 Mbit/s link. */
    static final long LANE_BYTES = 4 << 20;

    // Roughly what an entry's objects take, so that empty messages fill a lane too.
    private static final int ENTRY_BYTES = 256;

    private record Entry(Runnable work, long bytes) {}

    private static final class Lane {
        final Queue<Entry> entries = new ArrayDeque<>();
        CompletableFuture<Void> room = CompletableFuture.completedFuture(null);
        long bytes;
        long servedNanos;
    }

    private final Map<String, Lane> lanes = new LinkedHashMap<>();
    private final LongSupplier nanoClock;
    private long lastServedNanos;
    private int waiting;

    Inbox(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
    }

    /** Never blocks or refuses. The source must add no more until the result completes. */
    synchronized CompletableFuture<Void> add(String source, long bytes, Runnable work) {
        Lane lane = lanes.computeIfAbsent(source, unused -> new Lane());
        if (lane.entries.isEmpty()) {
            // Idle time is not saved up, or a quiet peer could later hold the thread for as long.
            lane.servedNanos = Math.max(lane.servedNanos, lastServedNanos);
        }
        lane.entries.add(new Entry(work, bytes + ENTRY_BYTES));
        lane.bytes += bytes + ENTRY_BYTES;
        if (lane.bytes > LANE_BYTES && lane.room.isDone()) {
            lane.room = new CompletableFuture<>();
        }
        waiting++;
        notifyAll();
        return lane.room;
    }

    synchronized boolean hasRoom(String source) {
        Lane lane = lanes.get(source);
        return lane == null || lane.room.isDone();
    }

    synchronized int size() {
        return waiting;
    }

    synchronized void awaitWork(long timeoutNanos) throws InterruptedException {
        long deadline = System.nanoTime() + timeoutNanos;
        for (long left = timeoutNanos; waiting == 0 && left > 0; left = deadline - System.nanoTime()) {
            NANOSECONDS.timedWait(this, left);
        }
    }

    /** Runs the next piece of work on this thread. False if there is none. */
    boolean runNext() {
        Lane lane;
        Entry entry;
        synchronized (this) {
            if (waiting == 0) {
                return false;
            }
            lane = leastServed();
            entry = lane.entries.remove();
            lastServedNanos = lane.servedNanos;
            waiting--;
        }
        long startNanos = nanoClock.getAsLong();
        entry.work().run();
        CompletableFuture<Void> opened = null;
        synchronized (this) {
            lane.servedNanos += Math.max(1, nanoClock.getAsLong() - startNanos);
            lane.bytes -= entry.bytes();
            if (lane.bytes <= LANE_BYTES / 2 && !lane.room.isDone()) {
                opened = lane.room;
                lane.room = CompletableFuture.completedFuture(null);
            }
        }
        if (opened != null) {
            opened.complete(null);
        }
        return true;
    }

    private Lane leastServed() {
        Lane least = null;
        for (Lane lane : lanes.values()) {
            if (!lane.entries.isEmpty() && (least == null || lane.servedNanos < least.servedNanos)) {
                least = lane;
            }
        }
        return least;
    }
}
