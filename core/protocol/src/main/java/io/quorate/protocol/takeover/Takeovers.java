package io.quorate.protocol.takeover;

import io.quorate.protocol.core.Context;
import io.quorate.protocol.job.FailureDetector;
import io.quorate.protocol.job.FailureDetector.Haste;
import io.quorate.protocol.job.JobClock;
import io.quorate.protocol.job.LagAllowance;
import io.quorate.protocol.job.VotingContext;
import io.quorate.protocol.model.Priority;
import io.quorate.protocol.takeover.Suspicion.Sign;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/**
 * Decides when this site begins the stripes of one job for which it stands by. Each standby decides alone, and the worst
 * that a wrong decision does is add work.
 *
 * <pre>
 * ABSENCE   a site is silent, has stepped aside or cannot compute; or it goes quiet at the end of a large job
 * DISPUTE   a site is in the disputes of several stripes; or the sites ahead cannot settle a reduce among themselves
 * LAG       a site is behind and finishes no tasks; or a late digest counts as missing; or this stripe is overdue, an allowance after every stripe was run
 * DEADLINE  a later start could miss the job's deadline
 * </pre>
 *
 * A site runs its own stripes first. Its cores are busy until then anyway, and if a takeover slowed those stripes, it
 * would start further takeovers and put off the moment at which a liar is overdue.
 *
 * <p>The signs are about sites, not stripes, so a faulty site is replaced in all its stripes in one step, and those that
 * fall to one standby share a scan. A liar can avoid every sign but an overdue stripe, which needs only the word of
 * one correct site. That one bounds what a liar costs, and makes every job complete: see {@link Watchdog}.
 */
public final class Takeovers {
    /** On less input a false alarm would run the whole job, and a busy host delays a site by more than the job takes. */
    private static final long LEAST_BYTES_FOR_HASTE = 2_000_000_000;

    private final Context context;
    private final FailureDetector detector;
    private final JobClock clock;
    private final List<Standby> stripes;
    private final Watchdog watchdog;
    private final LateDigests lateDigests;
    private final boolean isLarge;
    private final Map<String, Long> overdueMillis = new HashMap<>();

    /** The longest that any heartbeat was overdue during this job, and then came. */
    private long longestDelayMillis;

    /** @param jobsAt the number of other running jobs that may occupy a site */
    public Takeovers(
            VotingContext site,
            JobClock clock,
            List<Standby> stripes,
            Priority priority,
            ToIntFunction<String> jobsAt) {
        context = site.context();
        detector = site.detector();
        this.clock = clock;
        this.stripes = stripes;
        isLarge = site.host().inputBytes(stripes.get(0).job().id()) >= LEAST_BYTES_FOR_HASTE;
        // A site that shares the job has the other stripes' records from its own scan, so it risks little by waiting
        // less.
        boolean isCheap = isLarge && stripes.stream().anyMatch(Standby::isActive);
        LagAllowance allowance = isCheap ? LagAllowance.shortened(context.timing()) : LagAllowance.of(context.timing());
        watchdog = new Watchdog(
                clock, allowance, stripes, jobsAt, context.federation().witnesses());
        boolean isHigh = priority == Priority.HIGH;
        long leastMillis =
                isCheap && isHigh ? LagAllowance.leastMillisInHaste(context.timing()) : allowance.leastMillis();
        lateDigests = new LateDigests(context.self(), clock, stripes, watchdog, jobsAt, isHigh, leastMillis);
    }

    public Haste heartbeatHaste() {
        if (!needQuickHeartbeats()) {
            return Haste.NONE;
        }
        return stripes.stream().anyMatch(Standby::hasBeenRun) ? Haste.AWAITED : Haste.QUICK;
    }

    /** Whether the wait for two usual heartbeats would be a noticeable part of the job, and of a takeover. */
    private boolean needQuickHeartbeats() {
        return isLarge
                && stripes.size() > 1
                && clock.negligibleMillis() < 2 * context.timing().heartbeatMillis();
    }

    public boolean mayOccupy(String site) {
        return watchdog.mayOccupy(site);
    }

    public void advance() {
        watchdog.advance();
        lateDigests.advance();
        List<Standby> waiting = stripes.stream().filter(Standby::isStandingBy).toList();
        if (waiting.isEmpty()) {
            return;
        }
        context.peers().forEach(this::watchHeartbeats);
        boolean hasOwnWork = stripes.stream().anyMatch(Standby::hasOwnWork);
        waiting.forEach(stripe -> stripe.breakTies(stripe.orderWithout(isFaulty(stripe)), hasOwnWork));
        // A site that hears nobody is cut off itself, and would otherwise run every stripe for nothing.
        if (hasOwnWork || context.peers().stream().allMatch(detector::isQuiet)) {
            return;
        }
        Map<Standby, Suspicion> suspected = new LinkedHashMap<>();
        waiting.forEach(stripe -> suspicion(stripe).ifPresent(suspicion -> suspected.put(stripe, suspicion)));
        suspected.forEach((stripe, suspicion) -> stripe.takeOver(suspicion, !detector.seemsCutOff()));
    }

