package io.quorate.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.protocol.wire.EngineEvent;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A real cluster. No pull ever times out, so only the engine can free a reduce from a silent machine. */
class SilentMachineTest {
    @Test
    void reducesThatWaitForAPausedMachineStartAgainAndNothingCountsAsDamaged(@TempDir Path folder) throws Exception {
        try (StandaloneCluster cluster = new StandaloneCluster(folder.resolve("spark"))) {
            cluster.start(3, "a1", "a2");
            try (Rig rig = cluster.startEngine(folder)) {
                rig.awaitMachines("a1", "a2");
                TestJob job = new TestJob(rig, "paused", 3, TestJob.ordinaryFiles(4));
                job.ask(job.round(0), false, "a1");
                job.await(job.round(0));

                job.run(job.layout.first(1), false, "a1");

                pause(cluster.workerOf("a2"));
                pause(cluster.executorOf("a2"));
                job.ask(job.round(1), true, "a2");
                job.await(job.round(1));
                job.run(job.round(2));

                job.assertRightAndNeverFailed();
                assertThat(job.computed()).filteredOn(job.round(0)::contains).hasSize(2 * 4);
                assertThat(rig.events).noneMatch(EngineEvent::hasMended);
            }
        }
    }

    @Test
    void aSuspectsMapsAreMadeAgainThoughItIsNeverGivenUpAndTheJobGoesOnWhenItWakes(@TempDir Path folder)
            throws Exception {
        try (StandaloneCluster cluster = new StandaloneCluster(folder.resolve("spark"))) {
            cluster.start(3, "a1", "a2");
            try (Rig rig = cluster.startEngine(
                    folder,
                    "spark.quorate.machinesPerSpeculation=2",
                    "spark.network.timeout=1h",
                    "spark.storage.blockManagerHeartbeatTimeoutMs=1h")) {
                rig.awaitMachines("a1", "a2");
                TestJob job = new TestJob(rig, "suspected", 2, TestJob.ordinaryFiles(2));
                job.run(job.round(0));
                // A crowded host can make the machine seem silent too soon, and it then gets no task.
                Rig.eventually(() -> job.run(0, true, "a1").getMachine().equals("a2"));

                pause(cluster.executorOf("a2"));
                job.ask(job.round(1), false, "a2");
                job.await(List.of(0));
                assertThat(job.latest.get(0).getMachine()).isEqualTo("a1");
                signal("CONT", cluster.executorOf("a2"));
                job.await(job.round(1));
                job.run(job.round(2));

                job.assertRightAndNeverFailed();
                assertThat(Files.readString(folder.resolve("engine.log"))).doesNotContain(" is gone: ");
            }
        }
    }

    /** Spark cannot remove it then, and would only give it no task. */
    @Test
    void anExecutorThatIsGivenUpWhileTheMasterIsDownEndsWhenItWakes(@TempDir Path folder) throws Exception {
        try (StandaloneCluster cluster = new StandaloneCluster(folder.resolve("spark"))) {
            cluster.start(1, "a1");
            try (Rig rig = cluster.startEngine(folder)) {
                rig.awaitMachines("a1");
                ProcessHandle executor = cluster.executorOf("a1");
                Rig.kill(cluster.master());

                pause(executor);
                Rig.eventually(
                        () -> Files.readString(folder.resolve("engine.log")).contains("is given up"));
                signal("CONT", executor);

                Rig.eventually(() -> !executor.isAlive());
                rig.awaitMachines();
            }
        }
    }

    /** The signal reaches one thread, and the others run on until that has had a core. */
    private static void pause(ProcessHandle process) throws Exception {
        signal("STOP", process);
        Rig.eventually(() -> {
            try (Stream<Path> threads = Files.list(Path.of("/proc/" + process.pid() + "/task"))) {
                return threads.allMatch(SilentMachineTest::isStopped);
            }
        });
    }

    private static boolean isStopped(Path thread) {
        try {
            return Files.readAllLines(thread.resolve("status")).contains("State:\tT (stopped)");
        } catch (IOException ended) {
            return false;
        }
    }

    private static void signal(String name, ProcessHandle process) throws Exception {
        String kill = "kill -%s %d".formatted(name, process.pid());
        assertThat(new ProcessBuilder("sh", "-c", kill).start().waitFor()).isZero();
    }
}
