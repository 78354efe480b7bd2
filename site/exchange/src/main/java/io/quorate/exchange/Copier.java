package io.quorate.exchange;

import io.quorate.kernel.Frame;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies a machine's partitions from the holders while their feeds grow. It asks a holder for one lot at a time, and leaves one alone
 * that is slow. What it misses, a reduce pulls. Thread-safe.
 */
final class Copier {
    private static final Logger LOG = LoggerFactory.getLogger(Copier.class);

    /** They mostly wait for a holder. */
    private static final int THREADS = 4;

    private static final long TICK_MILLIS = 100;

    /** A holder is asked when it probably has this much for the reader. Machines write alike, so the reader judges by its own outputs. */
    private static final long WORTH_ASKING_BYTES = 256 << 10;

    private static final long LARGE_LOT_BYTES = 2 << 20;

    /** For a reader that writes nothing itself. So it asks 25 times a second at most, and waits a second at least. */
    private static final long WAIT_NANOS_FOR_EACH_HOLDER = TimeUnit.MILLISECONDS.toNanos(40);

    private static final int FEWEST_HOLDERS_WAITED_FOR = 25;

    /** A holder that sends nothing for so long is left alone for as long, and then for twice as long each time. */
    private static final Duration PATIENCE = Duration.ofSeconds(3);

    /** Among fewer, a machine's own outputs are not {@linkplain Output#isCopied copied} without its part, and so stay in its memory. */
    private static final int FEWEST_HOLDERS_TO_COPY_OWN = 8;

    private static final int MOST_DOUBLINGS = 6;

    /** How far one feed has been copied from one holder. */
    private static final class Cursor {
        long after;
        long askedAtBytes;
        long askedNanos;
        boolean hasMore;

        /** Whether it had no more when its feed had stopped growing. */
        boolean isDrained;

        /** @param head the part of a period after which it is first due */
        Cursor(double head, long periodBytes, long periodNanos, long ownBytes) {
            askedAtBytes = ownBytes - (long) ((1 - head) * (double) periodBytes);
            askedNanos = System.nanoTime() - (long) ((1 - head) * (double) periodNanos);
        }
    }

    private record Pause(long untilNanos, int doublings) {}

    private final Store store;
    private final Sources sources;
    private final ThreadPoolExecutor threads;
    private final ScheduledExecutorService clock =
            Executors.newSingleThreadScheduledExecutor(Monitors.daemons("copy-clock"));
    private final ThreadLocal<EarlyCopy.Builder> builders;
    private final Set<Visit> visits = ConcurrentHashMap.newKeySet();

    // The monitor guards these, and the cursors.
    private CopyPlan plan = CopyPlan.NONE;
    private final Map<Long, Map<Holder, Cursor>> cursors = new HashMap<>();
    private final Set<Holder> busy = new HashSet<>();
    private final Map<Holder, Pause> pauses = new HashMap<>();
    private boolean ticking;

    Copier(Store store, Sources sources) {
        this.store = store;
        this.sources = sources;
        builders = ThreadLocal.withInitial(() -> new EarlyCopy.Builder(store));
        threads = new ThreadPoolExecutor(
                THREADS, THREADS, 1, TimeUnit.MINUTES, new LinkedBlockingQueue<>(), Monitors.daemons("copy"));
        threads.allowCoreThreadTimeOut(true);
    }

