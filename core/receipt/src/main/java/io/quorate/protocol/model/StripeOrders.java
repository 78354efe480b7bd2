package io.quorate.protocol.model;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Multiset;
import io.quorate.protocol.wire.JobBinding;
import io.quorate.protocol.wire.SiteAssignment;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Gives each stripe of a job its own order of sites, so that the work is spread evenly, before and after the loss of a
 * site. It is a pure function of the binding, so every site and every client computes the same orders.
 *
 * <p>When four sites share six stripes, the active sites are ab, cd, ac, bd, ad and bc. If site a is lost, c replaces
 * it in ab, d in ac, and b in ad. A job with one stripe has the binding's order.
 */
public final class StripeOrders {
    /** More stripes than this gain under 1% of a run each, and every stripe adds a vote for each map. */
    private static final int MOST_USEFUL_STRIPES = 12;

    private static final double COST_OF_A_STRIPE_IN_RUNS = 0.01;

    private final List<String> sites;
    private final List<String> ready;
    private final List<ImmutableList<String>> active = new ArrayList<>();
    private final Multiset<String> stripesOwned = HashMultiset.create();
    private final List<ImmutableList<String>> orders = new ArrayList<>();

    private final int replicas;
    private final boolean areStandbysFixed;

    public StripeOrders(JobBinding binding, int replicas, int stripes) {
        this(assignmentOf(binding, replicas), replicas, stripes);
    }

    /** @param replicas so many of the first sites in each stripe's order are active, whatever the assignment was made for */
    public StripeOrders(SiteAssignment assignment, int replicas, int stripes) {
        this.replicas = replicas;
        sites = assignment.getOrderList();
        ready = sites.subList(0, assignment.getReadySites());
        areStandbysFixed = replicas != assignment.getOwners()
                || (assignment.getKeepers() > replicas && assignment.getKeepers() < ready.size());
        Multiset<List<String>> partners = HashMultiset.create();
        for (int stripe = 0; stripe < stripes; stripe++) {
            active.add(chooseActive(sites.subList(0, assignment.getSharingSites()), assignment.getOwners(), partners));
        }
        Multiset<List<String>> replacements = HashMultiset.create();
        for (List<String> owners : active) {
            orders.add(arrange(owners, owners, replacements));
        }
    }

    /** That of a job which computes its own maps. */
    public static SiteAssignment assignmentOf(JobBinding binding, int replicas) {
        return SiteAssignment.newBuilder()
                .addAllOrder(binding.getOrderList())
                .setSharingSites(Math.max(replicas, binding.getSharingSites()))
                .setReadySites(binding.getReadySites() == 0 ? binding.getOrderCount() : binding.getReadySites())
                .setOwners(replicas)
                .setKeepers(replicas)
                .build();
    }

    /** The number of stripes, of those that are allowed, that finishes soonest when all sites share them and one is lost. */
    public static int bestCount(Federation federation, IntPredicate allowed) {
        return IntStream.rangeClosed(1, MOST_USEFUL_STRIPES)
                .filter(stripes -> stripes == 1 || allowed.test(stripes))
                .boxed()
                .min(Comparator.comparingDouble(stripes -> runsWithOneSiteLost(federation, stripes)))
                .orElseThrow();
    }

    private static double runsWithOneSiteLost(Federation federation, int stripes) {
        double owned = Math.ceil((double) stripes * federation.witnesses() / federation.size());
        double takenOver = Math.ceil(owned / Math.max(1, federation.size() - 1));
        return (owned + takenOver) / stripes + stripes * COST_OF_A_STRIPE_IN_RUNS;
    }

    /** Every site once: the active ones, then the standbys. */
    public ImmutableList<String> order(int stripe) {
        return orders.get(stripe);
    }

    public ImmutableList<String> active(int stripe) {
        return order(stripe).subList(0, replicas);
    }

    /**
     * The stripe's order once it is known which site is lost. Only the standbys move. No fixed order could do this:
     * with four sites, some survivor would get two of the lost site's three stripes. But if only some standbys keep the
     * stripe's maps, those stay first, since a second stripe's reduces cost less than a scan.
     */
    public ImmutableList<String> orderReplacing(int stripe, String lost) {
        Multiset<List<String>> replacements = HashMultiset.create();
        ImmutableList<String> order = order(stripe);
        for (int each = 0; each <= stripe && active(stripe).contains(lost) && !areStandbysFixed; each++) {
            if (active(each).contains(lost)) {
                order = arrange(active(each), List.of(lost), replacements);
            }
        }
        return order;
    }

    /** Takes the sites that own the fewest stripes, and among those the ones that have worked together least. */
    private ImmutableList<String> chooseActive(List<String> sharing, int replicas, Multiset<List<String>> partners) {
        List<String> chosen = new ArrayList<>();
        while (chosen.size() < replicas) {
            String next = sharing.stream()
                    .filter(site -> !chosen.contains(site))
                    .min(Comparator.<String>comparingInt(stripesOwned::count)
                            .thenComparingInt(site -> timesPaired(partners, chosen, site)))
                    .orElseThrow();
            chosen.forEach(other -> Collections.addAll(partners, List.of(other, next), List.of(next, other)));
            chosen.add(next);
            stripesOwned.add(next);
        }
        return ImmutableList.sortedCopyOf(Comparator.comparingInt(sites::indexOf), chosen);
    }

    /** Puts first the standby that would have the least work. Equals follow the last surviving owner, in a circle. */
    private ImmutableList<String> arrange(List<String> owners, List<String> lost, Multiset<List<String>> replacements) {
        int after = owners.stream()
                .filter(site -> !lost.contains(site))
                .mapToInt(sites::indexOf)
                .max()
                .orElse(0);
        List<String> standbys = sites.stream()
                .filter(site -> !owners.contains(site))
                .sorted(Comparator.<String, Boolean>comparing(site -> !ready.contains(site))
                        .thenComparingInt(site -> stripesOwned.count(site) + timesPaired(replacements, lost, site))
                        .thenComparingInt(site -> Math.floorMod(sites.indexOf(site) - after, sites.size())))
                .toList();
        standbys.stream().limit(1).forEach(first -> lost.forEach(site -> replacements.add(List.of(site, first))));
        return ImmutableList.<String>builder().addAll(owners).addAll(standbys).build();
    }

    private static int timesPaired(Multiset<List<String>> pairs, List<String> others, String site) {
        return others.stream()
                .mapToInt(other -> pairs.count(List.of(other, site)))
                .sum();
    }
}
