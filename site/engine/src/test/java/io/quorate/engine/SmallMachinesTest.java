package io.quorate.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.protocol.wire.Attempt;
import io.quorate.protocol.wire.EngineEvent;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A real cluster of machines with one core, and of more machines than take a sample. */
class SmallMachinesTest {
    private static final String[] MACHINES = {"a1", "a2", "a3", "a4"};

    @Test
    void aStripedJobIsRightWithAtMostTwoShuffleFilesOnEachMachine(@TempDir Path folder) throws Exception {
        try (StandaloneCluster cluster = new StandaloneCluster(folder.resolve("spark"))) {
            cluster.start(1, MACHINES);
            try (Rig rig = new Rig(
                    folder,
                    List.of("-Xmx512m"),
                    "master=" + cluster.url(),
                    "spark.authenticate.secret=" + StandaloneCluster.SECRET,
                    "memory=512m",
                    "rehearsal.scenes=0",
                    "spark.driver.host=127.0.0.1",
                    "spark.driver.bindAddress=127.0.0.1")) {
                rig.start().awaitMachines(MACHINES);
                TestJob job = StripedEngineTest.striped(rig, "small", TestJob.ordinaryFiles(64));
                List<Integer> all = StripedEngineTest.tasksOf(job, 0, 1, 2);
                // Each of the 32 maps is a batch, so none is ever taken from a slow run.
                job.run(all.stream()
                        .filter(task -> task % job.layout.tasks() < job.layout.maps())
                        .toList());
                assertThat(rig.files(".data"))
                        .filteredOn(file -> file.toFile().length() > 0)
                        .hasSizeBetween(1, 2 * MACHINES.length);
                job.run(all);

                StripedEngineTest.assertRight(rig, job);
                assertThat(job.attempts()).allMatch(Attempt::hasResult);
                assertThat(rig.events).noneMatch(EngineEvent::hasMended);
            }
        }
    }
}
