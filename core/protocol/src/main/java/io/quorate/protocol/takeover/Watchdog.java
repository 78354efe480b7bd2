package io.quorate.protocol.takeover;

import io.quorate.protocol.job.BoundStripe;
import io.quorate.protocol.job.JobClock;
import io.quorate.protocol.job.LagAllowance;
import io.quorate.protocol.model.StageGraph;
import io.quorate.protocol.wire.JobProgress;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/**
 * Finds the sites that lag in one job, although they are heard.
 *
 * <p>An active site says when it has run all its stripes to their end. It needs no peer's vote for that, and the time that it
 * spent on redoing disputed tasks is taken off, so a liar cannot make that run look longer. The job's <em>run time</em>
 * is the time by which every stripe has such a site, so a site with a heavy share is compared with its like. A stripe is
 * overdue one allowance later. With a run time of 100 s a standby begins at 140 s, and the job ends by 240 s. While
 * votes keep coming and nothing is disputed, the standby waits longer, until 158 s at most.
 *
 * <p>A site that is active in other jobs, which have neither stalled nor a lower priority, is timed by a slower clock: with two jobs, at half speed.
 * That clock speeds up as they end, though a slower site reaches each job later than the one before. So a stripe must be overdue by the plain clock too.
 * A job slows no other once the site has had one and a half run times for it, by both. Jobs that wait for the same site
 * so spend the fixed parts of their allowances together, and not one after another.
 */
final class Watchdog {
    private static final class Watch {
        boolean hasHadItsTime;
        long attempts;
        long attemptAtMillis;
        long idleSinceMillis;
    }

    private final JobClock clock;
    private final LagAllowance allowance;
    private final List<Standby> stripes;
    private final ToIntFunction<String> jobsAt;
    private final SortedMap<String, Watch> watches = new TreeMap<>();
    private final RunTimer slowed;
    private final RunTimer plain;
    private final int witnesses;

    private long advancedAtMillis;
    private long longestGapMillis;

    Watchdog(
            JobClock clock,
            LagAllowance allowance,
            List<Standby> stripes,
            ToIntFunction<String> jobsAt,
            int witnesses) {
        this.witnesses = witnesses;
        this.clock = clock;
        this.allowance = allowance;
        this.stripes = stripes;
        this.jobsAt = jobsAt;
        slowed = new RunTimer(stripes);
        plain = new RunTimer(stripes);
        stripes.get(0).job().order().forEach(site -> watches.put(site, new Watch()));
    }

    void advance() {
        long stepMillis = clock.millis() - advancedAtMillis;
        if (stepMillis > 0) {
            advancedAtMillis = clock.millis();
            watches.forEach((site, watch) -> {
                int load = 1 + jobsAt.applyAsInt(site);
                slowed.advance(site, (double) stepMillis / load);
                plain.advance(site, (double) stepMillis);
                watchTasks(site, watch, load);
            });
            long slowedMillis = LagAllowance.slowestRunBeside(slowed.jobMillis());
            long plainMillis = LagAllowance.slowestRunBeside(plain.jobMillis());
            // A standby shares its cores among the jobs too, and the next standby waits by these clocks.
            boolean isHelped =
                    stripes.stream().anyMatch(each -> !each.progress().hasEnded() && each.isHelpUnderWay());
            watches.forEach((site, watch) -> watch.hasHadItsTime =
                    !isHelped && slowed.hasPassed(site, slowedMillis) && plain.hasPassed(site, plainMillis));
        }
    }

    /** Whether the site is active in this job, and may still need its cores for it. */
    boolean mayOccupy(String site) {
        return stripes.stream().anyMatch(stripe -> stripe.job().active().contains(site))
                && !watches.get(site).hasHadItsTime;
    }

