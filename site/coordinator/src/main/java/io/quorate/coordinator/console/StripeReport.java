package io.quorate.coordinator.console;

import io.quorate.protocol.wire.JobChart;
import io.quorate.protocol.wire.JobView;
import io.quorate.protocol.wire.SiteChart;
import java.util.List;
import java.util.stream.Stream;

/**
 * Who runs one stripe of a job, and whether it is done.
 *
 * @param order every site once, the owners first
 * @param owners the sites that run the stripe when nothing fails
 */
record StripeReport(List<String> order, List<String> owners, List<String> takenOverBy, boolean certified) {
    /** A job with one stripe tells of it in the job's own fields. */
    static List<StripeReport> of(JobView view, JobChart chart, int replicas) {
        if (view.getStripesCount() > 0) {
            return view.getStripesList().stream()
                    .map(each ->
                            of(each.getOrderList(), each.getOwners(), each.getActiveSitesList(), each.getCertified()))
                    .toList();
        }
        List<String> running = chart.getSitesList().stream()
                .filter(site -> site.hasRunningSinceMillis()
                        || view.getActiveSitesList().contains(site.getName()))
                .map(SiteChart::getName)
                .toList();
        return List.of(of(chart.getSitesList().stream().map(SiteChart::getName).toList(), replicas, running, false));
    }

    private static StripeReport of(List<String> order, int owners, List<String> running, boolean certified) {
        return new StripeReport(
                order,
                order.stream().limit(owners).toList(),
                order.stream().skip(owners).filter(running::contains).toList(),
                certified);
    }

    /** The fewest sites that are still at work on any stripe that is not certified. */
    static int fewestWorking(List<StripeReport> stripes, JobChart chart) {
        return stripes.stream()
                .filter(stripe -> !stripe.certified())
                .mapToInt(stripe -> (int) stripe.present(chart)
                        .filter(site -> stripe.isRunBy(site.getName()))
                        .count())
                .min()
                .orElse(Integer.MAX_VALUE);
    }

    boolean isRunBy(String site) {
        return owners.contains(site) || takenOverBy.contains(site);
    }

    /** The sites that can be counted on, in the stripe's order. */
    Stream<SiteChart> present(JobChart chart) {
        return order.stream()
                .flatMap(name -> chart.getSitesList().stream()
                        .filter(site -> site.getName().equals(name)))
                .filter(site -> site.getAbsence().isEmpty());
    }
}
