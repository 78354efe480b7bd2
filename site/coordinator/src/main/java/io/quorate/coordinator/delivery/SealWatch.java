package io.quorate.coordinator.delivery;

import com.google.common.base.Stopwatch;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import io.quorate.coordinator.core.CoreLoop;
import io.quorate.coordinator.core.Threads;
import io.quorate.protocol.core.Level;
import io.quorate.protocol.core.Timing;
import io.quorate.protocol.model.BankSeal;
import io.quorate.protocol.wire.SealedFilesState;
import io.quorate.protocol.wire.StoreEvent;
import io.quorate.transport.SealCount;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a site from being ready while it may have lost a sealed file that fewer than 2f+1 others hold. A site that starts, or whose
 * store was replaced, cannot know what it has signed for, so it <em>doubts</em> every night until its peers' lists have been counted.
 * Later it doubts only a night in which its store has less than before, so a delivery that is under way is no loss.
 * A client brings the files: journal/keeping-sealed-files.md. Thread-safe.
 */
public final class SealWatch {
    private static final Logger LOG = LoggerFactory.getLogger(SealWatch.class);

    /** Each costs a round trip, and a store may have years of them. */
    private static final int NIGHTS_AT_ONCE = 8;

    /** A loss that lasts takes a fifth of the time of the threads that list, here and at the peers. */
    private static final int TIME_PER_COUNT = 5;

    /** A count that was slow since a peer was dark is no reason to wait for longer. */
    private static final long LONGEST_REST_MILLIS = 10_000;

    private static final String ASKING = "it is asking its peers which sealed files it should hold";

    private final NightCounts counts;
    private final Level level;
    private final Timing timing;
    private final Consumer<SealedFilesState> report;

    // What other threads have seen since the last look.
    private final AtomicInteger replacements = new AtomicInteger(1);
    private final AtomicBoolean isCheckWanted = new AtomicBoolean();
    private final Queue<BankSeal> gained = new ConcurrentLinkedQueue<>();
    private final Set<String> damagedNights = ConcurrentHashMap.newKeySet();

    // Only for the thread that looks.
    private final SortedMap<String, SealedFilesState> doubted = new TreeMap<>();
    private final Map<String, Integer> filesByNight = new ConcurrentHashMap<>();
    private final SetMultimap<String, String> pathsSinceCheck = HashMultimap.create();
    private Optional<BankSeal> latest = Optional.empty();
    private int answeredReplacements;
    private long nextCheckMillis;
    private long nextCountMillis = Long.MIN_VALUE;
    private long restedMillis = Long.MIN_VALUE;
    private long pauseMillis;

    private SealedFilesState reported = SealedFilesState.getDefaultInstance();

    /** @param report is told of each change, and of the first state before this returns */
    public SealWatch(NightCounts counts, Level level, Timing timing, Consumer<SealedFilesState> report) {
        this.counts = counts;
        this.level = level;
        this.timing = timing;
        this.report = report;
        publish(hasBanks() ? restoring(ASKING) : reported, replacements.get());
    }

    /** Looks from now on, on a thread of its own, since a store may hang. */
    public void start() {
        Threads.repeat(
                Executors.newSingleThreadScheduledExecutor(Threads.isolated("seal-watch")),
                0,
                timing.heartbeatMillis(),
                () -> look(CoreLoop.nowMillis()));
    }

    /** Takes each of the store's events before the core does. */
    public synchronized void note(StoreEvent event) {
        if (event.getReplaced() && hasBanks()) {
            publish(restoring(ASKING), replacements.incrementAndGet());
        } else if (event.getDiskLost()) {
            isCheckWanted.set(true);
        }
    }

    /** The desk has signed for this seal, or has found that its file is no longer whole. */
    public void note(SealCount.Listed listed) {
        if (listed.isWhole()) {
            gained.add(listed.seal());
        } else {
            damagedNights.add(listed.seal().content().getNight());
        }
    }

    void look(long nowMillis) {
        int replacement = replacements.get();
        takeGains();
        if (!hasBanks()) {
            answeredReplacements = replacement;
            return;
        }
        try {
            doubtWhatIsLost(nowMillis);
            boolean isReplaced = replacement != answeredReplacements;
            if ((isReplaced || !doubted.isEmpty()) && nowMillis >= Math.max(restedMillis, nextCountMillis)) {
                count(replacement, nowMillis);
            }
        } catch (IOException | UncheckedIOException | CompletionException failure) {
            // The site is catching up, or its store fails, and says so itself. Every doubt stays.
            LOG.debug("could not count the sealed files: {}", failure.toString());
        }
    }

    private void takeGains() {
        for (BankSeal seal = gained.poll(); seal != null; seal = gained.poll()) {
            latest = Optional.of(seal);
            pathsSinceCheck.put(seal.content().getNight(), seal.path());
            // A refill is under way.
            pauseMillis = 0;
            nextCountMillis = Long.MIN_VALUE;
        }
    }

