package io.quorate.protocol.simulation;

import static io.quorate.protocol.simulation.Scenario.FIRST_FINAL;
import static io.quorate.protocol.simulation.Scenario.FIRST_REDUCE;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.protocol.simulation.Machine.Defect;
import io.quorate.protocol.wire.Attempt;
import io.quorate.protocol.wire.FailureKind;
import io.quorate.protocol.wire.Proposal;
import io.quorate.protocol.wire.Signed;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StallScenarioTest {
    private static final long TEN_MINUTES_MILLIS = 600_000;

    private final Scenario scenario = new Scenario();

    @Test
    void withTwoDarkSitesTheJobStallsQuietlyAndFinishesAfterRepair() {
        FakeJob job = scenario.submit(scenario.job("night"));
        scenario.awaitAttempts("a", 4);
        scenario.world.network().cut(scenario.site("b"));
        scenario.world.network().cut(scenario.site("d"));
        scenario.pass(60_000);
        assertThat(scenario.view("a", job).getStallReason()).contains("needs 3 of the 4 sites", "b, d");

        assertQuietForTenMinutes(job, 0);

        long repairedAtMillis = scenario.nowMillis();
        scenario.world.network().reconnect(scenario.site("d"));
        scenario.awaitCommit(job);
        assertThat(scenario.nowMillis() - repairedAtMillis).isLessThan(10_000);
    }

    @Test
    void withThreeWrongSitesTheJobStallsQuietlyAndFinishesAfterRepair() {
        Stream.of("a", "b", "d").forEach(site -> scenario.afflictAll(site, Defect.REPEATS_ERROR));
        FakeJob job = scenario.submit(scenario.job("night"));
        scenario.pass(120_000);
        assertThat(scenario.view("c", job).getStallReason()).contains("map 0", "a, b, c, d", "mend");

        // One probe at each site every half minute.
        assertQuietForTenMinutes(job, 4 * 21);

        long repairedAtMillis = scenario.nowMillis();
        scenario.engine("d").machines().forEach(Machine::repair);
        scenario.awaitCommit(job);
        assertThat(scenario.nowMillis() - repairedAtMillis).isLessThan(60_000);
    }

    @Test
    void aMendedSiteRedoesAllItsStuckTasksAtOnceNotOneForEachProbe() {
        World.Shape oneMachine = World.Shape.of(1, 1);
        Scenario plain = new Scenario(oneMachine, 200);
        long faultFreeMillis = plain.run(plain.job("night"));

        Scenario stalled = new Scenario(oneMachine, 200);
        Stream.of("a", "b", "d").forEach(site -> stalled.afflictAll(site, Defect.REPEATS_ERROR));
        FakeJob job = stalled.submit(stalled.job("night"));
        stalled.pass(10 * faultFreeMillis);
        long repairedAtMillis = stalled.nowMillis();
        stalled.engine("d").machines().forEach(Machine::repair);
        stalled.awaitCommit(job);

        // The wait for the next probe, and then one run.
        assertThat(stalled.nowMillis() - repairedAtMillis).isLessThan(30_000 + faultFreeMillis * 3 / 2);
    }

    @Test
    void soDoTwoSitesThatAreMendedTogetherAndProbeInStep() {
        World.Shape tenMachines = World.Shape.of(1, 10);
        Scenario plain = new Scenario(tenMachines, 200);
        long faultFreeMillis = plain.run(plain.job("night"));

        Scenario stalled = new Scenario(tenMachines, 200);
        Stream.of("a", "b", "c", "d").forEach(site -> stalled.afflictAll(site, Defect.FLIPS_BITS));
        FakeJob job = stalled.submit(stalled.job("night"));
        stalled.pass(600_000);
        long repairedAtMillis = stalled.nowMillis();
        Stream.of("a", "b").forEach(site -> stalled.engine(site).machines().forEach(Machine::repair));
        stalled.awaitCommit(job);

        assertThat(stalled.nowMillis() - repairedAtMillis).isLessThan(30_000 + faultFreeMillis * 3 / 2);
    }

    @Test
    void withTwoSitesThatHangOnOneTaskTheJobEndsOrSaysWhyNot() {
        Stream.of("a", "b")
                .forEach(site -> Setting.afflict(scenario, site, Defect.NEVER_FINISHES, task -> task == FIRST_FINAL));
        FakeJob job = scenario.submit(scenario.job("night"));
        scenario.pass(6 * TEN_MINUTES_MILLIS);

        assertThat(scenario.world.federation().sites())
                .as("sites that give a reason, an hour after the job's last progress")
                .anyMatch(site -> scenario.hasEnded(job)
                        || !scenario.view(site, job).getStallReason().isEmpty());
    }

    @Test
    void twoWrongSitesAreOutvotedWhileTwoOthersAgree() {
        Stream.of("a", "b").forEach(site -> scenario.afflictAll(site, Defect.REPEATS_ERROR));

        scenario.run(scenario.job("night"));
    }

    @ParameterizedTest
    @ValueSource(ints = {3, FIRST_REDUCE, FIRST_FINAL})
    void aNondeterministicJobIsReportedAndNobodyIsBlamed(int task) {
        FakeJob job = scenario.submit(scenario.job("night").nondeterministicAt(task));
        scenario.pass(90_000);

        for (String site : scenario.world.federation().sites()) {
            assertThat(scenario.view(site, job).getStallReason())
                    .contains("nondeterministic", job.layout().describe(task));
            assertThat(scenario.tasksRunAt(site).stream().filter(each -> each == task))
                    .hasSizeLessThan(10);
        }
        assertQuietForTenMinutes(job, 4 * 21);
        scenario.world.client().cancel(job.id(), false);
        assertThat(scenario.outcome(job).hasCancelled()).isTrue();
        assertThat(scenario.quarantined()).isEmpty();
        assertThat(scenario.world.federation().sites())
                .allMatch(site -> scenario.distrustedBy(site).isEmpty());
    }

    @ParameterizedTest
    @ValueSource(ints = {3, FIRST_FINAL})
    void anExceptionFailsTheJobAfterThreeTriesAtEachActiveSite(int task) {
        Proposal outcome = scenario.outcome(
                scenario.submit(scenario.job("night").failingAt(task, FailureKind.FAILURE_KIND_EXCEPTION)));

        assertThat(outcome.getFailed().getStatementsCount()).isEqualTo(2);
        assertThat(scenario.attempts("a").stream()
                        .filter(each -> each.getTask() == task)
                        .map(Attempt::getMachine))
                .hasSize(3)
                .contains("a1", "a2");
        assertThat(scenario.tasksRunAt("c")).isEmpty();
        assertThat(scenario.quarantined()).isEmpty();
    }

    @Test
    void invalidInputFailsTheJobThoughOneActiveSiteHasOnlyBadMachines() {
        scenario.afflictAll("a", Machine.Defect.THROWS);
        FakeJob job = scenario.job("night").failingAt(FIRST_FINAL, FailureKind.FAILURE_KIND_INVALID_INPUT);

        Proposal outcome = scenario.outcome(scenario.submit(job));

        assertThat(outcome.getFailed().getStatementsList())
                .extracting(Signed::getSigner)
                .hasSizeGreaterThan(1)
                .doesNotContain("a");
    }

    @Test
    void aTaskThatKillsItsJvmTakesThreeSitesToFailItsJobAndSparesTheOthers() {
        FakeJob killer = scenario.submit(scenario.job("killer").failingAt(3, FailureKind.FAILURE_KIND_DEAD_JVM));
        scenario.run(scenario.job("bystander"));

        assertThat(scenario.outcome(killer).getFailed().getStatementsCount()).isGreaterThanOrEqualTo(3);
        assertThat(scenario.world.federation().sites())
                .allMatch(site -> scenario.distrustedBy(site).isEmpty());
    }

    @Test
    void aBadMachinesOwnExceptionDoesNotKeepAFailingJobFromEnding() {
        scenario.world.nodes().forEach(node -> node.engine().machines().get(0).afflict(Defect.THROWS));
        FakeJob job = scenario.job("night").failingAt(3, FailureKind.FAILURE_KIND_HANG);

        assertThat(scenario.outcome(scenario.submit(job)).hasFailed()).isTrue();
    }

    @Test
    void aQuarantineEndsWhenItLeavesNoMachineThatCanDoTheWork() {
        scenario.strikeOnce("a", 1, Defect.FLIPS_BITS);
        scenario.run(scenario.job("night"));
        List<String> quarantined = scenario.quarantined();
        for (Machine machine : scenario.engine("a").machines()) {
            if (!quarantined.contains(machine.name)) {
                machine.afflict(Defect.FULL_DISK);
            }
        }
        scenario.world.network().cut(scenario.site("c"));
        scenario.afflictAll("d", Defect.FULL_DISK);

        scenario.run(scenario.job("next"));
        assertThat(quarantined).hasSize(1);
        assertThat(scenario.quarantined()).isEmpty();
    }

    private void assertQuietForTenMinutes(FakeJob job, int mostAttempts) {
        int attemptsBefore = totalAttempts();
        long bytesBefore = scenario.world.oracle().traffic().totalBytes();
        scenario.pass(TEN_MINUTES_MILLIS);

        assertThat(scenario.hasEnded(job)).isFalse();
        assertThat(totalAttempts() - attemptsBefore).isLessThanOrEqualTo(mostAttempts);
        assertThat(scenario.world.oracle().traffic().totalBytes() - bytesBefore)
                .as("a kilobyte a second on all links together, heartbeats included")
                .isLessThan(TEN_MINUTES_MILLIS);
    }

    private int totalAttempts() {
        return scenario.world.nodes().stream()
                .mapToInt(node -> node.engine().computed().size())
                .sum();
    }
}
