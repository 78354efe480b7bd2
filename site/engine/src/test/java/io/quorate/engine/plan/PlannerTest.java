package io.quorate.engine.plan;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.quorate.engine.model.AttemptOutcome;
import io.quorate.engine.model.MachineInfo;
import io.quorate.engine.model.OutputSnapshot;
import io.quorate.engine.model.ProbeResult;
import io.quorate.engine.model.ShuffleId;
import io.quorate.engine.model.TaskBatch;
import io.quorate.engine.plan.JobStages.Next;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.StageGraph;
import io.quorate.protocol.wire.Attempt;
import io.quorate.protocol.wire.EngineEvent;
import io.quorate.protocol.wire.OpenJob;
import io.quorate.protocol.wire.RunTasks;
import io.quorate.protocol.wire.Specification;
import io.quorate.protocol.wire.TaskResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The orders of events that a real Spark gives too rarely to test. Each test plays Spark's part. */
class PlannerTest {
    private static final int MAPS = 64;
    private static final int REDUCE = MAPS;
    private static final Specification SPECIFICATION =
            Specification.newBuilder().setMaps(MAPS).addPartitions(2).build();

    private final Planner planner = new Planner();
    private final List<TaskSet> stages = new ArrayList<>();
    private final List<EngineEvent> events = new ArrayList<>();
    private JobStages job;
    private long lastRun;

    @BeforeEach
    void openAJobOnTwoMachines() {
        hearFromBothMachines();
        planner.open(
                OpenJob.newBuilder()
                        .setJobId("job")
                        .setSpecification(SPECIFICATION)
                        .build(),
                List.of());
        job = planner.find(1).orElseThrow();
        ask(false, IntStream.range(0, MAPS + 2).boxed().toList());
    }

    private void hearFromBothMachines() {
        for (String name : List.of("a1", "a2")) {
            ProbeResult passed = new ProbeResult(ProbeResult.Finding.PASSED, "");
            planner.heartbeat(new Heartbeat(new MachineInfo(name, name, name, 1), false, false, List.of(passed)));
        }
    }

    private void ask(boolean again, List<Integer> tasks) {
        planner.run(RunTasks.newBuilder()
                .setJobId("job")
                .setAgain(again)
                .addAllTasks(tasks)
                .build());
        step();
    }

    /** Returns the latest stage. */
    private TaskSet step() {
        PlannerEffects effects = planner.step();
        stages.addAll(effects.stages());
        events.addAll(effects.events());
        return Iterables.getLast(stages);
    }

    private TaskBatch start(TaskSet stage, int batch, String machine) {
        return job.start(stage.number(), batch, ++lastRun, machine)
                .orElseThrow()
                .taskBatch();
    }

    /** Each run gives a task another digest. */
    private TaskReport computed(int task, long run) {
        TaskResult.Builder result = TaskResult.newBuilder().setDigest(digest(task, run));
        Attempt attempt = Attempt.newBuilder().setTask(task).setResult(result).build();
        StageGraph layout = job.job().layout();
        return new TaskReport.Computed(List.of(attempt), new SegmentSums(layout, layout.roundOf(task)));
    }

    private static ByteString digest(int task, long run) {
        return ByteString.copyFromUtf8(task + " in " + run);
    }

    private void run(TaskSet stage, int batch, String machine) {
        start(stage, batch, machine).tasks().forEach(task -> job.taskEnded(lastRun, computed(task, lastRun)));
        job.runEnded(lastRun, true);
    }

    /** Returns the latest stage. */
    private TaskSet runOnA1(TaskSet stage) {
        IntStream.range(0, stage.batches().size()).forEach(batch -> run(stage, batch, "a1"));
        job.stageEnded(stage.number(), Optional.empty());
        return step();
    }

    private static List<Integer> tasksOf(TaskSet stage) {
        return stage.batches().stream().flatMap(List::stream).toList();
    }

    private List<Attempt> attempts() {
        step();
        return events.stream()
                .filter(EngineEvent::hasAttempt)
                .map(EngineEvent::getAttempt)
                .toList();
    }

    @Test
    void aReplacedMapAddsOneShuffleAndNoReduceStartsOnTheOldOutput() {
        TaskSet reduces = runOnA1(stages.get(0));
        ask(true, List.of(5));
        TaskSet replacement = step();

        assertThat(start(reduces, 0, "a1").tasks()).isEmpty();
        TaskSet again = runOnA1(replacement);

        assertThat(tasksOf(again)).containsExactly(REDUCE, REDUCE + 1);
        assertThat(again.input().shuffles()).map(ShuffleId::stage).containsExactly(0, replacement.number());
        assertThat(again.input().wanted().sources())
                .filteredOn(source -> source.tasks().contains(5))
                .extracting(OutputSnapshot.Source::run)
                .containsExactly(lastRun);
    }

