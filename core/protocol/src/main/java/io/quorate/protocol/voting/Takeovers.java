package io.quorate.protocol.voting;

import io.quorate.protocol.core.Context;
import io.quorate.protocol.core.Timing;
import io.quorate.protocol.voting.Suspicion.Sign;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/**
 * Decides when this site begins the stripes of one job for which it stands by. Each standby decides alone, and the worst
 * that a wrong decision does is add work. A first sign of trouble starts a {@link HeadStart}; a firm one, a takeover.
 *
 * <pre>
 * Sign      First sign: a head start                        Firm sign: a takeover
 * --------  ----------------------------------------------  ------------------------------------------------------
 * ABSENCE   a site has been quiet for twice the longest     a site is silent, has stepped aside or cannot compute
 *           gap between any peer's messages
 * DISPUTE   a site has been redoing a disputed task for     all sites ahead have redone the same reduce in vain,
 *           two heartbeats                                  or a site is in lasting disputes in several stripes
 * LAG       a site is behind, and has finished no task for  every stripe was run an allowance ago, and this one is
 *           twice the longest gap between any site's tasks  not certified; the k-th standby waits k times as long
 * DEADLINE                                                  a later start could miss the job's deadline
 * </pre>
 *
 * A site runs its own stripes first. Its cores are busy until then anyway, and if a takeover slowed those stripes, it
 * would start further takeovers and put off the moment at which a liar is overdue.
 *
 * <p>The signs are about sites, not stripes, so a faulty site is replaced in all its stripes in one step, and those that
 * fall to one standby share a scan. A liar can avoid every sign but the firm one of LAG, which needs only the word of
 * one correct site. That one bounds what a liar costs, and makes every job complete: see {@link Watchdog}.
 */
final class Takeovers {
    /** On less input a false alarm would run the whole job, so a first sign must last as long as a silence. */
    private static final long LEAST_BYTES_FOR_HASTE = 2_000_000_000;

    private final Context context;
    private final Presence presence;
    private final JobClock clock;
    private final List<Standby> stripes;
    private final Watchdog watchdog;
    private final boolean isLarge;

    /** @param jobsAt the number of other running jobs in which a site is active */
    Takeovers(Surroundings site, JobClock clock, List<Standby> stripes, ToIntFunction<String> jobsAt) {
        context = site.context();
        presence = site.presence();
        this.clock = clock;
        this.stripes = stripes;
        watchdog = new Watchdog(clock, stripes, jobsAt);
        isLarge = site.host().inputBytes(stripes.get(0).job().id()) >= LEAST_BYTES_FOR_HASTE;
    }

    /** Only one stripe gets a head start, since a few maps at a time cannot share a scan. The others follow at its end. */
    void advance() {
        List<Standby> waiting = stripes.stream().filter(Standby::isStandingBy).toList();
        if (waiting.isEmpty()) {
            return;
        }
        watchdog.advance();
        boolean hasOwnWork = stripes.stream().anyMatch(Standby::hasOwnWork);
        waiting.forEach(stripe -> stripe.breakTies(stripe.orderWithout(isFaulty(stripe)), hasOwnWork));
        // A site that hears nobody is cut off itself, and would otherwise run every stripe for nothing.
        if (hasOwnWork || context.peers().stream().allMatch(peer -> presence.isQuiet(peer, 0))) {
            return;
        }
        Map<Standby, Suspicion> suspected = new LinkedHashMap<>();
        waiting.forEach(stripe ->
                suspicion(stripe).ifPresentOrElse(suspicion -> suspected.put(stripe, suspicion), stripe::keepWaiting));
        List<Standby> doubtful = suspected.keySet().stream()
                .filter(stripe -> !suspected.get(stripe).isFirm())
                .toList();
        if (!doubtful.isEmpty() && !doubtful.get(0).startEarly(doubtful.size())) {
            doubtful.forEach(suspected::remove);
        }
        suspected.forEach((stripe, suspicion) -> stripe.takeOver(suspicion, !presence.seemsCutOff()));
    }

