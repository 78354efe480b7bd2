package io.quorate.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A real cluster in which no fetch ever times out, so that only the engine can free a reduce from a silent machine. */
class SilentMachineTest {
    @Test
    void reducesThatWaitForAPausedMachineStartAgainWithoutAFailureThatSparkSees(@TempDir Path folder) throws Exception {
        try (StandaloneCluster cluster = new StandaloneCluster(folder.resolve("spark"))) {
            cluster.start(3, "a1", "a2");
            try (Rig rig = startEngine(cluster, folder)) {
                rig.awaitMachines("a1", "a2");
                TestJob job = new TestJob(rig, "paused", 3, TestJob.ordinaryFiles(4));
                job.ask(job.round(0), false, "a1");
                job.await(job.round(0));
                // An executor tells Spark of an output just after it has told the engine. A reduce shows that both
                // know.
                job.run(job.layout.first(1), false, "a1");

                signal("STOP", cluster.workerOf("a2"));
                signal("STOP", cluster.executorOf("a2"));
                job.ask(job.round(1), true, "a2");
                job.await(job.round(1));
                job.run(job.round(2));

                job.assertRightAndNeverFailed();
                assertThat(job.computed()).filteredOn(job.round(0)::contains).hasSize(2 * 4);
                assertThat(Files.readString(folder.resolve("engine.log"))).doesNotContain("FetchFailed(BlockManagerId");
            }
        }
    }

    @Test
    void aSuspectsMapsAreMadeAgainThoughItIsNeverGivenUpAndTheJobGoesOnWhenItWakes(@TempDir Path folder)
            throws Exception {
        try (StandaloneCluster cluster = new StandaloneCluster(folder.resolve("spark"))) {
            cluster.start(3, "a1", "a2");
            try (Rig rig = startEngine(
                    cluster,
                    folder,
                    "spark.quorate.machinesPerSpeculation=2",
                    "spark.network.timeout=1h",
                    "spark.storage.blockManagerHeartbeatTimeoutMs=1h")) {
                rig.awaitMachines("a1", "a2");
                TestJob job = new TestJob(rig, "suspected", 2, TestJob.ordinaryFiles(2));
                job.run(job.round(0));
                // A crowded host can make the machine seem silent too soon, and it then gets no task.
                Rig.eventually(() -> job.run(0, true, "a1").getMachine().equals("a2"));

                signal("STOP", cluster.executorOf("a2"));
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

                signal("STOP", executor);
                Rig.eventually(
                        () -> Files.readString(folder.resolve("engine.log")).contains("is given up"));
                signal("CONT", executor);

                Rig.eventually(() -> !executor.isAlive());
                rig.awaitMachines();
            }
        }
    }

    @Test
    void aSilentShuffleServiceIsReportedBeforeAnyFetchUntilItAnswers(@TempDir Path folder) throws Exception {
        try (StandaloneCluster cluster = new StandaloneCluster(folder.resolve("spark"))
                .withShuffleServices()
                .withPatientMaster()) {
            cluster.start(1, "a1");
            try (Rig rig = cluster.startEngine(folder, "spark.shuffle.service.enabled=true")) {
                rig.awaitMachines("a1");

                signal("STOP", cluster.workerOf("a1"));
                rig.await(event ->
                        event.getMachineProblems().getByNameOrDefault("a1", "").contains("shuffle service"));
                signal("CONT", cluster.workerOf("a1"));

                assertThat(rig.awaitProblems()).isEmpty();
            }
        }
    }

    private static void signal(String name, ProcessHandle process) throws Exception {
        String kill = "kill -%s %d".formatted(name, process.pid());
        assertThat(new ProcessBuilder("sh", "-c", kill).start().waitFor()).isZero();
    }

    /** Named pipes stand for files on a disk that is very slow, but never so slow that a fetch times out. */
    @Test
    @ExpectedToFail(value = "Nothing times a machine's fetches", withExceptions = AssertionError.class)
    void outputsOnADiskThatTurnsSlowAreMadeAgainElsewhere(@TempDir Path folder) throws Exception {
        try (StandaloneCluster cluster = new StandaloneCluster(folder.resolve("spark"))) {
            cluster.start(3, "a1", "a2");
            try (Rig rig = startEngine(cluster, folder)) {
                rig.awaitMachines("a1", "a2");
                TestJob job = new TestJob(rig, "slow-disk", 2, TestJob.ordinaryFiles(4));
                job.ask(job.round(0), false, "a1");
                job.await(job.round(0));

                String swap = "for file in $(find . -name 'shuffle_*.index'); do rm $file; mkfifo $file; done";
                new ProcessBuilder("sh", "-c", swap)
                        .directory(folder.toFile())
                        .start()
                        .waitFor();
                job.ask(job.round(1), false, "a2");
                Thread.sleep(10_000);

                assertThat(job.computed()).containsAll(job.round(1));
            }
        }
    }

    private static Rig startEngine(StandaloneCluster cluster, Path folder, String... more) throws Exception {
        String[] patient = {
            "spark.shuffle.io.connectionTimeout=1h",
            "spark.shuffle.io.connectionCreationTimeout=1h",
            "spark.shuffle.sasl.timeout=1h"
        };
        return cluster.startEngine(folder, ObjectArrays.concat(patient, more, String.class));
    }
}