    @Test
    void whatSparkRecomputesIsReportedAndIsWhatLaterReducesSayTheyConsumed() {
        TaskSet reduces = runOnA1(stages.get(0));
        run(stages.get(0), 0, "a2");
        assertThat(start(reduces, 0, "a1").tasks()).isEmpty();
        runOnA1(step());

        List<ByteString> latest = IntStream.range(0, MAPS)
                .mapToObj(task -> attempts().stream()
                        .filter(attempt -> attempt.getTask() == task)
                        .reduce((earlier, later) -> later)
                        .orElseThrow()
                        .getResult()
                        .getDigest())
                .toList();
        assertThat(attempts()).filteredOn(attempt -> attempt.getTask() == 0).hasSize(2);
        assertThat(Iterables.getLast(attempts()).getConsumed()).isEqualTo(Digests.lineage(latest));
    }

    @Test
    void sparkDoesNotRecomputeAnOutputThatHasBeenReplaced() {
        runOnA1(stages.get(0));
        ask(true, List.of(1));
        runOnA1(step());

        assertThat(start(stages.get(0), 0, "a2").tasks()).containsExactly(0, 2, 3);
    }

    @Test
    void aRunThatSparkHasGivenUpCannotReportOrStartAgain() {
        start(stages.get(0), 0, "a1");
        TaskBatch retry = start(stages.get(0), 0, "a2");

        assertThat(job.taskEnded(1, computed(0, 1))).isEqualTo(Next.FAIL);
        assertThat(job.start(0, 0, 1, "a1")).isEmpty();
        assertThat(attempts()).isEmpty();
        assertThat(retry.isolated()).as("it may have killed its JVM").isTrue();
    }

    @Test
    void aRunThatFailedWithoutKillingItsJvmIsRetriedInTheExecutor() {
        start(stages.get(0), 0, "a1");
        job.runEnded(lastRun, false);

        assertThat(start(stages.get(0), 0, "a2").isolated()).isFalse();
    }

    @Test
    void aSlowTaskHoldsNoOtherBack() {
        start(stages.get(0), 0, "a1");
        IntStream.range(0, 6).forEach(tick -> planner.tick());

        assertThat(step().batches()).hasSize(MAPS - 1).doesNotContain(List.of(0));
        assertThat(job.taskEnded(lastRun, computed(0, lastRun))).isEqualTo(Next.FINISH);
    }

    /** Returns the stage of a job whose maps are as large as the target's, in batches of four. */
    private TaskSet openJobOfLargeMaps() {
        planner.close("job"::equals);
        Specification large = SPECIFICATION.toBuilder()
                .setSplitBytes(667_000_000)
                .setPartitions(0, 4_000)
                .build();
        planner.open(
                OpenJob.newBuilder().setJobId("job").setSpecification(large).build(), List.of());
        job = planner.find(2).orElseThrow();
        ask(false, IntStream.range(0, MAPS).boxed().toList());
        assertThat(step().batches().get(0)).hasSize(4);
        return step();
    }

    private void waitSeconds(int seconds) {
        for (int tick = 0; tick < 2 * seconds; tick++) {
            hearFromBothMachines();
            planner.tick();
        }
    }

    @Test
    void largeMapsShareTheirBlocksThoughADiskMakesEachTakeFourteenSeconds() {
        start(openJobOfLargeMaps(), 0, "a1");
        for (int map = 0; map < 3; map++) {
            waitSeconds(14);
            assertThat(job.taskEnded(lastRun, computed(map, lastRun))).isEqualTo(Next.RUN_NEXT_TASK);
        }
    }

    @Test
    void aLargeMapThatTakesFarLongerThanTheOthersHoldsNoneBack() {
        start(openJobOfLargeMaps(), 0, "a1");
        waitSeconds(2);
        job.taskEnded(lastRun, computed(0, lastRun));
        waitSeconds(14);
        assertThat(job.taskEnded(lastRun, computed(1, lastRun))).isEqualTo(Next.FINISH);
    }

    @Test
    void batchesShrinkOnlyToWhatFitsInMemory() {
        start(openJobOfLargeMaps(), 0, "a1");
        IntStream.range(0, 3).forEach(map -> job.taskEnded(lastRun, computed(map, lastRun)));
        job.runEnded(lastRun, true);
        assertThat(step().batches().get(0)).containsExactly(3, 4, 5);
    }

