package io.quorate.protocol.simulation;

import static io.quorate.protocol.simulation.Scenario.FIRST_FINAL;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.protocol.simulation.Machine.Defect;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Site a spoils its last round, and the standby's maps take four minutes, as where disks set the pace. */
class SlowTakeoverScenarioTest {
    private final Scenario scenario = new Scenario();
    private final FakeJob job = scenario.job("night").writing(1_000, 1_000);

    @BeforeEach
    void startATakeover() {
        scenario.engine("a")
                .machines()
                .forEach(machine ->
                        machine.afflict(Defect.REPEATS_ERROR, task -> task >= FIRST_FINAL, Integer.MAX_VALUE));
        scenario.world
                .nodes()
                .forEach(node -> node.engine().taskMillis = (open, task) -> task < Scenario.MAPS ? 60_000 : 1_000);
        scenario.submit(job);
        scenario.awaitAttempts("c", 1);
    }

    @Test
    void theCorrectSiteStopsRepeatingTheDisputedReduce() {
        scenario.awaitCommit(job);

        assertThat(scenario.tasksRerunAt("b"))
                .filteredOn(task -> task == FIRST_FINAL)
                .hasSize(1);
    }

    @Test
    void ifBothStandbysLoseInputTheJobSaysWhyItStallsAndEndsAfterARefill() {
        List.of("c", "d")
                .forEach(site -> scenario.site(site).store().input().cutShort(scenario.dataset, Scenario.MAPS - 1, 0));
        scenario.pass(480_000);
        assertThat(scenario.hasEnded(job)).isFalse();
        assertThat(scenario.view("b", job).getStallReason())
                .contains("sites a, b computed different results", "site c stepped aside", "site d stepped aside");

        scenario.site("c").refill(scenario.dataset);
        scenario.awaitCommit(job);
    }
}
