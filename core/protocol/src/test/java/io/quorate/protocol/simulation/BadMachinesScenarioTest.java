package io.quorate.protocol.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.protocol.simulation.Machine.Defect;
import io.quorate.protocol.wire.EngineEvent;
import io.quorate.protocol.wire.MachineProblems;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Only sites a and b can compute, and each has one bad machine of two. Neither can reproduce a result on another machine,
 * so each votes only once a comparison shows that the other has it too, or its bad machine has shown itself.
 */
class BadMachinesScenarioTest {
    private static final long MINUTE_MILLIS = 60_000;

    private Scenario scenario = new Scenario(World.Shape.of(1, 2), 4);

    @BeforeEach
    void leaveTwoSites() {
        scenario.afflictAll("c", Defect.FULL_DISK);
        scenario.world.network().cut(scenario.site("d"));
    }

    @ParameterizedTest
    @CsvSource({
        "FLIPS_BITS, REPEATS_ERROR",
        "FLIPS_BITS, FULL_DISK",
        "REPEATS_ERROR, REPEATS_ERROR",
        "FULL_DISK, REPEATS_ERROR",
        "FULL_DISK, FULL_DISK"
    })
    void passingErrorsLeaveATryForTheRightResult(Defect atA, Defect atB) {
        machine("a", 0).afflict(atA);
        machine("b", 0).afflict(atB);
        machine("a", 1).afflict(Defect.FLIPS_BITS);
        FakeJob job = scenario.submit(scenario.job("night"));
        scenario.pass(10 * MINUTE_MILLIS);

        machine("a", 1).repair();

        assertCommitsWithin(job, 10 * MINUTE_MILLIS);
    }

    @ParameterizedTest
    @CsvSource({"REPEATS_ERROR, REPEATS_ERROR", "REPEATS_ERROR, FULL_DISK"})
    void sitesThatHaveSpentTheirGuessesOnEachOthersErrorsStillAgree(Defect atA, Defect atB) {
        scenario = new Scenario(World.Shape.of(1, 2), 100);
        leaveTwoSites();

        passingErrorsLeaveATryForTheRightResult(atA, atB);
    }

    @Test
    @ExpectedToFail(
            value = "a site whose other machine only meets trouble does not vote by itself, and the tries are used up",
            withExceptions = AssertionError.class)
    void aLastingErrorAfterThreePassingOnesLeavesATryForTheRightResult() {
        FakeJob job = useUpTheTriesOfSiteA(Defect.FULL_DISK);

        assertCommitsWithin(job, 60 * MINUTE_MILLIS);
    }

