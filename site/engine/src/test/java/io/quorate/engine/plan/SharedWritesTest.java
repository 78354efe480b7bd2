package io.quorate.engine.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.engine.model.AttemptOutcome;
import io.quorate.engine.model.OutputSnapshot;
import io.quorate.protocol.wire.EngineEvent;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Output that a run has left to another is read from that run's file, or else made again. */
class SharedWritesTest {
    private final FakeSpark spark = new FakeSpark();
    private FakeSpark.SparkTask writer;

    /** Map 0 has ended and left its output, map 1 runs on the same machine, and the reduce waits. */
    @BeforeEach
    void leaveAnOutput() {
        spark.join("a1", 2);
        spark.open(2, 1);
        spark.ask(false, 0, 1, 2);
        spark.startAll();
        writer = spark.running.get(1);
        spark.make(spark.running.get(0)::advance);
        spark.startAll();
        assertThat(spark.computed()).containsExactly(0);
    }

    @Test
    void aReduceReadsBothMapsFromOneFile() {
        spark.finishAll();
        assertThat(spark.computed()).containsExactly(0, 1, 2);
        assertThat(spark.stages.get(1).input().wanted().sources())
                .containsExactly(new OutputSnapshot.Source(writer.id, List.of(0, 1)));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theOutputIsMadeAgainIfItsWriterFails(boolean whileWriting) {
        if (whileWriting) {
            assertThat(spark.planner.find(FakeSpark.JOB).orElseThrow().startsWriting(writer.id))
                    .hasSize(1);
        }
        writer.fail();
        spark.finishAll();
        assertThat(spark.computed()).containsExactlyInAnyOrder(0, 0, 1, 2);
        assertThat(spark.events).as("no reduce had to find it missing").noneMatch(EngineEvent::hasMended);
    }

    @Test
    void aDamagedSegmentCostsOnlyTheMapsOfItsOwnRun() {
        spark.make(writer::advance);
        spark.startNext().end(new AttemptOutcome.DamagedSegment(0, "as scripted"));
        spark.finishAll();
        assertThat(spark.computed()).containsExactly(0, 1, 0, 2);
    }
}