    synchronized void follow(CopyPlan newPlan) {
        // Every machine starts with other holders.
        List<Holder> holders = new ArrayList<>(newPlan.holders());
        Collections.shuffle(holders);
        if (holders.size() < FEWEST_HOLDERS_TO_COPY_OWN) {
            holders.remove(sources.self);
        }
        plan = new CopyPlan(holders, newPlan.feeds());
        List<Long> feeds = plan.feeds().stream().map(CopyPlan.Feed::id).toList();
        cursors.keySet().retainAll(Set.copyOf(feeds));
        pauses.keySet().retainAll(Set.copyOf(holders));
        store.changeCopies(all -> all.keepOnly(feeds));
        if (!ticking) {
            tick();
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    private synchronized void tick() {
        visits.forEach(Visit::stopIfStuck);
        ticking = !clock.isShutdown() && (visitDueHolders() || !busy.isEmpty());
        if (ticking) {
            clock.schedule(this::tick, TICK_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    /** Returns whether anything is left to copy. */
    private boolean visitDueHolders() {
        if (!plan.feeds().isEmpty() && !store.hasSpareRoom()) {
            return true;
        }
        boolean isLeft = false;
        for (CopyPlan.Feed feed : plan.feeds()) {
            long ownBytes = store.offers.bytes(feed.id());
            Map<Holder, Cursor> ofFeed = cursors.computeIfAbsent(feed.id(), any -> new HashMap<>());
            for (Holder holder : feed.partitions().isEmpty() ? List.<Holder>of() : plan.holders()) {
                // The visits are spread over the period. A burst would keep the maps from their core until the disk ran
                // idle.
                double head = (double) ofFeed.size() / plan.holders().size() % 1;
                Cursor cursor =
                        ofFeed.computeIfAbsent(holder, any -> new Cursor(head, periodBytes(), periodNanos(), ownBytes));
                cursor.isDrained &= !feed.grows();
                isLeft |= !cursor.isDrained;
                if (isDue(feed, cursor, ownBytes) && !isPaused(holder) && busy.add(holder)) {
                    threads.execute(new Visit(feed.id(), holder, cursor));
                }
            }
        }
        return isLeft;
    }

    private boolean isDue(CopyPlan.Feed feed, Cursor cursor, long ownBytes) {
        return !cursor.isDrained
                && (!feed.grows()
                        || cursor.hasMore
                        || ownBytes - cursor.askedAtBytes >= periodBytes()
                        || System.nanoTime() - cursor.askedNanos >= periodNanos());
    }

    private long periodBytes() {
        return plan.holders().size() * WORTH_ASKING_BYTES;
    }

    private long periodNanos() {
        return Math.max(plan.holders().size(), FEWEST_HOLDERS_WAITED_FOR) * WAIT_NANOS_FOR_EACH_HOLDER;
    }

    private boolean isPaused(Holder holder) {
        Pause pause = pauses.get(holder);
        return pause != null && System.nanoTime() - pause.untilNanos() < 0;
    }

    /** Copies one lot. */
    private final class Visit implements Runnable {
        private final long feedId;
        private final Holder holder;
        private final Cursor cursor;

        private volatile long startNanos;
        private volatile CompletableFuture<Offers.Lot> lot = new CompletableFuture<>();
        private volatile List<Gather> gathers = List.of();

        Visit(long feedId, Holder holder, Cursor cursor) {
            this.feedId = feedId;
            this.holder = holder;
            this.cursor = cursor;
        }

        @Override
        public void run() {
            startNanos = System.nanoTime();
            visits.add(this);
            try {
                visit();
            } catch (EarlyCopy.NoRoom | CancellationException | InterruptedIOException e) {
                LOG.debug("An early copy from {} is put off", holder, e);
                pause();
            } catch (IOException | RuntimeException | OutOfMemoryError e) {
                LOG.warn("An early copy from {} broke down: {}", holder, e.toString());
                pause();
            } finally {
                stop();
                visits.remove(this);
                synchronized (Copier.this) {
                    busy.remove(holder);
                }
            }
        }

        private void visit() throws IOException {
            CopyPlan.Feed feed;
            Question.OffersWanted question;
            synchronized (Copier.this) {
                feed = plan.feeds().stream()
                        .filter(each -> each.id() == feedId)
                        .findFirst()
                        .orElse(null);
                if (feed == null || !store.hasSpareRoom()) {
                    return;
                }
                cursor.askedAtBytes = store.offers.bytes(feedId);
                cursor.askedNanos = System.nanoTime();
                question = new Question.OffersWanted(
                        feedId, cursor.after, plan.holders().size() * LARGE_LOT_BYTES, !feed.grows());
            }
            lot = sources.lot(holder, question);
            Offers.Lot found = lot.join();
            try {
                if (found.outputs().size() > 0) {
                    copy(found.outputs(), feed.partitions());
                }
            } catch (Pull.Incomplete lost) {
                // Asking again would not help. A reduce that needs such an output hears of it from the holder.
                LOG.debug("A lot of {} is left out", holder, lost);
            }
            synchronized (Copier.this) {
                pauses.remove(holder);
                cursor.after = found.end();
                cursor.hasMore = found.hasMore();
                cursor.isDrained = !feed.grows() && !found.hasMore();
            }
        }

        private void copy(Share outputs, BitSet partitions) throws IOException {
            Holding holding = new Holding(holder, Shares.LOT, outputs);
            List<Gather> started = new ArrayList<>();
            for (int first = partitions.nextSetBit(0), end; first >= 0; first = partitions.nextSetBit(end)) {
                end = partitions.nextClearBit(first);
                // No task waits meanwhile.
                Gather gather = sources.gather(first, end, new LongAdder());
                started.add(gather);
                gathers = List.copyOf(started);
                sources.add(gather, holding, new BitSet());
                gather.start();
            }
            EarlyCopy.Builder builder = builders.get();
            try {
                for (Gather gather : started) {
                    for (int partition = gather.first(); partition < gather.end(); partition++) {
                        copy(gather, partition, builder);
                    }
                }
                EarlyCopy copy = builder.build(holder, outputs, partitions);
                store.changeCopies(all -> all.add(feedId, copy));
            } finally {
                builder.reset();
            }
        }

        private void copy(Gather gather, int partition, EarlyCopy.Builder builder) throws IOException {
            for (Frame frame; (frame = gather.next(partition)) != null; ) {
                if (!frame.isEndOfSlice()) {
                    builder.add(frame);
                }
            }
        }

        private void pause() {
            synchronized (Copier.this) {
                Pause last = pauses.get(holder);
                int doublings = last == null ? 0 : Math.min(last.doublings() + 1, MOST_DOUBLINGS);
                pauses.put(holder, new Pause(System.nanoTime() + (PATIENCE.toNanos() << doublings), doublings));
            }
        }

        void stopIfStuck() {
            if ((!lot.isDone() && System.nanoTime() - startNanos > PATIENCE.toNanos())
                    || gathers.stream()
                            .flatMap(gather -> gather.waits().stream())
                            .anyMatch(wait -> wait.duration().compareTo(PATIENCE) > 0)) {
                stop();
            }
        }

        void stop() {
            lot.cancel(false);
            gathers.forEach(Gather::close);
        }
    }

    /** The store is closed, so a visit that this misses finds no room. */
    void close() {
        synchronized (this) {
            clock.shutdownNow();
            follow(CopyPlan.NONE);
        }
        visits.forEach(Visit::stop);
        threads.shutdown();
    }
}
