package io.quorate.engine.plan;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.quorate.protocol.wire.RunTasks;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** When the engine holds Spark's cores, and when it gives them back. */
class SlotSupplyTest {
    private FakeSpark spark = new FakeSpark();

    private void openAJob() {
        spark.join("a1", 2);
        spark.join("a2", 2);
        spark.open(8, 1);
    }

    private List<Integer> slotsAfterAWhile() {
        spark.tick(SlotSupply.LINGER_TICKS);
        spark.startAll();
        return Stream.of("a1", "a2").map(spark::machine).map(spark::slotsAt).toList();
    }

    @Test
    void everyCoreIsHeldWhileOneTaskRunsAndNoneAfterwards() {
        openAJob();
        spark.ask(false, 0);
        spark.startAll();
        assertThat(slotsAfterAWhile()).containsExactly(2, 2);

        spark.finishAll();
        assertThat(slotsAfterAWhile()).containsExactly(0, 0);
        spark.run(1);
        assertThat(spark.computed()).containsExactly(0, 1);
        assertThat(spark.requests).map(SlotRequest::slots).containsExactly(4, 4);
    }

    @Test
    void anExpectedJobFindsItsSlotsAndOneThatNeverComesHoldsThemOnlyForAWhile() {
        openAJob();
        spark.planner.expect("never");
        spark.tick(1);
        spark.startAll();
        assertThat(spark.slotsAt(spark.machine("a1"))).isEqualTo(2);
        assertThat(slotsAfterAWhile()).containsExactly(0, 0);

        spark.planner.expect("job");
        spark.tick(1);
        spark.startAll();
        spark.run(0);
        assertThat(spark.requests).map(SlotRequest::jobs).containsExactly(List.of("never"), List.of("job"));
    }

    @Test
    void anExpectedJobTakesNoCoreFromHashingOrUnderDynamicAllocation() {
        openAJob();
        spark.planner.setHashing(true);
        spark.planner.expect("job");
        spark.tick(1);
        assertThat(spark.requests).isEmpty();

        spark = new FakeSpark(
                new Planner(Optional.of(new ExecutorDemand(Duration.ofMinutes(10), Duration.ofMinutes(1))), 1));
        openAJob();
        spark.planner.expect("job");
        spark.tick(1);
        assertThat(spark.requests).isEmpty();
    }

    @Test
    void anExecutorThatJoinsLaterGetsSlots() {
        openAJob();
        spark.ask(false, IntStream.range(0, 8).toArray());
        spark.startAll();
        spark.join("a3", 3);
        spark.startAll();

        assertThat(spark.runsAt(spark.machine("a3"))).hasSize(3);
    }

    @Test
    void whileFilesAreHashedEachBatchGivesItsCoreBackAndTheJobStillEnds() {
        openAJob();
        spark.ask(false, IntStream.range(0, 9).toArray());
        spark.startAll();
        spark.planner.setHashing(true);
        FakeSpark.Run run = spark.running.get(0);
        spark.make(run::advance);
        spark.make(Iterables.getLast(spark.moves()));
        assertThat(spark.slotsAt(run.machine)).isOne();

        for (int tick = 0; tick < 2; tick++) {
            spark.finishAll();
            spark.tick(1);
        }
        spark.finishAll();
        assertThat(spark.computed()).hasSize(9);
    }

    @Test
    void underDynamicAllocationOnlyAHolderOfOutputsKeepsASlotAndOnlyWhileItsJobIsOpen() {
        spark = new FakeSpark(
                new Planner(Optional.of(new ExecutorDemand(Duration.ofMinutes(10), Duration.ofMinutes(1))), 1));
        openAJob();
        spark.ask(RunTasks.newBuilder().addAvoidMachines("a1"), 0);
        spark.finishAll();
        assertThat(slotsAfterAWhile()).containsExactly(0, 1);

        spark.planner.close(id -> true);
        assertThat(slotsAfterAWhile()).containsExactly(0, 0);
    }
}
