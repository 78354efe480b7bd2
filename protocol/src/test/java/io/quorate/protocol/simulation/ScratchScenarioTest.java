package io.quorate.protocol.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.protocol.wire.JobView;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Every site's scratch disks hold one job's intermediate data and a fifth more. No site is faulty. */
class ScratchScenarioTest {
    private static final long HOUR_MILLIS = 3_600_000;

    private final Scenario scenario = new Scenario();

    @BeforeEach
    void shrinkTheDisks() {
        for (Node node : scenario.world.nodes()) {
            node.engine().scratchOutputs = OptionalInt.of(Scenario.FIRST_FINAL * 6 / 5);
            node.engine().sharesFairly = true;
        }
    }

    @Test
    void jobsThatEachFitCommitOneAfterTheOther() {
        fourJobs().forEach(scenario::run);

        assertThat(scenario.tasksRunAt("c")).isEmpty();
    }

    @Test
    @ExpectedToFail(
            value = "jobs that run together fill every site's scratch disks, and none gives its files up",
            withExceptions = AssertionError.class)
    void jobsThatEachFitCommitWhenTheyAreSubmittedTogether() {
        List<FakeJob> jobs = fourJobs();
        jobs.forEach(scenario::submit);

        scenario.world.timeline().runUntil(() -> jobs.stream().allMatch(scenario::hasEnded), HOUR_MILLIS);

        assertThat(jobs.stream().filter(job -> !scenario.hasEnded(job)).map(job -> scenario.view("a", job)))
                .extracting(JobView::getStallReason)
                .as("jobs that have not ended after an hour")
                .isEmpty();
        jobs.forEach(scenario::awaitCommit);
    }

    private List<FakeJob> fourJobs() {
        return IntStream.range(0, 4)
                .mapToObj(index -> scenario.job("night-" + index))
                .toList();
    }
}
