package io.quorate.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.acceptance.harness.Finished;
import io.quorate.acceptance.harness.Lab;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

/**
 * The README's first three promises, each against one fault. {@link IdentityIT} shows the fourth and {@link EconomyIT}
 * the fifth. {@link Outvoting}, {@link WrongSites}, {@link DarkSites} and {@link LostFiles} try many more faults.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class PromisesIT {
    private final Lab lab = Lab.shared(Labs.EMBEDDED);

    @BeforeEach
    void restore() {
        Drill.restore(lab);
    }

    @Test
    @Order(1)
    void aFlippedBitIsOutvotedAndTheReceiptVerifies() {
        Drill drill = new Drill(lab);
        lab.run("lab corrupt a --at map").expect(0);

        Finished.Status status = drill.start().expectRightResult();

        assertThat(drill.struckMachines()).hasSize(1);
        assertThat(status.disputes()).isPositive();
        lab.run("verify %s", lab.get(drill.id())).expect(0);
    }

    @Test
    @Order(2)
    void aJobStallsWhileTwoSitesAreDarkAndCompletesWhenOnlyOneIs() {
        Drill drill = new Drill(lab).startAndHold(Drill.Moment.MID_SHUFFLE);
        lab.run("lab cut b").expect(0);
        lab.run("lab pause d").expect(0);

        assertThat(drill.release().awaitStall()).containsPattern("\\bb\\b.*\\bd\\b");
        lab.run("wait %s --timeout 2s", drill.id()).expect(4);

        lab.run("lab resume d").expect(0);
        assertThat(drill.expectRightResult().activeSites()).containsAnyOf("c", "d");
    }

    /** Last, since the wiped site stays without its input. */
    @Test
    @Order(3)
    void acknowledgedOutputSurvivesTheLossOfEitherSiteThatComputedIt() {
        Drill drill = new Drill(lab).start();
        drill.expectRightResult();

        lab.run("lab kill a").expect(0);
        drill.expectRightResult();

        Drill.restore(lab);
        lab.run("lab wipe b").expect(0);
        drill.expectRightResult();
    }
}
