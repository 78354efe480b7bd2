package io.quorate.protocol.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.protocol.wire.FailureKind;
import org.junit.jupiter.api.Test;

class HangScenarioTest {
    private static final long TASK_LIMIT_MILLIS = 600_000;
    private static final int HANGING = 3;

    private final Scenario scenario = new Scenario();

    /** Each of three sites must see the hang three times. The third begins when the others have seen it twice. */
    @Test
    void aJobThatHangsEverywhereFailsAfterFiveTaskLimits() {
        scenario.world
                .nodes()
                .forEach(
                        node -> node.engine().taskMillis = (open, task) -> task == HANGING ? TASK_LIMIT_MILLIS : 1_000);
        FakeJob job = scenario.submit(scenario.job("night").failingAt(HANGING, FailureKind.FAILURE_KIND_HANG));
        scenario.pass(5 * TASK_LIMIT_MILLIS + 120_000);

        assertThat(scenario.hasEnded(job)).isTrue();
    }

    @Test
    void untilThenItsStallSaysThatItIsAboutToFail() {
        FakeJob job = scenario.submit(hangingJob());
        scenario.pass(4 * TASK_LIMIT_MILLIS + TASK_LIMIT_MILLIS / 2);

        assertThat(scenario.view("a", job).getStallReason())
                .contains("fails once 3 sites have confirmed the hang", "map 3 hangs there")
                .doesNotContain("mended");
    }

    @Test
    void itFailsThoughOneSiteCannotRunIt() {
        scenario.afflictAll("a", Machine.Defect.FULL_DISK);
        FakeJob job = scenario.submit(hangingJob());
        scenario.pass(10 * TASK_LIMIT_MILLIS);

        assertThat(scenario.hasEnded(job)).isTrue();
    }

    /** That is more than f faults. Two sites' word is not enough for a hang. */
    @Test
    void withTwoSuchSitesItStallsUntilOneIsMended() {
        scenario.afflictAll("a", Machine.Defect.FULL_DISK);
        scenario.afflictAll("b", Machine.Defect.FULL_DISK);
        FakeJob job = scenario.submit(hangingJob());
        scenario.pass(10 * TASK_LIMIT_MILLIS);
        assertThat(scenario.hasEnded(job)).isFalse();
        assertThat(scenario.view("c", job).getStallReason()).contains("3 sites have confirmed", "site a", "site b");

        scenario.engine("a").machines().forEach(Machine::repair);
        scenario.pass(5 * TASK_LIMIT_MILLIS);

        assertThat(scenario.hasEnded(job)).isTrue();
    }

    private FakeJob hangingJob() {
        scenario.world
                .nodes()
                .forEach(
                        node -> node.engine().taskMillis = (open, task) -> task == HANGING ? TASK_LIMIT_MILLIS : 1_000);
        return scenario.job("night").failingAt(HANGING, FailureKind.FAILURE_KIND_HANG);
    }
}
