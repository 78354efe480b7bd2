package io.quorate.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.protocol.wire.EngineCommand;
import io.quorate.protocol.wire.EngineEvent;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a provider's Spark sees of a job. */
class SparkStagesTest {
    private static Rig rig;

    @BeforeAll
    static void start(@TempDir Path folder) throws Exception {
        rig = startLogging(folder, 1);
    }

    private static Rig startLogging(Path folder, int cores) throws Exception {
        return new Rig(
                        folder,
                        List.of("-Xmx512m", "-XX:TieredStopAtLevel=1"),
                        "cores=" + cores,
                        "spark.eventLog.enabled=true",
                        "spark.eventLog.compress=false",
                        "spark.eventLog.rolling.enabled=false",
                        "spark.eventLog.dir=" + folder)
                .start();
    }

    @AfterAll
    static void stop() throws IOException {
        rig.close();
    }

    private static void awaitEvent(String... texts) throws Exception {
        Rig.eventually(() -> Files.readAllLines(rig.files(".inprogress").get(0)).stream()
                .anyMatch(event -> List.of(texts).stream().allMatch(event::contains)));
    }

    @Test
    void aJobsSlotsAreAStageUnderItsId() throws Exception {
        TestJob job = new TestJob(rig, "night-1", 4, TestJob.ordinaryFiles(20));

        job.run(job.all());

        job.assertRightAndNeverFailed();
        awaitEvent("SparkListenerJobStart", "\"spark.jobGroup.id\":\"night-1\"");
        awaitEvent("SparkListenerStageCompleted", "Hashing the files under in/night-1");
        awaitEvent("SparkListenerStageCompleted", "night-1: tasks");
    }

    @Test
    void listingFilesAndStoringTheirManifestTakeNoSparkJob() throws Exception {
        TestJob job = new TestJob(rig, "listed", 1, TestJob.ordinaryFiles(2));
        job.run(job.all());
        awaitEvent("SparkListenerStageCompleted", "listed: tasks");

        assertThat(Files.readAllLines(rig.files(".inprogress").get(0)))
                .filteredOn(event -> event.contains("SparkListenerJobStart") && event.contains("dataset in/listed"))
                .as("only the hashing itself")
                .hasSize(1);
    }

    @Test
    void aClosedJobGivesItsCoreBackThoughItsTaskGoesOn() throws Exception {
        TestJob next = new TestJob(rig, "next", 2, TestJob.ordinaryFiles(2));
        TestJob closed = new TestJob(rig, "closed", 2, TestJob.ordinaryFiles(20));
        closed.arm(0, "HOLD");
        closed.ask(closed.all(), false);
        closed.awaitHeld(0);

        closed.close();
        next.run(next.all());

        Files.delete(closed.fault(0, "HOLD"));
        next.assertRightAndNeverFailed();
        assertThat(closed.attempts()).isEmpty();
    }

    /** Served in the order of arrival, each would wait behind a map that is never released. */
    @Test
    void neitherALateJobNorATaskAskedForAgainWaitsBehindAnEarlyJob(@TempDir Path folder) throws Exception {
        try (Rig twoCores = startLogging(folder, 2)) {
            TestJob early = new TestJob(twoCores, "early", 1, TestJob.ordinaryFiles(16));
            TestJob late = new TestJob(twoCores, "late", 1, TestJob.ordinaryFiles(1));
            for (int map : early.round(0)) {
                early.arm(map, "HOLD");
            }
            early.ask(early.round(0), false);
            early.awaitHeld(1);

            late.ask(List.of(0), false);
            awaitTheEngine(twoCores);
            release(early, 1, 2, 3);
            late.await(List.of(0));

            early.awaitHeld(4);
            twoCores.forgetEvents();
            early.ask(List.of(1), true);
            awaitTheEngine(twoCores);
            release(early, 4, 5, 6);
            early.await(List.of(1));
            assertThat(early.computed()).contains(1);
        }
    }

    private static void release(TestJob job, int... tasks) throws IOException {
        for (int task : tasks) {
            Files.delete(job.fault(task, "HOLD"));
        }
    }

    /** Returns once it has handled all earlier commands. */
    private static void awaitTheEngine(Rig engine) {
        engine.send(EngineCommand.newBuilder().setPing(1));
        engine.await(EngineEvent::hasPong);
    }
}
