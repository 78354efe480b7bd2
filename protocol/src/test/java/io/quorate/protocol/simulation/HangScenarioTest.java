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
}
