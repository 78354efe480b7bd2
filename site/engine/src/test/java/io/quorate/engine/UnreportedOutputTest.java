package io.quorate.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.locks.LockSupport;
import org.apache.spark.TaskContext;
import org.apache.spark.api.plugin.DriverPlugin;
import org.apache.spark.api.plugin.ExecutorPlugin;
import org.apache.spark.api.plugin.SparkPlugin;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An executor beside a shuffle service dies after it has told the engine of an output, and before it has told Spark. */
class UnreportedOutputTest {
    private static final String JOB = "unreported";

    /**
     * A file named {@code mute} marks the next task of the job that starts, which is held just before it reports its success to Spark.
     * The empty task that ends a stage is never the first partition.
     */
    public static final class Mute implements SparkPlugin {
        @Override
        public DriverPlugin driverPlugin() {
            return new DriverPlugin() {};
        }

        @Override
        public ExecutorPlugin executorPlugin() {
            return new ExecutorPlugin() {
                private final ThreadLocal<Boolean> isMarked = new ThreadLocal<>();

                @Override
                public void onTaskStart() {
                    TaskContext task = TaskContext.get();
                    isMarked.set(JOB.equals(task.getLocalProperty("spark.jobGroup.id"))
                            && task.partitionId() == 0
                            && faultFile("mute").delete());
                }

                @Override
                public void onTaskSucceeded() {
                    if (isMarked.get()) {
                        boolean unused = faultFile("muted").mkdir();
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
                TestJob job = new TestJob(rig, JOB, 4, TestJob.ordinaryFiles(4));
                for (int round = 0; round < 2; round++) {
                    Path faults = rig.folder.resolve("faults");
                    Files.createFile(faults.resolve("mute"));
                    assertThat(job.run(job.layout.first(round), false, "a2").getMachine())
                            .isEqualTo("a1");
                    Rig.eventually(() -> Files.deleteIfExists(faults.resolve("muted")));
                    cluster.executorOf("a1").destroyForcibly();
                    rig.awaitMachines("a2");
                    rig.awaitMachines("a1", "a2");
                    job.run(job.round(round));
                    // A reduce shows that Spark has ended this round's tasks, so none of them meets the next fault.
                    job.run(job.layout.end(round + 1) - 1, false, "a1");
                }
                job.run(job.all());

                job.assertRightAndNeverFailed();
            }
        }
    }

    private static File faultFile(String name) {
        return new File(System.getProperty(FaultFiles.FOLDER_PROPERTY), name);
    }
}
