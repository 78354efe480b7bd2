package io.quorate.coordinator.console;

import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.Uninterruptibles;
import io.quorate.coordinator.delivery.NightSurveys;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.model.Nights;
import io.quorate.protocol.wire.BindDataset;
import io.quorate.store.Store;
import io.quorate.transport.wire.Deliveries;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;

/** Looks at the watched roots in the site's store, while someone asks. No page or scrape waits long for the store. Thread-safe. */
public final class DeliveryWatch {
    private static final Duration LEAST_PAUSE = Duration.ofSeconds(2);

    /** So that a single request gets fresh facts, unless the store is slow. */
    private static final Duration PATIENCE = Duration.ofMillis(500);

    /** A look at a night of many files is so a twentieth of one thread's time. */
    private static final int PAUSE_PER_LOOK = 20;

    /** A night's datasets and jobs are sought among so many of the newest. */
    private static final int RECENT_NAMES = 1_000;

    /** Of sealed nights, so many are shown without being announced: the last one, and the one that is coming in. */
    private static final int UNANNOUNCED_NIGHTS = 2;

    private final WatchedRoots roots;
    private final NightSurveys nights;
    private final Store store;
    private final DeliveredBytes bytes;
    private final Chronicle chronicle;
    private final InstantSource clock;
    private final Executor threads;
    private volatile List<DeliveryReport> latest = List.of();
    private Instant nextLook = Instant.MIN;

    public DeliveryWatch(
            WatchedRoots roots,
            Store store,
            NightSurveys nights,
            Chronicle chronicle,
            InstantSource clock,
            Executor threads) {
        this.nights = nights;
        this.roots = roots;
        this.store = store;
        this.bytes = new DeliveredBytes(store, DeliveredBytes.BYTES_PER_LOOK);
        this.chronicle = chronicle;
        this.clock = clock;
        this.threads = threads;
    }

    /** Those of the last look that has ended. */
    List<DeliveryReport> reports() {
        if (claimLook()) {
            CountDownLatch ended = new CountDownLatch(1);
            threads.execute(() -> {
                look();
                ended.countDown();
            });
            var unused = Uninterruptibles.awaitUninterruptibly(ended, PATIENCE);
        }
        return latest;
    }

    private synchronized boolean claimLook() {
        boolean isDue = !clock.instant().isBefore(nextLook);
        if (isDue) {
            nextLook = Instant.MAX;
        }
        return isDue;
    }

    private void look() {
        Instant start = clock.instant();
        try {
            latest = followed().stream().map(root -> reportOn(root, start)).toList();
        } finally {
            Instant end = clock.instant();
            synchronized (this) {
                nextLook = end.plus(Comparators.max(
                        LEAST_PAUSE, Duration.between(start, end).multipliedBy(PAUSE_PER_LOOK)));
            }
        }
    }

    private Collection<Deliveries> followed() {
        Map<String, Deliveries> byRoot = new LinkedHashMap<>();
        roots.all().forEach(told -> byRoot.put(told.getRoot(), told));
        try {
            byRoot.keySet().removeIf(root -> Nights.isRoot(root) && nights.isRemoved(Nights.ofRoot(root)));
            for (String night : nights.latestNights(UNANNOUNCED_NIGHTS)) {
                byRoot.computeIfAbsent(
                        Nights.rootOf(night),
                        root -> Deliveries.newBuilder().setRoot(root).build());
            }
        } catch (IOException | CompletionException notYet) {
            // The site is catching up, or its store fails, and the page says so.
        }
        return byRoot.values();
    }

    private DeliveryReport reportOn(Deliveries told, Instant now) {
        List<Bound> datasets = chronicle.newest(Names.DATASET, Optional::of, RECENT_NAMES).stream()
                .filter(bound -> isMadeOf(bound.request().getBindDataset(), told.getRoot()))
                .toList();
        Set<String> removed =
                datasets.stream().map(Bound::subject).filter(this::isRemoved).collect(Collectors.toSet());
        List<WatchedNight.Reader> jobs = datasets.size() == removed.size()
                ? List.of()
                : chronicle.newest(Names.JOB, job -> Optional.of(WatchedNight.Reader.of(job)), RECENT_NAMES);
        WatchedNight night = WatchedNight.of(told, datasets, removed, jobs, this::isCommitted);
        return Nights.isRoot(told.getRoot()) ? night.reportSealed(store, nights, now) : night.report(store, bytes, now);
    }

    private static boolean isMadeOf(BindDataset dataset, String root) {
        return dataset.getRoot().equals(root)
                || dataset.getBaseRootsList().contains(root)
                || dataset.getAncestorsList().stream()
                        .anyMatch(ancestor -> ancestor.getRoot().equals(root));
    }

    private boolean isRemoved(String dataset) {
        return chronicle.find(Names.REMOVAL + dataset).isPresent();
    }

    private boolean isCommitted(String jobId) {
        return chronicle.find(Names.OUTCOME + jobId).flatMap(Bound::result).isPresent();
    }
}
