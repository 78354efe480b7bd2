package io.quorate.client;

import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import com.google.common.io.Closer;
import io.grpc.Deadline;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Fetches one file from whichever site serves the right bytes. When the sites at work all fail, stall
 * or trickle, the next one is started beside them: a slow link is never mistaken for a fault and cut off.
 * A long download also tries the other sites briefly, and keeps one that is far faster, so a liar cannot set its pace.
 */
final class Download implements AutoCloseable {
    private static final long LOOK_MILLIS = 50;
    private static final Duration RETRY = Duration.ofSeconds(1);

    /** Ten minutes. A turn comes only when another download ends, but a liar may claim to be busy for ever. */
    private static final int PATIENCES_FOR_A_TURN = 40;

    /**
     * When a site breaks off or falls silent, those that failed long ago may be back, so second tries begin again. That is allowed only so
     * often, since a liar can break off for ever.
     */
    private static final int BREAKS_FOR_A_SITE = 3;

    /** How long a transfer runs before its speed is judged: 25 round trips of 80 ms. */
    private static final Duration TRIAL = Duration.ofSeconds(2);

    /** The speed of a smaller file shows only the round trip. */
    private static final long MEASURABLE_BYTES = 1 << 20;

    private final Sites sites;
    private final SiteSpeeds speeds;
    private final DownloadAttempt.Wanted wanted;
    private final Path target;
    private final PlacedFiles placed;
    private final Consumer<String> passedOver;
    private final SortedMap<String, DownloadAttempt> running = new TreeMap<>();
    /** Running, but only to see how fast they are. That uses up no try, and a failure is not held against them. */
    private final Set<String> onTrial = new TreeSet<>();

    private final SortedMap<String, SiteFailure> complaints = new TreeMap<>();
    private final Multiset<String> breaks = TreeMultiset.create();
    private final Set<String> wrong = new TreeSet<>();
    private final Map<String, Deadline> retries = new HashMap<>();
    private final Semaphore ended = new Semaphore(0);
    private final Deadline lastTurn;
    private Deadline lastStart;
    private volatile SortedMap<String, SiteFailure> waitsFor = new TreeMap<>();

    /**
     * @param passedOver hears of each site that was asked and did not deliver
     * @param lastTurn until when a site that says it is busy is asked again
     */
    Download(
            Sites sites,
            SiteSpeeds speeds,
            DownloadAttempt.Wanted wanted,
            Path target,
            PlacedFiles placed,
            Consumer<String> passedOver,
            Deadline lastTurn) {
        this.sites = sites;
        this.speeds = speeds;
        this.wanted = wanted;
        this.target = target;
        this.placed = placed;
        this.passedOver = passedOver;
        lastStart = Patience.after(sites.patience().answer());
        this.lastTurn = lastTurn;
    }

    static Deadline lastTurn(Sites sites) {
        return Patience.after(sites.patience().answer().multipliedBy(PATIENCES_FOR_A_TURN));
    }

    /** Puts the verified file at the target. So many sites race at a time: one that fails or stalls is replaced by the next. */
    void run(List<String> order, int atOnce, String subject) throws IOException {
        run(order, atOnce, subject, Optional.empty());
    }

    /** The same, but at the caller's deadline it gives up on those that are still sending. */
    void run(List<String> order, int atOnce, String subject, Optional<Deadline> deadline) throws IOException {
        try (WaitReporter unused = WaitReporter.start(sites, subject, () -> waitsFor)) {
            fetch(order, atOnce, subject, deadline);
        }
    }

    private void fetch(List<String> order, int atOnce, String subject, Optional<Deadline> deadline) throws IOException {
        Duration slack = sites.patience().grace().multipliedBy(3);
        for (String site : order.subList(0, atOnce)) {
            start(site);
        }
        Duration answer = sites.patience().answer();
        Deadline nextSignOfLife = Patience.after(answer);
        while (!collect()) {
            SiteConnection.requireStillWanted();
            if (nextSignOfLife.isExpired()) {
                running.keySet().forEach(site -> sites.get(site).showLife(answer));
                nextSignOfLife = Patience.after(answer);
            }
            if (deadline.filter(Deadline::isExpired).isPresent()) {
                running.keySet()
                        .forEach(site -> complaints.putIfAbsent(
                                site, SiteFailure.other("had not sent all of it at the timeout")));
                throw failure(subject, order.size());
            }
            judgeTrials();
            // Every site gets one try however long the others took. Second tries end with our patience.
            Optional<String> next = order.stream()
                    .filter(site -> !retries.containsKey(site) && isFree(site))
                    .findFirst()
                    .or(() -> order.stream()
                            .filter(site -> !lastStart.isExpired() && mayRetry(site))
                            .findFirst());
            long brisk = running.values().stream()
                    .filter(each -> each.isBrisk(slack))
                    .count();
            if (brisk == 0 && next.isEmpty()) {
                SortedMap<String, SiteFailure> reasons = new TreeMap<>(complaints);
                running.keySet()
                        .forEach(site -> reasons.putIfAbsent(site, SiteFailure.other("sends little or nothing")));
                waitsFor = reasons;
            }
            if (next.isPresent() && brisk < atOnce) {
                start(next.get());
            } else if (running.isEmpty() && (lastStart.isExpired() || wrong.size() == order.size())) {
                throw failure(subject, order.size());
            } else {
                maybeStartTrial(order);
                pause();
            }
        }
        running.keySet().stream().filter(site -> !onTrial.contains(site)).forEach(passedOver);
    }

