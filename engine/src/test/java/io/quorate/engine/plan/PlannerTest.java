package io.quorate.engine.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.engine.work.Assignment;
import io.quorate.engine.work.Audit;
import io.quorate.engine.work.Bundle;
import io.quorate.engine.work.OpenedJob;
import io.quorate.engine.work.Outcome;
import io.quorate.engine.work.Report;
import io.quorate.protocol.wire.Attempt;
import io.quorate.protocol.wire.EngineEvent;
import io.quorate.protocol.wire.FailureKind;
import io.quorate.protocol.wire.TaskResult;
import io.quorate.protocol.wire.Trouble;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PlannerTest {
    private static final String JOB = "job";

    private final FakeSite site = new FakeSite();

    private static List<Integer> tasksOf(Assignment assignment) {
        return ((Bundle) assignment.work()).tasks();
    }

    @Test
    void startsTasksInOrderButThoseAskedForAgainFirst() {
        site.join("a1", 1);
        site.open(JOB, 10, 1);
        site.ask(JOB, false, 3, 2, 1);
        site.ask(JOB, true, 9);
        site.finishAll();

        // Task 2 was queued behind the busy core before 9 was asked for.
        assertThat(site.computed()).containsExactly(1, 2, 9, 3);
    }

    @Test
    void addsNothingForATaskThatIsWaitingOrRunning() {
        site.join("a1", 1);
        site.open(JOB, 2, 1);
        site.ask(JOB, false, 0, 1);
        site.ask(JOB, true, 0);
        site.ask(JOB, false, 0, 1);
        site.finishAll();

        assertThat(site.attempts()).extracting(Attempt::getTask).containsExactly(0, 1);
    }

    @Test
    void neitherStartsAReduceWithoutEveryMapNorAMapThatNobodyAskedFor() {
        site.join("a1", 4);
        site.open(JOB, 2, 1);
        site.run(JOB, 0, 2);
        assertThat(site.computed()).containsExactly(0);

        site.run(JOB, 1);
        assertThat(site.computed()).containsExactly(0, 1, 2);
    }

    @Test
    void holdsNewReducesBackWhileAMapIsBeingReplaced() {
        site.join("a1", 4);
        site.open(JOB, 1, 2);
        site.run(JOB, 0);
        site.ask(JOB, false, 1);
        site.ask(JOB, true, 0);
        site.ask(JOB, false, 2);

        assertThat(site.flying).flatMap(PlannerTest::tasksOf).containsExactly(1, 0);
    }

    @Test
    void repeatsAReduceWhoseInputWasSpoiledAndMendedSinceItRan() {
        site.join("a1", 1);
        site.open(JOB, 1, 2);
        site.run(JOB, 0, 1, 2);
        site.spoilNext(0, 1);
        site.rerun(JOB, 0);
        site.rerun(JOB, 0);
        site.events.clear();

        site.run(JOB, 1, 2);

        assertThat(site.attempts()).hasSize(2).allMatch(Attempt::getRepeated);
    }

    @Test
    void keepsTheOldOutputWhenAnAttemptToReplaceItEndsInTrouble() {
        site.join("a1", 1);
        site.open(JOB, 1, 1);
        site.run(JOB, 0);
        site.ask(JOB, true, 0);
        site.end(site.flying.get(0), trouble(0));

        site.run(JOB, 1);

        assertThat(site.computed()).containsExactly(0, 1);
    }

    private static Report trouble(int task) {
        Attempt attempt = Attempt.newBuilder()
                .setJobId(JOB)
                .setTask(task)
                .setTrouble(Trouble.getDefaultInstance())
                .build();
        return new Report.Ran(List.of(new Outcome.Fruitless(attempt)), 1);
    }

    @Test
    void replacesLostOutputsOnlyWhenAReduceNeedsThemAndPausesAfterTrouble() {
        site.join("a1", 1);
        site.open(JOB, 1, 1, 1);
        site.run(JOB, 0, 1);
        site.join("a2", 1);
        site.kill("a1");
        assertThat(site.flying).isEmpty();

        site.ask(JOB, false, 2);
        site.end(site.flying.get(0), trouble(0));
        assertThat(site.flying).isEmpty();
        site.events.clear();
        site.tick(1, "a2");
        site.finishAll();

        assertThat(site.computed()).containsExactly(0, 1, 2);
    }

    @Test
    void putsWhatWasRunningOnADeadMachineOnProbation() {
        site.join("a1", 1);
        site.open(JOB, 2, 1);
        site.ask(JOB, false, 0, 1);
        site.kill("a1");
        site.join("a2", 2);

        assertThat(site.flying)
                .extracting(each -> tasksOf(each) + " " + ((Bundle) each.work()).probation())
                .containsExactly("[0] true", "[1] false");
        assertThat(site.attempts()).isEmpty();
    }

    @Test
    void usesTheOutputsOfAMachineThatWasSilentAndSpeaksAgain() {
        site.join("a1", 1);
        site.open(JOB, 1, 1);
        site.run(JOB, 0);
        site.join("a2", 1);
        site.tick(Fleet.SILENT_AFTER_TICKS - 1, "a2");
        assertThat(site.planner.orders().silentExecutors()).isEmpty();
        site.tick(1, "a2");
        assertThat(site.planner.orders().silentExecutors()).hasSize(1);

        site.tick(1, "a1", "a2");
        site.run(JOB, 1);

        assertThat(site.computed()).containsExactly(0, 1);
    }

    @Test
    void givesUpOnAClusterThatDoesNotReplaceItsLastMachine() {
        site.tick(Fleet.DESERTED_AFTER_TICKS);
        assertThat(site.planner.isDeserted()).isFalse();
        site.join("a1", 1);
        site.tick(1, "a1");
        site.kill("a1");

        site.tick(Fleet.DESERTED_AFTER_TICKS);

        assertThat(site.planner.isDeserted()).isTrue();
    }

    @Test
    void avoidsAMachineOnlyWhileAnotherIsAlive() {
        site.join("a1", 1);
        site.join("a2", 1);
        site.open(JOB, 2, 1);
        site.askAvoiding(JOB, "a1", 0, 1);
        assertThat(site.flying).extracting(each -> each.machine().name()).containsOnly("a2");

        site.kill("a2");
        site.finishAll();

        assertThat(site.attempts()).extracting(Attempt::getMachine).containsExactly("a1", "a1");
    }

    @Test
    void readsSplitsWhereTheyLieButLeavesNoCoreIdle() {
        site.join("a1", 1);
        site.join("a2", 1);
        site.join("a3", 1);
        site.open(JOB, 3, 1);
        site.planner.awaitLocations(site.planner.find(JOB).orElseThrow());
        site.ask(JOB, false, 0, 1, 2);
        assertThat(site.flying).isEmpty();

        site.planner.located(
                site.planner.find(JOB).orElseThrow(), Map.of(0, List.of("a2"), 1, List.of("a1"), 2, List.of("a1")));
        site.step();

        assertThat(site.flying)
                .extracting(each -> each.machine().name() + tasksOf(each))
                .containsExactly("a1[1]", "a2[0]", "a3[2]");
    }

    @Test
    void holdsMapsBackUntilThoseAtTheHeadAreLocated() {
        site.join("a1", 1);
        site.join("a2", 1);
        site.open(JOB, 2, 1);
        OpenedJob job = site.planner.find(JOB).orElseThrow();
        site.planner.awaitLocations(job);
        site.ask(JOB, false, 0, 1);
        site.planner.located(job, Map.of(1, List.of("a1")));
        site.step();
        assertThat(site.flying).isEmpty();

        site.planner.located(job, Map.of(0, List.of("a2")));
        site.step();
        assertThat(site.flying)
                .extracting(each -> each.machine().name() + tasksOf(each))
                .containsExactly("a1[1]", "a2[0]");
    }

    /** Leaves map 0 and its backup flying, in that order. */
    private void letOneOfTenMachinesLag() {
        String[] machines = IntStream.range(0, Runners.MACHINES_PER_BACKUP)
                .mapToObj(index -> "a" + index)
                .toArray(String[]::new);
        List.of(machines).forEach(name -> site.join(name, 1));
        site.open(JOB, 2, 1);
        site.ask(JOB, false, 0, 1, 2);
        site.finish(site.flying.get(1));
        site.tick(5, machines);
        assertThat(site.flying).hasSize(1);
        site.tick(5, machines);
        assertThat(site.flying)
                .extracting(each -> each.machine().name() + tasksOf(each))
                .containsExactly("a0[0]", "a1[0]");
    }

    @Test
    void goesOnWithTheBackupOfALateTaskAndIgnoresTheLoser() {
        letOneOfTenMachinesLag();
        site.finish(site.flying.get(1));
        site.finish(site.flying.get(1));
        assertThat(site.computed()).containsExactly(1, 0, 2);

        site.finishAll();
        assertThat(site.computed()).containsExactly(1, 0, 2);
    }

    @Test
    void waitsForALateTaskWhoseBackupIsLost() {
        letOneOfTenMachinesLag();
        site.end(site.flying.get(1), new Report.Lost());
        assertThat(site.flying).extracting(PlannerTest::tasksOf).containsExactly(List.of(0));

        site.finishAll();
        assertThat(site.computed()).containsExactly(1, 0, 2);
    }

    /** Every run of map 0 is late and ends like this, for as long as another is under way. Returns how many did. */
    private int endEveryLateRunOnALargeSite(Report report) {
        String[] machines = IntStream.range(0, 3 * Runners.MACHINES_PER_BACKUP)
                .mapToObj(index -> "a" + index)
                .toArray(String[]::new);
        List.of(machines).forEach(name -> site.join(name, 1));
        site.open(JOB, 2, 1);
        site.ask(JOB, false, 0, 1);
        site.finish(site.flying.get(1));
        int runs = 0;
        for (boolean backedUp = true; backedUp && runs < machines.length; runs++) {
            site.tick(10, machines);
            backedUp = site.flying.size() > 1;
            site.end(site.flying.get(0), report);
        }
        return runs;
    }

    @Test
    void reportsATaskThatFailsLateInsteadOfBackingItUpForEver() {
        Attempt hang = Attempt.newBuilder()
                .setJobId(JOB)
                .setResult(TaskResult.newBuilder().setFailure(FailureKind.FAILURE_KIND_HANG))
                .build();

        assertThat(endEveryLateRunOnALargeSite(new Report.Ran(List.of(new Outcome.Fruitless(hang)), 0)))
                .isEqualTo(2);
        assertThat(site.attempts()).endsWith(hang);
    }

    @Test
    void losesTwoMachinesAtMostToATaskThatKillsItsJvmLate() {
        assertThat(endEveryLateRunOnALargeSite(new Report.Lost())).isEqualTo(2);
        assertThat(site.flying).singleElement().matches(each -> ((Bundle) each.work()).probation());
    }

    @Test
    void givesALateJobAnEqualShareOfTheCores() {
        site.join("a1", 8);
        site.open("early", 100, 1);
        site.open("late", 100, 1);
        site.ask("early", false, IntStream.range(0, 100).toArray());
        site.ask("late", false, IntStream.range(0, 100).toArray());
        List.copyOf(site.flying).forEach(site::finish);

        assertThat(site.flying)
                .hasSize(10)
                .filteredOn(each -> ((Bundle) each.work()).job().id().equals("late"))
                .hasSize(5);
    }

    @Test
    void remakesABlockThatIsSoundButReachesNoReaderAndBlamesNobody() {
        site.join("a1", 1);
        site.open(JOB, 1, 1);
        site.run(JOB, 0);
        site.join("a2", 1);
        site.ask(JOB, false, 1);
        for (int audit = 0; audit < Complaints.MOST_VAIN_AUDITS; audit++) {
            assertThat(site.events).noneMatch(EngineEvent::hasMended);
            site.complain(site.flying.get(0));
            assertThat(site.flying.get(0).work()).isInstanceOf(Audit.class);
            site.end(site.flying.get(0), new Report.Audited(List.of(), true, ""));
        }
        site.finishAll();

        assertThat(site.events)
                .filteredOn(EngineEvent::hasMended)
                .extracting(event -> event.getMended().getMachineAtFault())
                .containsExactly("");
        assertThat(site.attempts().get(1).getMachine()).isEqualTo("a2");
    }

    @Test
    void answersAReduceWhoseInputIsDamagedEveryTime() {
        site.join("a1", 1);
        site.open(JOB, 1, 1);
        site.run(JOB, 0);
        site.ask(JOB, false, 1);
        for (int complaint = 0; complaint < Complaints.MOST_COMPLAINTS; complaint++) {
            site.complain(site.flying.get(0));
            site.end(site.flying.get(0), new Report.Audited(List.of(0), true, ""));
            site.finish(site.flying.get(0));
        }
        site.complain(site.flying.get(0));

        assertThat(site.flying).isEmpty();
        assertThat(site.attempts()).last().matches(attempt -> attempt.getTask() == 1 && attempt.hasTrouble());
    }

    @Test
    void ignoresWorkFromAnEarlierOpeningOfAJob() {
        site.join("a1", 2);
        site.open(JOB, 1, 1);
        site.ask(JOB, false, 0);
        site.planner.close(JOB);
        site.open(JOB, 1, 1);
        site.finishAll();

        assertThat(site.attempts()).isEmpty();
        assertThat(site.planner.orders().isClosed(1)).isTrue();
        assertThat(site.planner.orders().isClosed(2)).isFalse();
        assertThat(site.planner.orders().isClosed(3)).isFalse();
    }

    @Test
    void givesAReduceFewBlocksAfterNineHundredOfNinetyThousandSmallMapsAreReplaced() {
        site.join("a1", 8);
        site.millisPerTask = 10;
        site.open(JOB, 90_000, 4_000);
        site.run(JOB, IntStream.range(0, 90_000).toArray());
        site.ask(JOB, true, IntStream.range(0, 900).map(each -> 100 * each).toArray());
        site.finishAll();

        site.ask(JOB, false, 90_000);

        assertThat(((Bundle) site.flying.get(0).work()).upstream().sources()).hasSizeLessThan(600);
    }
}
