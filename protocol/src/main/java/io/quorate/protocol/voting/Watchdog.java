package io.quorate.protocol.voting;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import io.quorate.protocol.wire.JobProgress;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ToIntFunction;

/**
 * Finds the sites that lag in one job, although they are heard.
 *
 * <p>An active site says when it has run all its stripes to their end. It needs no peer's vote for that, and the time that it
 * spent on redoing disputed tasks is taken off, so a liar cannot make that run look longer. The job's <em>run time</em>
 * is the time by which every stripe has such a site, so a site with a heavy share is compared with its like. A stripe is
 * overdue one allowance later. With a run time of 100 s a standby begins at 140 s, and the job ends by 240 s.
 *
 * <p>A site that has other work is timed by a slower clock: with two jobs, at half speed.
 */
final class Watchdog {
    /** A takeover is meant to get half of a site's cores, but its tasks may be much longer than the site's own. */
    private static final int SLOWDOWN_BY_A_TAKEOVER = 4;

    private static final class Watch {
        double workedMillis;
        double redoingMillis;
        long attempts;
        long attemptAtMillis;
        long idleSinceMillis;
    }

    private final JobClock clock;
    private final List<Standby> stripes;
    private final ToIntFunction<String> jobsAt;
    private final SortedMap<String, Watch> watches = new TreeMap<>();
    /** By stripe and site. */
    private final Table<Integer, String, Long> runMillis = HashBasedTable.create();

    private long advancedAtMillis;
    private long longestGapMillis;

    Watchdog(JobClock clock, List<Standby> stripes, ToIntFunction<String> jobsAt) {
        this.clock = clock;
        this.stripes = stripes;
        this.jobsAt = jobsAt;
        stripes.get(0).job().order().forEach(site -> watches.put(site, new Watch()));
    }

    void advance() {
        long stepMillis = clock.millis() - advancedAtMillis;
        if (stepMillis > 0) {
            advancedAtMillis = clock.millis();
            watches.forEach((site, watch) -> {
                int load = loadOf(site);
                watchRuns(site, watch, (double) stepMillis / load);
                watchTasks(site, watch, load);
            });
        }
    }

    /** A takeover counts only if an active site has given cause for it, or a liar could slow its own clock. */
    private int loadOf(String site) {
        boolean hasOwnWork = false;
        boolean takesOver = false;
        for (Standby stripe : stripes) {
            Lineup lineup = stripe.lineup();
            if (stripe.job().active().contains(site)) {
                hasOwnWork |= !lineup.claimOf(site).getHasRun();
            } else if (lineup.claimOf(site).getRunning() && !stripe.progress().hasEnded()) {
                takesOver |= lineup.isAnActiveSiteAbsent() || lineup.hasRedone();
            }
        }
        return (1 + jobsAt.applyAsInt(site)) * (hasOwnWork && takesOver ? SLOWDOWN_BY_A_TAKEOVER : 1);
    }

    private void watchRuns(String site, Watch watch, double workedMillis) {
        watch.workedMillis += workedMillis;
        boolean isRedoing = false;
        for (Standby stripe : stripes) {
            JobProgress claim = stripe.lineup().claimOf(site);
            isRedoing |= claim.getRedoing();
            if (!claim.getHasRun()) {
                runMillis.remove(stripe.job().stripe(), site);
            } else if (!runMillis.contains(stripe.job().stripe(), site)) {
                runMillis.put(stripe.job().stripe(), site, (long) (watch.workedMillis - watch.redoingMillis));
            }
        }
        watch.redoingMillis += isRedoing ? workedMillis : 0;
    }

    /** A site is excused while it keeps up in any stripe, since its other stripes may be waiting for that one. */
    private void watchTasks(String site, Watch watch, int load) {
        long attempts = 0;
        boolean isBehind = false;
        boolean keepsUp = false;
        boolean isInATask = false;
        for (Standby stripe : stripes) {
            Progress progress = stripe.progress();
            attempts += stripe.lineup().claimOf(site).getAttempts();
            if (stripe.job().active().contains(site)
                    && !progress.hasEnded()
                    && progress.votesOf(site) < stripe.job().layout().tasks()) {
                isBehind |= progress.isBehind(site);
                keepsUp |= !progress.isBehind(site);
                isInATask |= !progress.isBehind(site) && progress.isInsideARound(site);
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

    /** Whether the site is behind in all its stripes, and has finished no task for far longer than any task seems to take. */
    boolean isIdle(String site) {
        long patienceMillis = Math.max(clock.allowanceMillisAt(0), clock.negligibleMillis());
        return clock.millis() - watches.get(site).idleSinceMillis > Math.max(patienceMillis, 2 * longestGapMillis);
    }

    /**
     * The k-th standby believes the k-th shortest run that is claimed, so that one liar cannot call in every standby.
     * It has f+k sites before it, so k correct ones will claim a run.
     * A liar can make standbys suspect different sites, so turns follow the order that names nobody.
     */
    boolean isOverdue(Standby stripe) {
        BoundJob job = stripe.job();
        Lineup lineup = stripe.lineup();
        List<String> ahead = stripe.ahead(job.order());
        List<String> before = job.order().stream()
                .filter(site -> job.active().contains(site)
                        || (lineup.absence(site).isEmpty()
                                && (ahead.contains(site) || lineup.claimOf(site).getRunning())))
                .toList();
        int rank = before.size() - job.replicas() + 1;
        Optional<Long> longest = runMillisOf(stripe, before, rank);
        for (Standby other : stripes) {
            longest = longest.flatMap(millis -> runMillisOf(other, other.job().active(), 1)
                    .or(() -> other.progress().hasEnded() ? Optional.of(0L) : Optional.empty())
                    .map(each -> Math.max(millis, each)));
        }
        return longest.map(millis -> rank * (millis + clock.allowanceMillisAt(millis)))
                .filter(due -> before.stream().allMatch(site -> watches.get(site).workedMillis > due))
                .isPresent();
    }

    private Optional<Long> runMillisOf(Standby stripe, List<String> sites, int rank) {
        return sites.stream()
                .flatMap(site -> Optional.ofNullable(runMillis.get(stripe.job().stripe(), site)).stream())
                .sorted()
                .skip(rank - 1)
                .findFirst();
    }
}
