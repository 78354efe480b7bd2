package io.quorate.protocol.model;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import io.quorate.protocol.wire.JobBinding;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StripeOrdersTest {
    private static final List<String> SITES = List.of("a", "b", "c", "d", "e", "f", "g");

    @Test
    void fourSitesOwnEveryPairOnceAndNeighboursDiffer() {
        assertThat(describe(orders(4, 4, 4, 2, 6), 6).stream().map(order -> order.substring(0, 2)))
                .containsExactly("ab", "cd", "ac", "bd", "ad", "bc");
    }

    @Test
    void whicheverSiteIsLostItsStripesGoToThreeDifferentSurvivors() {
        StripeOrders orders = orders(4, 4, 4, 2, 6);
        for (String lost : SITES.subList(0, 4)) {
            assertThat(replacements(orders, 6, lost)).hasSize(3).doesNotHaveDuplicates();
        }
    }

    @Test
    void theStandbysTakeTurnsWhenTwoSitesOwnEveryStripe() {
        assertThat(describe(orders(4, 2, 4, 2, 4), 4)).containsExactly("abcd", "abdc", "abcd", "abdc");
    }

    @Test
    void aSiteThatIsNotReadyComesLastInEveryStripe() {
        assertThat(describe(orders(4, 3, 3, 2, 6), 6))
                .containsExactlyInAnyOrder("abcd", "acbd", "bcad", "abcd", "acbd", "bcad");
        assertThat(describe(orders(4, 2, 3, 2, 6), 6)).containsOnly("abcd");
    }

    @Test
    void oneStripeHasTheBindingsOrder() {
        StripeOrders orders = orders(7, 0, 0, 3, 1);
        assertThat(orders.order(0)).isEqualTo(SITES);
        SITES.forEach(lost -> assertThat(orders.orderReplacing(0, lost)).isEqualTo(SITES));
    }

    @Test
    void everyFederationSharesTheWorkEvenlyBeforeAndAfterALoss() {
        for (int sites = 4; sites <= 7; sites++) {
            for (int replicas = 2; replicas < sites; replicas++) {
                for (int stripes = 1; stripes <= 12; stripes++) {
                    checkBalance(sites, replicas, stripes);
                }
            }
        }
    }

    private static void checkBalance(int size, int replicas, int stripes) {
        List<String> sites = SITES.subList(0, size);
        StripeOrders orders = orders(size, size, size, replicas, stripes);
        Multiset<String> owned = HashMultiset.create();
        for (int stripe = 0; stripe < stripes; stripe++) {
            assertThat(orders.order(stripe))
                    .containsExactlyInAnyOrderElementsOf(sites)
                    .startsWith(orders.active(stripe).toArray(String[]::new));
            owned.addAll(orders.active(stripe));
        }
        IntSummaryStatistics load = sites.stream().mapToInt(owned::count).summaryStatistics();
        assertThat(load.getMax() - load.getMin()).isLessThanOrEqualTo(1);
        for (String lost : sites) {
            Multiset<String> after = HashMultiset.create(owned);
            after.addAll(replacements(orders, stripes, lost));
            int even = (int) Math.ceil((double) stripes * replicas / (size - 1));
            assertThat(sites.stream().mapToInt(after::count).max().orElseThrow())
                    .as("%s sites, %s replicas, %s stripes, %s lost", size, replicas, stripes, lost)
                    .isLessThanOrEqualTo(even + 1);
        }
    }

    @Test
    void theNumberOfStripesSuitsTheFederation() {
        assertThat(StripeOrders.bestCount(federation(1, 0), any -> true)).isEqualTo(1);
        assertThat(StripeOrders.bestCount(federation(4, 1), any -> true)).isEqualTo(6);
        assertThat(StripeOrders.bestCount(federation(5, 1), any -> true)).isEqualTo(10);
        assertThat(StripeOrders.bestCount(federation(7, 2), any -> true)).isEqualTo(7);
        assertThat(StripeOrders.bestCount(federation(4, 1), count -> 32 % count == 0))
                .isEqualTo(4);
        assertThat(StripeOrders.bestCount(federation(4, 1), count -> 13 % count == 0))
                .isEqualTo(1);
    }

    private static List<String> replacements(StripeOrders orders, int stripes, String lost) {
        return IntStream.range(0, stripes)
                .filter(stripe -> orders.active(stripe).contains(lost))
                .mapToObj(stripe -> orders.orderReplacing(stripe, lost)
                        .get(orders.active(stripe).size()))
                .toList();
    }

    private static List<String> describe(StripeOrders orders, int stripes) {
        return IntStream.range(0, stripes)
                .mapToObj(stripe -> String.join("", orders.order(stripe)))
                .toList();
    }

    private static StripeOrders orders(int sites, int sharing, int ready, int replicas, int stripes) {
        JobBinding binding = JobBinding.newBuilder()
                .addAllOrder(SITES.subList(0, sites))
                .setSharingSites(sharing)
                .setReadySites(ready)
                .build();
        return new StripeOrders(binding, replicas, stripes);
    }

    private static Federation federation(int sites, int faults) {
        var keys = ImmutableSortedMap.<String, ByteString>naturalOrder();
        SITES.subList(0, sites).forEach(site -> keys.put(site, ByteString.EMPTY));
        return new Federation(ByteString.EMPTY, faults, keys.buildOrThrow(), ImmutableSortedMap.of());
    }
}
