package io.quorate.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.acceptance.harness.Finished;
import io.quorate.acceptance.harness.Lab;
import java.util.List;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Order(111)
class ClusterOutvotingIT extends Outvoting {
    @Override
    Lab lab() {
        return Lab.shared(Labs.CLUSTER + PATIENT);
    }

    @Test
    void withABadMachineAtEverySiteExactlyThoseThatSpoiledATaskAreQuarantined() {
        List.of("a1", "b2", "c1", "d2")
                .forEach(machine ->
                        lab().run("lab corrupt %s --at map --rate 1", machine).expect(0));
        Drill drill = new Drill(lab()).start();

        drill.expectRightResult();
        assertThat(Drill.quarantined(lab())).contains("a1", "b2").hasSameElementsAs(drill.struckMachines());
        lab().run("sites release a1").expect(0);
        assertThat(Drill.quarantined(lab())).doesNotContain("a1").contains("b2");
        Lab.awaitUntil(
                "site a's audit trail has the release",
                () -> Lab.read(lab().home().resolve("sites/a/logs/coordinator.log"))
                        .contains("client=client action=release_machine machine=a1"));
    }

    @Test
    void aCorruptResultOfSparksOwnRecomputationIsMended() {
        Drill drill = new Drill(lab()).startAndHold(Drill.Moment.MID_SHUFFLE);
        lab().run("lab corrupt a --at map").expect(0);
        lab().run("lab kill a1").expect(0);
        // The held reducer may have read its segments already, and then nothing is recomputed until it is lost too.
        lab().run("lab restart a1 --wait").expect(0);
        lab().run("lab kill a2").expect(0);

        Finished.Status status = drill.release().expectRightResult();
        assertThat(drill.struckMachines()).hasSize(1);
        assertThat(status.attempts()).containsEntry("d", 0);
        assertThat(lab().run("explain %s", drill.id()).out()).contains("not the agreed");
    }

    @ParameterizedTest
    @ValueSource(strings = {"kill", "pause"})
    void aLostMachineIsMadeUpForInsideItsSite(String fault) {
        Drill drill = new Drill(lab()).startAndHold(Drill.Moment.MID_SHUFFLE);
        lab().run("lab %s a1", fault).expect(0);

        assertThat(drill.release().expectRightResult().activeSites()).containsExactly("a", "b");
    }
}
