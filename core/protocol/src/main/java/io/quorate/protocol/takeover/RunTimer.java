package io.quorate.protocol.takeover;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Times the sites' runs of one job. Each site has a clock of its own, which the {@link Watchdog} advances. */
final class RunTimer {
    static final long NEVER = Long.MAX_VALUE >> 16;

    private static final class Times {
        double workedMillis;
        double redoingMillis;
    }

    private final List<Standby> stripes;
    private final Map<String, Times> times = new HashMap<>();

    /** By stripe and site. */
    private final Table<Integer, String, Long> runMillis = HashBasedTable.create();

    RunTimer(List<Standby> stripes) {
        this.stripes = stripes;
        stripes.get(0).job().order().forEach(site -> times.put(site, new Times()));
    }

    void advance(String site, double stepMillis) {
        Times ofSite = times.get(site);
        ofSite.workedMillis += stepMillis;
        boolean isRedoing = false;
        for (Standby stripe : stripes) {
            isRedoing |= stripe.replicas().claimOf(site).getRedoing();
            if (!stripe.replicas().hasRun(site)) {
                runMillis.remove(stripe.job().stripe(), site);
            } else if (!runMillis.contains(stripe.job().stripe(), site)) {
                // A standby's run is timed from its takeover, or each standby's wait would multiply the next one's.
                long idleMillis = stripe.replicas().runningSinceMillis(site).orElse(0L);
                long millis = (long) (ofSite.workedMillis - ofSite.redoingMillis) - idleMillis;
                runMillis.put(stripe.job().stripe(), site, Math.max(0, millis));
            }
        }
        ofSite.redoingMillis += isRedoing ? stepMillis : 0;
    }

    boolean hasPassed(String site, long millis) {
        return times.get(site).workedMillis > millis;
    }

    /** The job's run time. Until that is known, a time that never passes. */
    long jobMillis() {
        long longest = 0;
        for (Standby stripe : stripes) {
            Optional<Long> millis = runMillisOf(stripe, stripe.job().active(), 1);
            if (millis.isEmpty() && !stripe.progress().hasEnded()) {
                return NEVER;
            }
            longest = Math.max(longest, millis.orElse(0L));
        }
        return longest;
    }

    /**
     * The time by which f+1 sites have run their shares, and every stripe has one that has. Stripes that have ended count too, since a
     * heavy one delays its sites' other stripes.
     */
    long attestedMillis(int witnesses) {
        Map<String, Long> shares = new HashMap<>();
        long longest = 0;
        for (Standby stripe : stripes) {
            List<String> active = stripe.job().active();
            longest = Math.max(longest, runMillisOf(stripe, active, 1).orElse(NEVER));
            active.forEach(site ->
                    runMillisOf(stripe, List.of(site), 1).ifPresent(millis -> shares.merge(site, millis, Math::max)));
        }
        return Math.max(
                longest,
                shares.values().stream()
                        .sorted()
                        .skip(witnesses - 1L)
                        .findFirst()
                        .orElse(NEVER));
    }

    /** The same, but at least the time in which so many of these sites have run the stripe. */
    long jobMillis(Standby stripe, List<String> sites, int count) {
        return Math.max(jobMillis(), runMillisOf(stripe, sites, count).orElse(NEVER));
    }

    private Optional<Long> runMillisOf(Standby stripe, List<String> sites, int rank) {
        return sites.stream()
                .flatMap(site -> Optional.ofNullable(runMillis.get(stripe.job().stripe(), site)).stream())
                .sorted()
                .skip(rank - 1)
                .findFirst();
    }
}
