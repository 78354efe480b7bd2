package io.quorate.protocol.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.protocol.simulation.Liar.Withheld;
import io.quorate.protocol.simulation.Machine.Defect;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** When standbys start for jobs that share the cores of sites a and b. Times are simulated. */
class SharedLagScenarioTest {
    private final Scenario scenario = new Scenario();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSiteThatComputesNothingCostsThemAllOneAllowance(boolean boasts) {
        scenario.afflictAll("b", Defect.NEVER_FINISHES);
        scenario.site("b").turnByzantine().boasts = boasts;

        assertThat(millisForTwelveJobs(10)).isLessThan(20_000);
    }

    @Test
    void besideALongJobTheyWaitForTwo() {
        shareFairly(true);
        scenario.submit(scenario.job("long").taking(10));
        scenario.world.nodes().forEach(node -> node.engine().taskMillis = (open, task) -> task == 0 ? 600_000 : 10);
        scenario.pass(2_000);
        scenario.world.nodes().forEach(node -> node.engine().taskMillis = (open, task) -> 10);
        scenario.site("b").turnByzantine().withheld.addAll(List.of(Withheld.STATEMENTS, Withheld.REGISTER));

        assertThat(millisForTwelveJobs(10)).isBetween(16_000L, 25_000L);
    }

    @ParameterizedTest
    @CsvSource({"100, false", "100, true", "1000, false", "1000, true"})
    void aLiarCostsThemWhatItWouldCostOneJobOfTheirSize(int millisPerTask, boolean fairly) {
        shareFairly(fairly);
        long runMillis = 12L * 6 * millisPerTask;
        scenario.site("b").turnByzantine().withheld.addAll(List.of(Withheld.STATEMENTS, Withheld.REGISTER));

        assertThat(millisForTwelveJobs(millisPerTask)).isLessThan(runMillis * 5 / 2 + 10_000);
        assertThat(scenario.tasksRunAt("d").size())
                .as("tasks at the second standby")
                .isZero();
    }

    @ParameterizedTest
    @CsvSource({
        "10, 500, false",
        "10, 500, true",
        "100, 200, false",
        "100, 200, true",
        "1000, 140, false",
        "1000, 140, true"
    })
    void aSlowerSiteIsNotReplaced(int millisPerTask, int pacePercent, boolean fairly) {
        shareFairly(fairly);
        scenario.engine("b").pacePercent = pacePercent;

        millisForTwelveJobs(millisPerTask);

        assertThat(scenario.tasksRunAt("c").size()).isZero();
    }

    private void shareFairly(boolean fairly) {
        scenario.world.nodes().forEach(node -> node.engine().sharesFairly = fairly);
    }

    private long millisForTwelveJobs(int millisPerTask) {
        List<FakeJob> jobs = IntStream.range(0, 12)
                .mapToObj(
                        number -> scenario.submit(scenario.job("job-" + number).taking(millisPerTask)))
                .toList();
        return jobs.stream().mapToLong(scenario::awaitCommit).max().orElseThrow();
    }
}
