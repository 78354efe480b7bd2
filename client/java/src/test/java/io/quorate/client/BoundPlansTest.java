package io.quorate.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.protocol.wire.EpochPlan;
import io.quorate.transport.wire.BoundPlan;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** When a sealed file with 2f+1 signatures counts as acknowledged. */
class BoundPlansTest {
    private static final EpochPlan RETIRE_A =
            EpochPlan.newBuilder().setEpoch(1).setFaults(1).setLeaving("a").build();

    private final FakeFederation federation = new FakeFederation();
    private final Sites sites = federation.connect(FakeFederation.PATIENT, List::of);

    @AfterEach
    void stop() {
        sites.close();
        federation.close();
    }

    /** If b then denied the file, c's word alone would be left. The leaver need not admit the plan, nor the liar. */
    @Test
    void theLeaversSignatureDoesNotCountOnceItsLeaveIsAnnounced() {
        announce(RETIRE_A, "c", "d");

        assertThat(objectionTo("a", "b", "c").orElseThrow())
                .hasMessageContaining("is about to retire site a, and the signatures of a, b, c are too few");
        assertThat(objectionTo("b", "c", "d")).isEmpty();
    }

    @Test
    void aHigherFTakesMoreSignatures() {
        announce(EpochPlan.newBuilder().setEpoch(1).setFaults(2).build(), "a", "b", "c", "d");

        assertThat(objectionTo("a", "b", "c", "d")).isPresent();
    }

    @Test
    void oneSitesWordHoldsUpNothingButSilenceIsNoDenial() {
        announce(RETIRE_A, "d");
        assertThat(objectionTo("a", "b", "c")).isEmpty();

        federation.site("c").dark = true;
        assertThat(objectionTo("a", "b", "c")).isPresent();
    }

    @Test
    void itWaitsForAPlanToBeCalledOff() {
        announce(RETIRE_A, "a", "b", "c", "d");
        Set<String> signers = Set.of("a", "b", "c");
        AtomicInteger looks = new AtomicInteger();

        BoundPlans plans = BoundPlans.await(
                sites,
                () -> {
                    if (looks.incrementAndGet() == 5) {
                        federation.sites.values().forEach(site -> site.plan = BoundPlan.getDefaultInstance());
                    }
                    return List.of(signers);
                },
                Patience.after(WithFakeSites.AMPLE));

        assertThat(plans.objectionTo("day.csv", signers)).isEmpty();
    }

    private void announce(EpochPlan plan, String... knowing) {
        for (String site : knowing) {
            federation.site(site).plan = BoundPlan.newBuilder().setPlan(plan).build();
        }
    }

    private Optional<QuorateException> objectionTo(String... signed) {
        Set<String> signers = new TreeSet<>(List.of(signed));
        return BoundPlans.await(sites, () -> List.of(signers), Patience.after(Duration.ofSeconds(3)))
                .objectionTo("day.csv", signers);
    }
}
