package io.quorate.coordinator.console;

import io.quorate.protocol.model.TaskLayout;
import io.quorate.protocol.wire.JobChart;
import io.quorate.protocol.wire.SiteChart;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * When a running job will end. That is when the (f+1)-th site ends its run, so the fastest site's
 * pace says little once a standby has had to begin again.
 *
 * @param remainingMillis from now
 * @param runMillis what one whole run takes at the fastest site
 */
record Estimate(long remainingMillis, long runMillis) {
    /** Before this, starting up says more than the job does. */
    private static final double LEAST_PROGRESS = 0.05;

    /** A standby starts cold, so its own pace counts for more the further it is, and fully from here on. */
    private static final double WARM_PROGRESS = 0.5;

    /** What is left when the maps end takes this much longer if reduces are 40% of a run, as they have been. */
    private static final double REMAINING_MARGIN = 1.6;

    /** A standby starts cold: one took 1.2 times the run that the active sites' pace had promised. */
    private static final double TAKEOVER_MARGIN = 1.25;

    /** Only a deadline beyond this is within reach whatever the estimate's known errors. */
    long cautiousRemainingMillis() {
        return Math.round(REMAINING_MARGIN * remainingMillis);
    }

    /** What a standby should be allowed for a whole run. */
    long takeoverMillis() {
        return Math.round(TAKEOVER_MARGIN * runMillis);
    }

    /** Empty until some site has got far enough to show a pace. */
    static Optional<Estimate> of(JobChart chart, TaskLayout layout, int witnesses) {
        Optional<Double> fastest = chart.getSitesList().stream()
                .flatMap(site -> runMillisAt(site, chart, layout).stream())
                .min(Double::compare);
        List<SiteChart> present = chart.getSitesList().stream()
                .filter(site -> site.getAbsence().isEmpty())
                .toList();
        // A standby is counted on only where it must step in. It might overtake a slow site, but may never start.
        return fastest.flatMap(fastestMillis -> present.stream()
                .sorted(Comparator.comparing(site -> !site.hasRunningSinceMillis()))
                .limit(Math.max(
                        witnesses,
                        present.stream()
                                .filter(SiteChart::hasRunningSinceMillis)
                                .count()))
                .map(site -> remainingMillisAt(site, chart, layout, fastestMillis))
                .sorted()
                .skip(witnesses - 1)
                .findFirst()
                .map(remaining -> new Estimate(remaining.longValue(), fastestMillis.longValue())));
    }

    /** The share of a run that these tasks are. */
    static double shareOf(List<Integer> edges, TaskLayout layout) {
        return TaskLayout.MAP_SHARE * count(edges, 0, layout.maps()) / layout.maps()
                + (1 - TaskLayout.MAP_SHARE) * count(edges, layout.maps(), layout.tasks()) / layout.reduces();
    }

    private static double remainingMillisAt(SiteChart site, JobChart chart, TaskLayout layout, double fastestMillis) {
        double progress = progress(site, layout);
        double weight = site.getRunningSinceMillis() == 0 ? 1 : Math.min(1, progress / WARM_PROGRESS);
        double ownMillis = runMillisAt(site, chart, layout).orElse(fastestMillis);
        return (weight * ownMillis + (1 - weight) * fastestMillis) * (1 - progress);
    }

    private static Optional<Double> runMillisAt(SiteChart site, JobChart chart, TaskLayout layout) {
        double progress = progress(site, layout);
        return site.hasRunningSinceMillis() && progress >= LEAST_PROGRESS
                ? Optional.of((chart.getElapsedMillis() - site.getRunningSinceMillis()) / progress)
                : Optional.empty();
    }

    /** A vote that lost is no progress until the task is run again. */
    private static double progress(SiteChart site, TaskLayout layout) {
        double wasted = shareOf(site.getOutvotedList(), layout) - shareOf(site.getRerunList(), layout);
        return Math.min(1, shareOf(site.getVotedList(), layout) - Math.max(0, wasted));
    }

    static int count(List<Integer> edges, int first, int end) {
        int count = 0;
        for (int index = 0; index < edges.size(); index += 2) {
            count += Math.max(0, Math.min(end, edges.get(index + 1)) - Math.max(first, edges.get(index)));
        }
        return count;
    }
}
