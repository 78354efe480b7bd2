package io.quorate.engine.plan;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.engine.model.DriverStatus;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A driver that wakes from a pause while Spark's master is down may set its executors aside, and never remove them. They
 * go on beating and passing their probes, but get no task. On a real cluster that takes a race; here Spark makes no move.
 */
class IdleSchedulerTest {
    private static final int TICKS = (int) (Duration.ofMinutes(30).toMillis() / DriverStatus.HEARTBEAT_MILLIS);

    private final FakeSpark spark = new FakeSpark();

    @Test
    @ExpectedToFail(
            value = "probes bypass Spark's scheduler, so a site whose scheduler starts nothing stays ready",
            withExceptions = AssertionError.class)
    void anEngineWhoseSchedulerStartsNothingOnIdleMachinesEndsOrReportsThem() {
        spark.join("a1", 2);
        spark.join("a2", 2);
        spark.open(4, 1);
        spark.ask(false, 0, 1, 2, 3);
        checkState(!spark.stages.isEmpty() && spark.planner.hasOnlySoundMachines(), "no stage waits for a machine");

        spark.tick(TICKS);

        assertThat(spark.planner.isDeserted() || !spark.planner.hasOnlySoundMachines())
                .as("whether the engine has noticed that no task has started for half an hour")
                .isTrue();
    }
}