    private void maybeStartTrial(List<String> order) throws IOException {
        if (running.isEmpty() || !running.values().stream().allMatch(each -> each.hasRunFor(TRIAL))) {
            return;
        }
        for (String site : order) {
            if (isFree(site) && speeds.claimTrial(site, bestBytesPerSecond().orElseThrow())) {
                onTrial.add(site);
                open(site);
                return;
            }
        }
    }

    private void judgeTrials() throws IOException {
        OptionalDouble best = bestBytesPerSecond();
        for (String site : List.copyOf(onTrial)) {
            DownloadAttempt trial = running.get(site);
            if (best.isPresent() && !trial.hasRunFor(TRIAL)) {
                continue;
            }
            onTrial.remove(site);
            speeds.record(site, trial.bytesPerSecond());
            if (best.isEmpty() || SiteSpeeds.isFarFaster(trial.bytesPerSecond(), best.getAsDouble())) {
                retries.put(site, Patience.after(RETRY));
            } else {
                running.remove(site).close();
            }
        }
    }

    /** Of the transfers that are not on trial. Each is an average since its start, so a burst deceives nobody. */
    private OptionalDouble bestBytesPerSecond() {
        return running.entrySet().stream()
                .filter(each -> !onTrial.contains(each.getKey()))
                .mapToDouble(each -> each.getValue().bytesPerSecond())
                .max();
    }

    @Override
    public void close() throws IOException {
        try (Closer all = Closer.create()) {
            running.values().forEach(all::register);
        }
    }

    private boolean isFree(String site) {
        return !running.containsKey(site) && !wrong.contains(site);
    }

    private boolean mayRetry(String site) {
        return isFree(site) && retries.get(site).isExpired();
    }

    private void start(String site) throws IOException {
        retries.put(site, Patience.after(RETRY));
        open(site);
    }

    private void open(String site) throws IOException {
        Path temporary = PlacedFiles.temporaryFor(target);
        // After a long outage, gRPC would wait minutes before it dials again.
        sites.get(site).channel().resetConnectBackoff();
        DownloadAttempt transfer = new DownloadAttempt(temporary, speeds);
        running.put(site, transfer);
        transfer.start(sites.get(site), wanted, sites.threads(), ended::release);
    }

    /** Deals with the transfers that have ended. True if one of them delivered. */
    private boolean collect() throws IOException {
        for (String site : List.copyOf(running.keySet())) {
            DownloadAttempt transfer = running.get(site);
            Optional<DownloadAttempt.End> end = transfer.end();
            if (end.isEmpty() && !transfer.isHopeless(sites.patience().answer())) {
                continue;
            }
            try (DownloadAttempt over = running.remove(site)) {
                DownloadAttempt.End how = end.orElse(new DownloadAttempt.Broken(SiteFailure.other("stalled")));
                if (how instanceof DownloadAttempt.Wrong lie) {
                    wrong.add(site);
                    complaints.put(site, SiteFailure.other(lie.words()));
                    // It may have taken long, and it is never asked again.
                    lastStart = Patience.after(sites.patience().answer());
                } else if (how instanceof DownloadAttempt.Broken broken) {
                    complaints.put(site, broken.failure());
                    if (over.hasReceivedData() && breaks.add(site, 1) < BREAKS_FOR_A_SITE) {
                        lastStart = Patience.after(sites.patience().answer());
                    }
                } else if (how instanceof DownloadAttempt.TurnedAway busy) {
                    complaints.put(site, SiteFailure.other(busy.words()));
                    lastStart = Patience.after(sites.patience().answer()).minimum(lastTurn);
                } else {
                    placed.place(over.file(), target);
                    if (Files.size(target) >= MEASURABLE_BYTES) {
                        speeds.record(site, over.bytesPerSecond());
                    }
                    return true;
                }
            }
            speeds.record(site, 0);
            if (!onTrial.remove(site)) {
                passedOver.accept(site);
            }
        }
        return false;
    }

    private void pause() {
        try {
            ended.tryAcquire(LOOK_MILLIS, TimeUnit.MILLISECONDS);
        } catch (InterruptedException e) {
            throw QuorateException.interrupted();
        }
    }

    private QuorateException failure(String subject, int asked) {
        boolean beyondFaults =
                wrong.size() >= Math.min(asked, sites.federation().witnesses());
        return new QuorateException(
                beyondFaults ? QuorateException.Kind.UNVERIFIED : QuorateException.Kind.NO_ANSWER,
                "no site delivered " + subject + " (" + Claims.attributed(SiteFailure.inWords(complaints))
                        + "). Bring its holders back, or let them restore it, then repeat this");
    }
}
