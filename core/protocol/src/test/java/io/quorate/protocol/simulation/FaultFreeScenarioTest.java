package io.quorate.protocol.simulation;

import static io.quorate.protocol.simulation.Scenario.ALL_TASKS;
import static io.quorate.protocol.simulation.Scenario.FIRST_FINAL;
import static io.quorate.protocol.simulation.Scenario.MAPS;
import static io.quorate.protocol.simulation.Scenario.TASKS;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.protocol.core.Timing;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class FaultFreeScenarioTest {
    private final Scenario scenario = new Scenario();

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void everyTaskRunsAtExactlyOneMoreSiteThanMayFailAndStandbysRunNothing(int faults) {
        Scenario sized = new Scenario(World.Shape.of(faults, 2), MAPS);
        sized.run(sized.job("night"));
        sized.pass(600_000);

        for (Node node : sized.world.nodes()) {
            assertThat(sized.tasksRunAt(node.site())).isEqualTo(node.index() <= faults ? ALL_TASKS : List.of());
            assertThat(sized.distrustedBy(node.site())).isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 2_000})
    void votingAddsUnderTwoSecondsHoweverManyTasksThereAre(int maps) {
        Scenario large = new Scenario(World.Shape.of(1, 2), maps);
        long workMillis = (maps / 4 + 2) * 100L;

        assertThat(large.run(large.job("night").taking(100))).isLessThan(workMillis + 2_000);
    }

    @ParameterizedTest
    @CsvSource({"1000, 10", "1000, 3000", "220000, 500"})
    void trafficKeepsToTheBoundHoweverLittleATaskWritesOrLongItTakes(long bytesPerTask, int millisPerTask) {
        Scenario large = new Scenario(World.Shape.of(1, 2), 1_000);
        FakeJob job = large.job("night").writing(bytesPerTask, 1_000).taking(millisPerTask);
        large.run(job);

        assertThat(large.world.oracle().traffic().bytesOf(job.id())).isBetween(20_000L, 200_000L);
    }

    @Test
    void trafficKeepsToTheBoundWithEverySiteAsAReplica() {
        Scenario large = new Scenario(World.Shape.of(1, 2), 2_000);

        large.run(large.job("night").writing(1_000, 1_000).taking(10).withReplicas(4));
    }

    @Test
    void trafficKeepsToTheBoundWithEverySiteAsAReplicaOfSlowerTasks() {
        Scenario large = new Scenario(World.Shape.of(1, 2), 2_000);

        large.run(large.job("night").writing(1_000, 1_000).taking(100).withReplicas(4));
    }

    @Test
    void aSiteWithOneMachineFewerCausesNoTakeoverThoughAMapOutlastsTheAllowance() {
        Scenario wide = new Scenario(World.Shape.of(1, 10), 200);
        wide.engine("a").kill(wide.engine("a").machines().get(0));
        wide.run(new FakeJob("night", "night", wide.dataset, List.of(4), 667_000_000)
                .preferring(wide.world.federation().sites())
                .taking(17_000));

        assertThat(wide.tasksRunAt("c")).isEmpty();
    }

    /** Site b votes steadily and rightly, and needs half as long again as its peers. */
    @Test
    void aSiteWithTwoCoresBesideOneWithThreeCausesNoTakeover() {
        Scenario unlike = new Scenario(World.Shape.of(1, 1), 600);
        for (Node node : unlike.world.nodes()) {
            node.engine().machines().get(0).slots = node.site().equals("b") ? 2 : 3;
        }
        FakeJob job = unlike.job("night");

        unlike.run(job);

        assertThat(unlike.tasksRunAt("c").size())
                .as("tasks at the standby, which says: %s", unlike.explanation("c", job))
                .isZero();
    }

    /** The peers need 10 s, 30 s and 10 minutes for the job. */
    @ParameterizedTest
    @CsvSource({"60, 1, 210", "200, 1, 170", "4000, 1, 150", "200, 6, 170", "4000, 6, 150"})
    void aSiteThatKeepsVotingHasHalfARunAndEightSecondsMore(int millisPerTask, int stripes, int pacePercent) {
        Scenario unlike = new Scenario(World.Shape.of(1, 2), 600);
        unlike.engine("b").pacePercent = pacePercent;

        unlike.run(
                unlike.stripedJob("night", stripes, List.of(4, 2)).sharedBy(2).taking(millisPerTask));

        assertThat(unlike.tasksRunAt("c")).isEmpty();
        assertThat(unlike.tasksRunAt("d")).isEmpty();
    }

    @Test
    @ExpectedToFail(
            value =
                    "a liar could send the same votes and keep the last, so a longer wait would let it cost over 2.5 runs",
            withExceptions = AssertionError.class)
    void aSiteWithHalfTheSpeedOfItsPeerCausesNoTakeover() {
        Scenario unlike = new Scenario(World.Shape.of(1, 2), 600);
        unlike.engine("b").pacePercent = 200;

        unlike.run(unlike.job("night"));

        assertThat(unlike.tasksRunAt("c").size()).isZero();
    }

    @Test
    void resubmittingRunsNothingEvenAfterAllSitesRestart() {
        FakeJob job = scenario.job("night");
        scenario.run(job);
        scenario.world.nodes().forEach(Node::crash);
        scenario.world.start();
        scenario.pass(5_000);

        scenario.submit(job);
        scenario.submit(new FakeJob("night", "rival", scenario.dataset, List.of(1)));
        scenario.pass(60_000);

        assertThat(scenario.outcome(job).getCommitted().getResultsList()).containsExactly(job.result());
        assertThat(scenario.world.nodes().stream()
                        .mapToInt(node -> node.engine().computed().size())
                        .sum())
                .isEqualTo(2 * TASKS);
    }

    @Test
    void threeReplicasRunAThirdSiteFromTheStartSoThatADarkOneCostsNoTakeover() {
        Scenario plain = new Scenario();
        long faultFreeMillis = plain.run(plain.job("night"));

        FakeJob job = scenario.submit(scenario.job("night").withReplicas(3));
        scenario.awaitAttempts("a", MAPS);
        scenario.world.network().cut(scenario.site("a"));

        assertThat(scenario.awaitCommit(job)).isLessThan(faultFreeMillis + Timing.DEFAULT.silenceMillis());
        assertThat(scenario.tasksRunAt("c")).isEqualTo(ALL_TASKS);
        assertThat(scenario.tasksRunAt("d")).isEmpty();
    }

    @Test
    void aDistantDeadlineStartsNoStandby() {
        scenario.run(scenario.job("night").taking(10_000).withDeadline(240_000));

        assertThat(scenario.tasksRunAt("c")).isEmpty();
    }

    @Test
    void aDeadlineIsMetThoughASiteGoesDarkAtTheLastTask() {
        FakeJob job = scenario.submit(scenario.job("night").taking(10_000).withDeadline(110_000));
        scenario.pass(20_000);
        assertThat(scenario.engine("c").isBusy())
                .as("the standby waits while it can")
                .isFalse();
        scenario.awaitAttempts("a", FIRST_FINAL);
        scenario.pass(9_000);
        scenario.world.network().cut(scenario.site("a"));

        assertThat(scenario.awaitCommit(job)).isBetween(60_000L, 110_000L);
        assertThat(scenario.tasksRunAt("d")).isEmpty();
    }

    @Test
    void aDeadlineThatCannotBeMetIsWarnedOfAndTheJobRunsOn() {
        FakeJob job = scenario.submit(scenario.job("night").taking(10_000).withDeadline(40_000));
        scenario.pass(25_000);

        assertThat(scenario.view("b", job).getWarningsList()).anyMatch(warning -> warning.contains("cannot be met"));
        scenario.awaitCommit(job);
    }

    @Test
    void jobsTakeTurnsAmongTheSites() {
        List<String> active = new ArrayList<>();
        for (int index = 0; index < 12; index++) {
            FakeJob job = scenario.unplacedJob("night-" + index).taking(10);
            scenario.run(job);
            active.addAll(scenario.order(job).subList(0, 2));
        }
        assertThat(active).contains("a", "b", "c", "d");
    }
}
