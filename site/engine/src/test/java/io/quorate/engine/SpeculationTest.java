package io.quorate.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.protocol.wire.EngineCommand;
import io.quorate.protocol.wire.Machines;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A task that would never end on machine a1 of a real cluster. */
class SpeculationTest {
    private static StandaloneCluster cluster;
    private static Rig rig;

    @BeforeAll
    static void start(@TempDir Path folder) throws Exception {
        cluster = new StandaloneCluster(folder.resolve("spark"));
        cluster.start(2, "a1", "a2");
        rig = cluster.startEngine(folder, "spark.quorate.machinesPerSpeculation=1");
        rig.awaitMachines("a1", "a2");
    }

    @AfterAll
    static void stop() throws IOException {
        cluster.close();
        rig.close();
    }

    private static void quarantine(String... machines) {
        rig.send(EngineCommand.newBuilder().setQuarantine(Machines.newBuilder().addAllNames(List.of(machines))));
    }

    /** Machine a2 is let in only when the slow task has begun on a1, and the round's other tasks have ended there. */
    private static void runWithOneSlowTask(TestJob job, int round, int slow) throws Exception {
        job.arm(slow, "HOLD");
        job.arm(slow, "SLOW_ON_a1");
        quarantine("a2");
        job.ask(job.round(round), false);
        assertThat(job.awaitHeld(slow)).isEqualTo("a1");
        job.await(job.round(round).stream().filter(task -> task != slow).toList());
        Files.delete(job.fault(slow, "HOLD"));
        quarantine();
        job.await(List.of(slow));
        assertThat(job.latest.get(slow).getMachine()).isEqualTo("a2");
    }

    @Test
    void aLateTaskOfAnyRoundEndsOnAnotherMachineAndNothingElseRunsTwice() throws Exception {
        TestJob job = new TestJob(rig, "late", 4, TestJob.ordinaryFiles(96));

        // The first batch is maps 0 to 2, so the stopped run holds outputs that the reduces need.
        runWithOneSlowTask(job, 0, 2);
        runWithOneSlowTask(job, 1, job.layout.first(1));
        runWithOneSlowTask(job, 2, job.layout.first(2));

        job.assertRightAndNeverFailed();
        assertThat(job.computed()).containsExactlyInAnyOrderElementsOf(job.all());
    }
}
