package io.quorate.protocol.takeover;

import io.quorate.protocol.job.JobClock;
import io.quorate.protocol.job.LagAllowance;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.ToIntFunction;

/**
 * Says when a digest that is late counts as missing, before its stripe is {@linkplain Watchdog#isOverdue overdue}. Both ways begin once
 * f+1 sites have run their shares, so no one site's word hastens them. See journal/a-late-digest.md.
 *
 * <ul>
 *   <li>Nothing of a site's has been agreed or certified for as long as a takeover would take, though its partner has ended the stripe.
 *   <li>At high priority, the job has taken a quarter longer than those sites did.
 * </ul>
 */
final class LateDigests {
    /** So a liar costs a night at most 1.25 times what a dark site does. */
    private static final double SHARE_AT_HIGH_PRIORITY = 0.25;

    /** A takeover's maps cost about as much as its reduces, which this site has timed in its own stripes. */
    private static final int TAKEOVER_IN_REDUCES = 2;

    private static final class Progress {
        long steps;
        long atMillis;
    }

    private final String self;
    private final JobClock clock;
    private final List<Standby> stripes;
    private final List<Standby> own;
    private final Watchdog watchdog;
    private final ToIntFunction<String> jobsAt;
    private final boolean isHighPriority;
    private final long leastMillis;
    private final Map<String, Progress> progress = new HashMap<>();

    /** Between two steps of this site's own progress, until the run was attested. */
    private long longestGapMillis;

    private OptionalLong attestedAtMillis = OptionalLong.empty();

    /** @param leastMillis that any site is given */
    LateDigests(
            String self,
            JobClock clock,
            List<Standby> stripes,
            Watchdog watchdog,
            ToIntFunction<String> jobsAt,
            boolean isHighPriority,
            long leastMillis) {
        this.self = self;
        this.clock = clock;
        this.stripes = stripes;
        this.own = stripes.stream().filter(Standby::isActive).toList();
        this.watchdog = watchdog;
        this.jobsAt = jobsAt;
        this.isHighPriority = isHighPriority;
        this.leastMillis = leastMillis;
        stripes.get(0).job().order().forEach(site -> progress.put(site, new Progress()));
    }

    void advance() {
        progress.forEach((site, seen) -> {
            long steps = 0;
            for (Standby stripe : stripes) {
                steps +=
                        stripe.job().active().contains(site) ? stripe.progress().verifiedSteps() : 0;
            }
            if (steps > seen.steps && site.equals(self) && attestedAtMillis.isEmpty()) {
                longestGapMillis = Math.max(longestGapMillis, clock.millis() - seen.atMillis);
            }
            // Another job may have the site's cores.
            if (steps > seen.steps || jobsAt.applyAsInt(site) > 0) {
                seen.steps = steps;
                seen.atMillis = clock.millis();
            }
        });
        if (attestedAtMillis.isEmpty() && stripes.stream().allMatch(Standby::hasBeenRun) && watchdog.isRunAttested()) {
            attestedAtMillis = OptionalLong.of(clock.millis());
        }
    }

    /**
     * The order in which standbys replace a late site. That is taken to be the one with the most open stripes: a liar can hide its
     * partner's votes, but certificates reach every site, so all standbys soon have the same order.
     */
    List<String> orderOf(Standby stripe) {
        return stripe.job()
                .orderReplacing(Collections.max(stripe.job().active(), Comparator.comparingLong(this::openStripesOf)));
    }

    private long openStripesOf(String site) {
        return stripes.stream()
                .filter(each ->
                        !each.progress().hasEnded() && each.job().active().contains(site))
                .count();
    }

    /** Only for the first standby, and only if no other has begun. The others wait until the stripe is overdue. */
    boolean isMissing(Standby stripe) {
        return attestedAtMillis.isPresent()
                && stripe.standbysAhead(orderOf(stripe)).isEmpty()
                && stripe.job()
                        .active()
                        .containsAll(stripe.replicas().present(stripe.replicas().running()))
                && (isBehind(stripe) || standsStill(stripe));
    }

    private boolean isBehind(Standby stripe) {
        return isHighPriority
                && watchdog.haveOutlastedAttestedRun(
                        stripe.job().active(),
                        run -> run + Math.max(leastMillis, (long) (run * SHARE_AT_HIGH_PRIORITY)));
    }

    /** A site without stripes of its own would need a whole run for a takeover, and the stripe is overdue sooner. */
    private boolean standsStill(Standby stripe) {
        if (own.isEmpty()) {
            return false;
        }
        long patienceMillis =
                Math.max(leastMillis, Math.max(takeoverMillis(), LagAllowance.slowestRunBeside(longestGapMillis)));
        List<String> active = stripe.job().active();
        return active.stream()
                .filter(site -> active.stream()
                        .anyMatch(partner ->
                                !partner.equals(site) && stripe.replicas().hasRun(partner)))
                .map(site -> Math.max(progress.get(site).atMillis, attestedAtMillis.orElseThrow()))
                .anyMatch(sinceMillis -> clock.millis() - sinceMillis > patienceMillis);
    }

    /** Stripes end in turn, so one's reduces took from the end of the maps, or of the stripe before it. */
    private long takeoverMillis() {
        long fromMillis = own.stream()
                .mapToLong(stripe -> stripe.milestones().lastMapMillis())
                .max()
                .orElseThrow();
        long longestMillis = 0;
        for (long endMillis : own.stream()
                .mapToLong(stripe -> stripe.milestones().lastTaskMillis())
                .sorted()
                .toArray()) {
            longestMillis = Math.max(longestMillis, endMillis - fromMillis);
            fromMillis = Math.max(fromMillis, endMillis);
        }
        return TAKEOVER_IN_REDUCES * longestMillis;
    }
}