    private void watchHeartbeats(String peer) {
        long earlierMillis = overdueMillis.getOrDefault(peer, 0L);
        overdueMillis.put(peer, detector.overdueMillis(peer));
        // An outage says nothing about how late a working site can be.
        if (detector.overdueMillis(peer) < earlierMillis
                && earlierMillis < context.timing().silenceMillis()) {
            longestDelayMillis = Math.max(longestDelayMillis, earlierMillis);
        }
    }

    private Optional<Suspicion> suspicion(Standby stripe) {
        Predicate<String> isAbsent = stripe.replicas()::isAbsent;
        Predicate<String> isFaulty = isFaulty(stripe);
        List<String> order = stripe.orderWithout(isFaulty);
        boolean isNext = stripe.standbysAhead(order).isEmpty();
        boolean isDeadlocked = isNext
                ? twins(stripe).anyMatch(Takeovers::isDeadlocked)
                : stripe.replicas().doAllInsist(stripe.ahead(order));
        return replace(stripe, Sign.ABSENCE, isAbsent.or(this::hasGoneQuiet))
                .or(() -> replace(stripe, Sign.DISPUTE, isFaulty))
                .or(() -> when(isDeadlocked, Sign.DISPUTE))
                .or(() -> replace(stripe, Sign.LAG, isAbsent.or(watchdog::isIdle)))
                .or(() -> overdue(stripe))
                .or(() -> when(isNext && isLastMoment(), Sign.DEADLINE));
    }

    /** A suspicion if fewer than f+1 sites ahead are left without the lost ones. */
    private Optional<Suspicion> replace(Standby stripe, Sign sign, Predicate<String> isLost) {
        List<String> ahead = stripe.ahead(stripe.orderWithout(isLost));
        List<String> lost = ahead.stream().filter(isLost).toList();
        return ahead.size() - lost.size() < context.federation().witnesses()
                ? Optional.of(new Suspicion(sign, lost))
                : Optional.empty();
    }

    private static Optional<Suspicion> when(boolean holds, Sign sign) {
        return holds ? Optional.of(new Suspicion(sign, List.of())) : Optional.empty();
    }

    /**
     * It counts only once another site has run its share. Until then no vote is missing, and the job's load has not
     * shown in the delays. If more than f peers are quiet, the fault is more likely here.
     */
    private boolean hasGoneQuiet(String site) {
        long harmlessMillis = needQuickHeartbeats() ? 0 : clock.negligibleMillis();
        return isLarge
                && detector.isQuiet(site)
                && detector.overdueMillis(site) > Math.max(2 * longestDelayMillis, harmlessMillis)
                && stripes.stream().anyMatch(Standby::hasBeenRun)
                && context.peers().stream().filter(detector::isQuiet).count()
                        <= context.federation().faults();
    }

    private Predicate<String> isFaulty(Standby stripe) {
        List<String> party = partyToEveryDispute();
        return site -> party.contains(site) || stripe.replicas().isAbsent(site);
    }

    /** A standby cannot compare sealed votes. But if stripes ab and ac are both disputed, the fault is probably a's. */
    private List<String> partyToEveryDispute() {
        List<String> parties = new ArrayList<>(context.federation().sites());
        stripes.stream()
                .filter(Standby::isContested)
                .forEach(each -> parties.retainAll(each.job().active()));
        return parties.size() == 1 ? parties : List.of();
    }

    private static boolean isDeadlocked(Standby stripe) {
        return stripe.isARoundDisputed()
                || stripe.replicas().doAllInsist(stripe.job().active());
    }

    /** The open stripes with the same active sites as this one, itself included. */
    private Stream<Standby> twins(Standby stripe) {
        return stripes.stream()
                .filter(each -> !each.progress().hasEnded())
                .filter(each -> each.job().active().equals(stripe.job().active()));
    }

    private Optional<Suspicion> overdue(Standby stripe) {
        return lateDigests.isMissing(stripe) || watchdog.isOverdue(stripe, lateDigests.orderOf(stripe))
                ? Optional.of(new Suspicion(Sign.LAG, stripe.sitesThatHoldItUp()))
                : Optional.empty();
    }

    private boolean isLastMoment() {
        return stripes.stream().anyMatch(each -> each.forecast().isLastMomentForStandby());
    }
}
