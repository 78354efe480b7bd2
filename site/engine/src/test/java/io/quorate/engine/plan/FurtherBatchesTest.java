package io.quorate.engine.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.engine.model.OutputSnapshot;
import io.quorate.protocol.wire.EngineEvent;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A run on a machine of one core goes on with further batches, so that it writes few files. */
class FurtherBatchesTest {
    private final FakeSpark spark = new FakeSpark();
    private FakeSpark.SparkTask run;

    /** Of six maps, each a batch, the first has ended and the same run has the second. */
    @BeforeEach
    void endTheFirstBatch() {
        spark.roomInMaps = 4;
        spark.join("a1", 1);
        spark.open(7, 1);
        spark.ask(false, 0, 1, 2, 3, 4, 5);
        run = spark.startNext();
        spark.make(run::advance);
        assertThat(run.task()).isEqualTo(1);
    }

    @Test
    void aFileHasAsManyMapsAsFitInMemory() {
        spark.finishAll();
        assertThat(filesThatTheReduceReads()).containsExactly(List.of(0, 1, 2, 3), List.of(4, 5), List.of(6));
        assertThat(spark.computed()).containsExactly(0, 1, 2, 3, 4, 5, 6, 7);
    }

    @Test
    void theRunGivesItsCoreBackWhileAnotherStageWaits() {
        spark.ask(true, 6);
        assertThat(filesThatTheReduceReads()).startsWith(List.of(0, 1));
    }

    @Test
    void aMachineInQuarantineGetsNoFurtherBatch() {
        spark.join("a2", 1);
        spark.planner.quarantine(List.of("a1"));
        spark.make(run::advance);
        assertThat(filesThatTheReduceReads()).startsWith(List.of(0, 1));
    }

    @Test
    void aRetryComputesAllBatchesOfTheFailedRun() {
        spark.make(run::advance);
        run.fail();
        assertThat(spark.startNext().taskBatch.tasks()).containsExactly(0, 1, 2);
        assertThat(filesThatTheReduceReads()).flatMap(file -> file).containsExactlyInAnyOrder(0, 1, 2, 3, 4, 5, 6);
        assertThat(spark.events).as("no reduce had to find one missing").noneMatch(EngineEvent::hasMended);
    }

    private List<List<Integer>> filesThatTheReduceReads() {
        spark.run(6, 7);
        return spark.stages.get(spark.stages.size() - 1).input().wanted().sources().stream()
                .map(OutputSnapshot.Source::tasks)
                .toList();
    }
}