    /** A site is excused while it keeps up in any stripe, since its other stripes may be waiting for that one. */
    private void watchTasks(String site, Watch watch, int load) {
        long attempts = 0;
        boolean isBehind = false;
        boolean keepsUp = false;
        boolean isInATask = false;
        for (Standby stripe : stripes) {
            StripeProgress progress = stripe.progress();
            JobProgress claim = stripe.replicas().claimOf(site);
            attempts += (long) claim.getAttempts() + claim.getReusedMaps();
            if (stripe.job().active().contains(site)
                    && !progress.hasEnded()
                    && progress.votesOf(site) < stripe.job().layout().tasks()) {
                int done = tasksDone(stripe, site);
                boolean isLast = stripe.job().active().stream().anyMatch(other -> tasksDone(stripe, other) > done);
                StageGraph layout = stripe.job().layout();
                isBehind |= isLast;
                keepsUp |= !isLast;
                isInATask |= !isLast && done > layout.first(layout.roundOf(done));
            }
        }
        boolean hasFinishedATask = attempts != watch.attempts;
        if (isInATask || (hasFinishedATask && (isBehind || keepsUp || watch.attempts > 0))) {
            longestGapMillis = Math.max(longestGapMillis, clock.millis() - watch.attemptAtMillis);
        }
        if (hasFinishedATask) {
            watch.attempts = attempts;
            watch.attemptAtMillis = clock.millis();
        }
        if (hasFinishedATask || keepsUp || !isBehind || load > 1) {
            watch.idleSinceMillis = clock.millis();
        }
    }

    /** Votes come only for whole ranges, so among the maps a site's word counts too. A liar could as well send false votes. */
    private static int tasksDone(Standby stripe, String site) {
        JobProgress claim = stripe.replicas().claimOf(site);
        int claimed = Math.min(
                claim.getAttempts() + claim.getReusedMaps(),
                stripe.job().layout().maps() - 1);
        return Math.max(stripe.progress().votesOf(site), claimed);
    }

    /** Whether the site is behind in all its stripes, and has finished no task for far longer than any task seems to take. */
    boolean isIdle(String site) {
        return clock.millis() - watches.get(site).idleSinceMillis > Math.max(patienceMillis(), 2 * longestGapMillis);
    }

    private long patienceMillis() {
        return Math.max(clock.allowanceMillisAt(0), clock.negligibleMillis());
    }

    boolean isRunAttested() {
        return plain.attestedMillis(witnesses) < RunTimer.NEVER;
    }

    /** @param limit from the run time that f+1 sites attest, to the time that these sites are given */
    boolean haveOutlastedAttestedRun(List<String> sites, LongUnaryOperator limit) {
        return Stream.of(slowed, plain).allMatch(timer -> {
            long limitMillis = limit.applyAsLong(timer.attestedMillis(witnesses));
            return sites.stream().allMatch(site -> timer.hasPassed(site, limitMillis));
        });
    }

    /**
     * The k-th standby believes the k-th shortest run that is claimed, so that one liar cannot call in every standby.
     * It has f+k sites before it, so k correct ones will claim a run.
     *
     * @param order one that no liar can make the standbys see differently for long
     */
    boolean isOverdue(Standby stripe, List<String> order) {
        BoundStripe job = stripe.job();
        ReplicaStatuses replicas = stripe.replicas();
        List<String> ahead = stripe.ahead(order);
        List<String> before = job.order().stream()
                .filter(site -> job.active().contains(site)
                        || (replicas.absence(site).isEmpty()
                                && (ahead.contains(site)
                                        || replicas.claimOf(site).getRunning())))
                .toList();
        return isOverdueBy(slowed, stripe, before) && isOverdueBy(plain, stripe, before);
    }

    private boolean isOverdueBy(RunTimer timer, Standby stripe, List<String> before) {
        int rank = before.size() - stripe.job().replicas() + 1;
        long longest = timer.jobMillis(stripe, before, rank);
        long allowanceMillis = allowance.millisAfter(longest);
        long dueMillis = rank * (longest + allowanceMillis)
                + (doVotesKeepComing() ? allowance.longestMillisAfter(longest) - allowanceMillis : 0);
        return before.stream().allMatch(site -> timer.hasPassed(site, dueMillis));
    }

    /** Then no digest differs or is missing, and a site is only slow. Redone tasks have used up the time for that. */
    private boolean doVotesKeepComing() {
        long pauseMillis = Math.max(allowance.leastMillis(), clock.negligibleMillis());
        return stripes.stream().noneMatch(Standby::isContested)
                && stripes.stream()
                        .anyMatch(each -> clock.millis() - each.progress().votedAtMillis() < pauseMillis);
    }
}