    private Optional<Suspicion> suspicion(Standby stripe) {
        Predicate<String> isAbsent = stripe.lineup()::isAbsent;
        Predicate<String> isFaulty = isFaulty(stripe);
        List<String> order = stripe.orderWithout(isFaulty);
        boolean isNext = stripe.standbysAhead(order).isEmpty();
        boolean isDeadlocked = isNext
                ? twins(stripe).anyMatch(Takeovers::isDeadlocked)
                : stripe.lineup().doAllInsist(stripe.ahead(order));
        return replace(stripe, Sign.ABSENCE, true, isAbsent)
                .or(() -> replace(stripe, Sign.DISPUTE, true, isFaulty).filter(any -> doesADisputeLast()))
                .or(() -> when(isDeadlocked, Sign.DISPUTE, true))
                .or(() -> overdue(stripe))
                .or(() -> when(isNext && isLastMoment(), Sign.DEADLINE, true))
                .or(() -> replace(stripe, Sign.ABSENCE, false, isAbsent.or(this::isQuiet)))
                .or(() -> when(isNext && twins(stripe).anyMatch(this::isRedoingTooLong), Sign.DISPUTE, false))
                .or(() -> replace(stripe, Sign.LAG, false, isAbsent.or(watchdog::isIdle)));
    }

    /** A suspicion if fewer than f+1 sites ahead are left without the lost ones. */
    private Optional<Suspicion> replace(Standby stripe, Sign sign, boolean isFirm, Predicate<String> isLost) {
        List<String> ahead = stripe.ahead(stripe.orderWithout(isLost));
        List<String> lost = ahead.stream().filter(isLost).toList();
        return ahead.size() - lost.size() < context.federation().witnesses()
                ? Optional.of(new Suspicion(sign, isFirm, lost))
                : Optional.empty();
    }

    private static Optional<Suspicion> when(boolean holds, Sign sign, boolean isFirm) {
        return holds ? Optional.of(new Suspicion(sign, isFirm, List.of())) : Optional.empty();
    }

    /** The job's load must first have shown in the gaps. If more than f peers are quiet, the fault is more likely here. */
    private boolean isQuiet(String site) {
        Predicate<String> isQuiet = peer -> presence.isQuiet(peer, clock.negligibleMillis());
        return isLarge
                && clock.millis() >= context.timing().silenceMillis()
                && isQuiet.test(site)
                && context.peers().stream().filter(isQuiet).count()
                        <= context.federation().faults();
    }

    private Predicate<String> isFaulty(Standby stripe) {
        List<String> party = partyToEveryDispute();
        return site -> party.contains(site) || stripe.lineup().isAbsent(site);
    }

    /** A standby cannot compare sealed votes. But if stripes ab and ac are both disputed, the fault is probably a's. */
    private List<String> partyToEveryDispute() {
        List<String> parties = new ArrayList<>(context.federation().sites());
        stripes.stream()
                .filter(Standby::isContested)
                .forEach(each -> parties.retainAll(each.job().active()));
        return parties.size() == 1 ? parties : List.of();
    }

    private boolean doesADisputeLast() {
        return open().anyMatch(each -> each.hasManyTies() || isRedoingTooLong(each) || isDeadlocked(each));
    }

    private static boolean isDeadlocked(Standby stripe) {
        return stripe.lineup().doAllInsist(stripe.job().active());
    }

    private boolean isRedoingTooLong(Standby stripe) {
        Timing timing = context.timing();
        long graceMillis = isLarge ? 2 * timing.heartbeatMillis() : timing.silenceMillis();
        return stripe.lineup().millisOfRedoing(clock.millis()) > graceMillis;
    }

    /** The open stripes with the same active sites as this one, itself included. */
    private Stream<Standby> twins(Standby stripe) {
        return open().filter(each -> each.job().active().equals(stripe.job().active()));
    }

    private Stream<Standby> open() {
        return stripes.stream().filter(each -> !each.progress().hasEnded());
    }

    private Optional<Suspicion> overdue(Standby stripe) {
        return watchdog.isOverdue(stripe)
                ? Optional.of(new Suspicion(Sign.LAG, true, stripe.sitesThatHoldItUp()))
                : Optional.empty();
    }

    private boolean isLastMoment() {
        return stripes.stream().anyMatch(each -> each.forecast().isLastMomentForStandby());
    }
}