    @Test
    void aMachineThatIsQuarantinedInMidStageGetsNoFurtherTask() {
        run(stages.get(0), 0, "a1");
        planner.quarantine(List.of("a1"));

        assertThat(start(stages.get(0), 1, "a1").tasks()).isEmpty();
        assertThat(step().machines()).extracting(MachineInfo::name).containsExactly("a2");
        assertThat(tasksOf(step())).hasSize(MAPS - 4);
    }

    @Test
    void everyTaskOfAStageThatSparkGivesUpIsAnswered() {
        run(stages.get(0), 0, "a1");
        job.stageEnded(0, Optional.of("no space left"));

        assertThat(attempts()).hasSize(MAPS).filteredOn(Attempt::hasTrouble).hasSize(MAPS - 4);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void theyLackScratchIfAnExecutorMetAFullDiskWhateverSparkSays(boolean isFull) {
        start(stages.get(0), 0, "a1");
        planner.executorRemoved("a2");
        planner.diskFailed(1, lastRun, "a disk has failed", isFull);
        job.runEnded(lastRun, false);
        job.stageEnded(0, Optional.of(isFull ? "a task failed" : "No space left on device"));

        assertThat(attempts())
                .hasSize(MAPS)
                .allMatch(attempt -> attempt.getTrouble().getScratchFull() == isFull);
    }

    @Test
    void aRecomputationThatSparkAbandonsIsSubmittedAnew() {
        TaskSet reduces = runOnA1(stages.get(0));
        start(stages.get(0), 0, "a2");
        job.runEnded(lastRun, false);
        job.stageEnded(reduces.number(), Optional.of("its parent failed"));

        assertThat(tasksOf(step())).containsExactly(0, 1, 2, 3);
    }

    @Test
    void aRecomputationThatStartsAfterSparkHasAbandonedItHoldsNoTask() {
        TaskSet reduces = runOnA1(stages.get(0));
        job.stageEnded(reduces.number(), Optional.of("its parent failed"));

        job.start(0, 0, ++lastRun, "a2");
        job.runEnded(lastRun, false);
        ask(false, List.of(REDUCE));

        assertThat(tasksOf(step())).containsExactly(REDUCE);
    }

    @Test
    void aMachineThatIsReleasedInMidStageGetsTasksAgain() {
        planner.quarantine(List.of("a1"));
        start(stages.get(0), 0, "a1");
        assertThat(step().machines()).extracting(MachineInfo::name).containsExactly("a2");

        planner.quarantine(List.of());
        planner.tick();

        assertThat(step().machines()).isEmpty();
        assertThat(tasksOf(step())).hasSize(MAPS);
    }

    @Test
    void noTaskWaitsForABusyMachineThatItMustNowAvoid() {
        planner.quarantine(List.of("a1"));
        start(stages.get(0), 0, "a1");
        step();

        planner.quarantine(List.of("a2"));
        planner.tick();

        assertThat(step().machines()).extracting(MachineInfo::name).containsExactly("a1");
    }

    @Test
    void aMachineThatFailsABatchTwiceIsAvoidedForAWhile() {
        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(start(stages.get(0), 0, "a1").tasks()).isNotEmpty();
            job.runEnded(lastRun, false);
        }

        assertThat(start(stages.get(0), 0, "a1").tasks()).isEmpty();
        assertThat(step().machines()).extracting(MachineInfo::name).containsExactly("a2");

        for (int tick = 0; tick < 200; tick++) {
            hearFromBothMachines();
            planner.tick();
        }
        assertThat(step().machines()).isEmpty();
    }

    @Test
    void aMachineThatCannotFetchItsInputTwiceIsNotAvoided() {
        TaskSet reduces = runOnA1(stages.get(0));
        for (int attempt = 0; attempt < 2; attempt++) {
            start(reduces, 0, "a2");
            job.runFailedToFetch(lastRun);
        }

        assertThat(start(reduces, 0, "a2").tasks()).isNotEmpty();
    }

    @Test
    void damageThatOnlyOneReaderSeesBlamesNobody() {
        start(runOnA1(stages.get(0)), 0, "a2");
        job.taskEnded(lastRun, new TaskReport.NoOutput(new AttemptOutcome.DamagedSegment(0, "damaged")));

        assertThat(step().machines()).extracting(MachineInfo::name).containsExactly("a1");
        runOnA1(step());
        assertThat(events).noneMatch(EngineEvent::hasMended);
        assertThat(Iterables.getLast(attempts()).getTask()).isEqualTo(REDUCE);
    }
}
