package io.quorate.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.protocol.wire.Attempt;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Eight reduces on a real cluster of two machines with three cores each. Reduces 0 and 6 are a pair, as are 1 and 7. */
class PairedReducesTest {
    private static StandaloneCluster cluster;
    private static Rig rig;

    @BeforeAll
    static void start(@TempDir Path folder) throws Exception {
        cluster = new StandaloneCluster(folder.resolve("spark"));
        cluster.start(3, "a1", "a2");
        rig = cluster.startEngine(folder);
    }

    @BeforeEach
    void awaitBothMachines() {
        rig.awaitMachines("a1", "a2");
    }

    @AfterAll
    static void stop() throws IOException {
        cluster.close();
        rig.close();
    }

    /** Returns once all of them run at the same time. */
    private static TestJob holdEveryReduce(String id) throws Exception {
        TestJob job = new TestJob(rig, id, 8, TestJob.ordinaryFiles(6));
        job.run(job.round(0));
        for (int task : job.round(1)) {
            job.arm(task, "HOLD");
        }
        job.ask(job.round(1), false);
        for (int task : job.round(1)) {
            job.awaitHeld(task);
        }
        return job;
    }

    private static void release(TestJob job) throws IOException {
        for (int task : job.round(1)) {
            Files.delete(job.fault(task, "HOLD"));
        }
    }

    @Test
    void aFewReducesMoreThanCoresRunInOneWaveAndOneOfAPairCanBeReplaced() throws Exception {
        TestJob job = holdEveryReduce("wave");
        release(job);
        job.await(job.round(1));
        job.run(job.round(2));
        job.assertRightAndNeverFailed();
        assertThat(job.computed()).containsExactlyInAnyOrderElementsOf(job.all());

        // The first block of that pair's file is now unwanted, and the second is still read.
        job.run(job.layout.first(1), true);
        job.run(job.layout.first(2), true);
        job.assertRightAndNeverFailed();
        assertThat(job.computed()).hasSize(job.all().size() + 2);
    }

    @Test
    void aPairWhoseExecutorDiesRunsAgain() throws Exception {
        TestJob job = holdEveryReduce("dies");
        String machine = job.awaitHeld(job.layout.first(1));
        Rig.kill(cluster.executorOf(machine));
        rig.awaitMachines(machine.equals("a1") ? "a2" : "a1");
        release(job);
        job.await(job.round(1));
        job.run(job.round(2));
        job.assertRightAndNeverFailed();
    }

    @Test
    void aPairThatCannotFetchItsInputHasItMadeAgain() throws Exception {
        TestJob job = new TestJob(rig, "lost", 8, TestJob.ordinaryFiles(6));
        Set<Path> others = new HashSet<>(rig.files(".data"));
        job.run(job.round(0));
        List<Path> own = rig.files(".data").stream()
                .filter(file -> !others.contains(file))
                .toList();
        Files.delete(own.get(0));

        job.run(job.round(1));
        job.run(job.round(2));

        assertThat(job.attempts()).noneMatch(Attempt::hasTrouble);
        job.assertRightAndNeverFailed();
    }
}