    @Test
    @ExpectedToFail(
            value = "a site whose two machines each repeat a result cannot tell a peer's fifth pledge from a guess",
            withExceptions = AssertionError.class)
    void itAlsoDoesIfBothBadMachinesRepeatTheirErrors() {
        FakeJob job = useUpTheTriesOfSiteA(Defect.REPEATS_ERROR);

        assertCommitsWithin(job, 60 * MINUTE_MILLIS);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 8})
    void aMachineInQuarantineGetsAnotherChanceIfAllOthersHaveFullDisks(int machines) {
        quarantineTheFirstMachineOfB(machines);

        scenario.afflictAll("b", Defect.FULL_DISK);
        machine("b", 0).repair();

        assertCommitsWithin(scenario.submit(scenario.job("night")), 20 * MINUTE_MILLIS);
    }

    @Test
    void itAlsoDoesIfTheOtherCannotReadTheInput() {
        quarantineTheFirstMachineOfB(2);

        machine("b", 1).afflict(Defect.CANNOT_READ_INPUT);

        assertCommitsWithin(scenario.submit(scenario.job("night")), 20 * MINUTE_MILLIS);
    }

    @Test
    void itAlsoDoesIfOneOtherErrsAndOneGetsNoTasks() {
        quarantineTheFirstMachineOfB(3);

        machine("b", 1).afflict(Defect.FLIPS_BITS);
        Machine full = machine("b", 2);
        full.alive = false;
        scenario.site("b")
                .fromEngine(EngineEvent.newBuilder()
                        .setMachineProblems(MachineProblems.newBuilder().putByName(full.name, "its disks are full"))
                        .build());

        assertCommitsWithin(scenario.submit(scenario.job("night")), 20 * MINUTE_MILLIS);
    }

    @Test
    void itAlsoDoesIfThreeOthersErr() {
        quarantineTheFirstMachineOfB(4);

        scenario.afflictAll("b", Defect.FLIPS_BITS);
        machine("b", 0).repair();

        assertCommitsWithin(scenario.submit(scenario.job("night")), 20 * MINUTE_MILLIS);
    }

    private void quarantineTheFirstMachineOfB(int machines) {
        scenario = new Scenario(World.Shape.of(1, machines), 16);
        leaveTwoSites();
        machine("b", 0).afflict(Defect.FLIPS_BITS, task -> true, 1);
        scenario.run(scenario.job("earlier"));
        assertThat(scenario.quarantined()).contains(machine("b", 0).name);
    }

    @Test
    void aSiteThatIsMendedFirstKeepsATryForTheNextThoughThreeWereWrong() {
        Stream.of("a", "b", "c").forEach(site -> scenario.afflictAll(site, Defect.FLIPS_BITS));
        FakeJob job = scenario.submit(scenario.job("night"));
        scenario.pass(MINUTE_MILLIS);
        machine("a", 1).repair();
        scenario.pass(20 * MINUTE_MILLIS);
        machine("b", 1).repair();

        assertCommitsWithin(job, 60 * MINUTE_MILLIS);
    }

    @ParameterizedTest
    @EnumSource(names = {"FULL_DISK", "REPEATS_ERROR"})
    void aJobWhoseTriesAreUsedUpGoesOnOnceABadMachineIsMended(Defect atB) {
        FakeJob job = useUpTheTriesOfSiteA(atB);

        machine("b", 0).repair();

        assertCommitsWithin(job, 10 * MINUTE_MILLIS);
    }

    @Test
    void aDisputedTaskThatTakesTurnsWithAFullDiskIsRetriedRarelyAndInSilence() {
        scenario.afflictAll("a", Defect.FLIPS_BITS);
        machine("b", 0).afflict(Defect.FULL_DISK);
        FakeJob job = scenario.submit(scenario.job("night"));
        TrafficMeter traffic = scenario.world.oracle().traffic();
        scenario.pass(33 * MINUTE_MILLIS);
        int attempts = scenario.attempts("b").size();
        long bytes = traffic.bytesOf(job.id());

        scenario.pass(32 * MINUTE_MILLIS);

        assertThat(scenario.attempts("b").size() - attempts).as("two a minute").isLessThan(70);
        assertThat(traffic.bytesOf(job.id()) - bytes).isLessThan(5_000);
    }

    /** In the end each site has one sound machine. */
    private FakeJob useUpTheTriesOfSiteA(Defect atB) {
        scenario.afflictAll("a", Defect.FLIPS_BITS);
        machine("b", 0).afflict(atB);
        FakeJob job = scenario.submit(scenario.job("night"));
        scenario.pass(5 * MINUTE_MILLIS);
        machine("a", 0).afflict(Defect.REPEATS_ERROR);
        scenario.pass(5 * MINUTE_MILLIS);
        machine("a", 1).repair();
        return job;
    }

    private Machine machine(String site, int index) {
        return scenario.engine(site).machines().get(index);
    }

    private void assertCommitsWithin(FakeJob job, long millis) {
        assertThat(scenario.world.timeline().runUntil(() -> scenario.hasEnded(job), millis))
                .as("the job has ended")
                .isTrue();
        scenario.awaitCommit(job);
    }
}
