package io.quorate.engine;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.locks.LockSupport;
import org.apache.spark.api.plugin.DriverPlugin;
import org.apache.spark.api.plugin.ExecutorPlugin;
import org.apache.spark.api.plugin.SparkPlugin;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An executor beside a shuffle service dies after it has told the engine of an output, and before it has told Spark. */
class UnreportedOutputTest {
    /** Spark calls this just before it reports a task's success. A file named {@code mute-<pid>} holds one task there. */
    public static final class Mute implements SparkPlugin {
        @Override
        public DriverPlugin driverPlugin() {
            return new DriverPlugin() {};
        }

        @Override
        public ExecutorPlugin executorPlugin() {
            return new ExecutorPlugin() {
                @Override
                public void onTaskSucceeded() {
                    Path faults = Path.of(System.getProperty(FaultFiles.FOLDER_PROPERTY));
                    if (muteFile(faults, ProcessHandle.current()).toFile().delete()) {
                        while (true) {
                            LockSupport.park();
                        }
                    }
                }
            };
        }
    }

    @Test
    void theResultIsRightIfThatHappensToAMapAndToAReduce(@TempDir Path folder) throws Exception {
        try (StandaloneCluster cluster = new StandaloneCluster(folder.resolve("spark")).withShuffleServices()) {
            cluster.start(2, "a1", "a2");
            String plugin = "spark.plugins=" + Mute.class.getName();
            try (Rig rig = cluster.startEngine(folder, "spark.shuffle.service.enabled=true", plugin)) {
                rig.awaitMachines("a1", "a2");
                TestJob job = new TestJob(rig, "unreported", 4, TestJob.ordinaryFiles(4));
                for (int round = 0; round < 2; round++) {
                    ProcessHandle executor = cluster.executorOf("a1");
                    Path mute = Files.createFile(muteFile(rig.folder.resolve("faults"), executor));
                    job.run(job.layout.first(round), false, "a2");
                    Rig.eventually(() -> !Files.exists(mute));
                    executor.destroyForcibly();
                    rig.awaitMachines("a2");
                    rig.awaitMachines("a1", "a2");
                    job.run(job.round(round));
                }
                job.run(job.round(2));
                job.run(job.all());

                job.assertRightAndNeverFailed();
            }
        }
    }

    private static Path muteFile(Path faults, ProcessHandle executor) {
        return faults.resolve("mute-" + executor.pid());
    }
}