    /** The latest file is looked for every time, as the sign of a folder that was deleted or restored. */
    private void doubtWhatIsLost(long nowMillis) throws IOException {
        for (String night : List.copyOf(damagedNights)) {
            damagedNights.remove(night);
            doubt(night);
        }
        if (latest.isPresent() && !counts.store().seals().isHeld(latest.get())) {
            latest = Optional.empty();
            isCheckWanted.set(true);
        }
        if (answeredReplacements > 0 && (isCheckWanted.get() || nowMillis >= nextCheckMillis)) {
            isCheckWanted.set(false);
            nextCheckMillis = nowMillis + timing.allowanceMillis();
            for (String night : Set.copyOf(Sets.union(filesByNight.keySet(), pathsSinceCheck.keySet()))) {
                check(night);
            }
            nextCheckMillis = nowMillis + timing.scrubMillis();
        }
    }

    private void check(String night) throws IOException {
        List<SealCount.Listed> own = counts.ownOf(night);
        Set<String> whole = own.stream()
                .filter(SealCount.Listed::isWhole)
                .map(listed -> listed.seal().path())
                .collect(Collectors.toSet());
        if (whole.size() < filesByNight.getOrDefault(night, 0) || !whole.containsAll(pathsSinceCheck.get(night))) {
            doubt(night);
        }
        filesByNight.put(night, whole.size());
        pathsSinceCheck.removeAll(night);
    }

    private void doubt(String night) {
        doubted.putIfAbsent(night, restoring(ASKING));
    }

    private void count(int replacement, long nowMillis) throws IOException {
        counts.names().requireCaughtUp();
        if (!level.isAtLeast(PeerSeals.LEVEL)) {
            publish(SealedFilesState.getDefaultInstance(), replacement);
            return;
        }
        Stopwatch work = Stopwatch.createStarted();
        ExecutorService threads = Executors.newFixedThreadPool(NIGHTS_AT_ONCE, Threads.isolated("seal-count"));
        try (PeerSeals peers = counts.dial()) {
            if (replacement != answeredReplacements) {
                Optional<Set<String>> nights = counts.nightsAt(peers);
                if (nights.isEmpty()) {
                    publish(restoring(ASKING), replacement);
                    return;
                }
                nights.get().forEach(this::doubt);
                counts.store().seals().nights().forEach(this::doubt);
                answeredReplacements = replacement;
                nextCheckMillis = nowMillis + timing.scrubMillis();
            }
            Map<String, CompletableFuture<SealedFilesState>> states = Maps.toMap(
                    doubted.keySet(), night -> CompletableFuture.supplyAsync(() -> stateOf(night, peers), threads));
            states.forEach((night, state) -> doubted.put(night, state.join()));
            doubted.values().removeIf(SealedFilesState.getDefaultInstance()::equals);
            publish(
                    doubted.values().stream()
                            .min(Comparator.comparing(
                                    state -> state.getRestoring().isEmpty()))
                            .orElse(SealedFilesState.getDefaultInstance()),
                    replacement);
        } finally {
            threads.shutdownNow();
            boolean isOver = doubted.isEmpty() && replacement == answeredReplacements;
            pauseMillis = isOver ? 0 : Math.min(timing.allowanceMillis(), 2 * pauseMillis + timing.heartbeatMillis());
            restedMillis =
                    nowMillis + Math.min(LONGEST_REST_MILLIS, TIME_PER_COUNT * work.elapsed(TimeUnit.MILLISECONDS));
            nextCountMillis = nowMillis + pauseMillis;
        }
    }

    /** The default instance once nothing is missing that too few others hold. */
    private SealedFilesState stateOf(String night, PeerSeals peers) {
        if (counts.names().isRemoved(night)) {
            filesByNight.remove(night);
            return SealedFilesState.getDefaultInstance();
        }
        try {
            List<SealCount.Listed> own = counts.ownOf(night);
            filesByNight.put(
                    night, (int) own.stream().filter(SealCount.Listed::isWhole).count());
            return counts.scarceIn(night, own, peers)
                    .map(scarce -> describe(night, scarce))
                    .orElse(restoring(ASKING));
        } catch (IOException failure) {
            return restoring("it cannot list its sealed files of night " + night + ": " + failure.getMessage());
        }
    }

    private SealedFilesState describe(String night, List<SealCount.Holders> scarce) {
        if (scarce.isEmpty()) {
            return SealedFilesState.getDefaultInstance();
        }
        String words =
                "it lacks the sealed file %s of night %s%s, and only %s of its peers hold it, where %s must before another"
                        + " site may go down; run `quorate dataset refill %s`, or have the bank deliver it again";
        return SealedFilesState.newBuilder()
                .setNeedsInput(words.formatted(
                        scarce.get(0).seal().path(),
                        night,
                        scarce.size() > 1 ? " (and " + (scarce.size() - 1) + " more)" : "",
                        scarce.get(0).whole().size(),
                        counts.federation().get().federation().correctMajority(),
                        counts.self().name()))
                .build();
    }

    /** A count that began before the latest replacement says nothing of the present store. */
    private synchronized void publish(SealedFilesState state, int replacement) {
        if (replacement == replacements.get() && !state.equals(reported)) {
            reported = state;
            report.accept(state);
        }
    }

    private boolean hasBanks() {
        return counts.federation().get().mayHaveBanks();
    }

    private static SealedFilesState restoring(String words) {
        return SealedFilesState.newBuilder().setRestoring(words).build();
    }
}
