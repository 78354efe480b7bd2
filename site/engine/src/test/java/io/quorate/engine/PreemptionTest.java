package io.quorate.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.engine.scripted.ScriptedJob;
import io.quorate.protocol.model.Priority;
import io.quorate.protocol.wire.EngineCommand;
import io.quorate.protocol.wire.EngineEvent;
import io.quorate.protocol.wire.SurveyFiles;
import io.quorate.protocol.wire.Surveyed;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Real engines with few cores, which a task would never leave. */
class PreemptionTest {
    @Test
    void aHighJobStopsATaskOfAnyRoundWhichThenRunsAgainAndNothingElseDoes(@TempDir Path folder) throws Exception {
        try (StandaloneCluster cluster = new StandaloneCluster(folder.resolve("spark"))) {
            cluster.start(1, "a1");
            try (Rig rig = cluster.startEngine(folder)) {
                rig.awaitMachines("a1");
                TestJob night = new TestJob(rig, "night", 2, TestJob.ordinaryFiles(2));
                night.reopenAt(Priority.HIGH);
                TestJob report = new TestJob(rig, "report", 4, TestJob.ordinaryFiles(48));

                for (int round = 0; round <= 2; round++) {
                    // Map 2 is not the first of its batch, so the stopped run holds outputs that the reduces need.
                    int slow = round == 0 ? 2 : report.layout.first(round);
                    report.arm(slow, "HOLD");
                    report.arm(slow, "SLOW_ON_a1");
                    report.ask(report.round(round), false);
                    report.awaitHeld(slow);
                    Files.delete(report.fault(slow, "HOLD"));

                    rig.send(EngineCommand.newBuilder().setPauseBelow(Priority.HIGH.number()));
                    night.run(night.round(round));
                    List<Integer> left = report.round(round).stream()
                            .filter(task -> !report.computed().contains(task))
                            .toList();
                    assertThat(left).contains(slow);

                    Files.delete(report.fault(slow, "SLOW_ON_a1"));
                    rig.send(EngineCommand.newBuilder().setPauseBelow(Priority.LOW.number()));
                    report.await(left);
                }

                report.run(report.all());
                night.assertRightAndNeverFailed();
                report.assertRightAndNeverFailed();
                assertThat(report.computed()).containsExactlyInAnyOrderElementsOf(report.all());
                assertThat(rig.events).noneMatch(EngineEvent::hasMended);
            }
        }
    }

    @Test
    void hashingStopsWhileAHigherJobHasTasksHereAndThenFindsTheSameFiles(@TempDir Path folder) throws Exception {
        try (Rig rig = startEmbedded(folder, 2)) {
            rig.awaitMachines("a1");
            TestJob high = new TestJob(rig, "high", 1, TestJob.ordinaryFiles(1));
            high.reopenAt(Priority.HIGH);
            high.arm(0, "HOLD");
            high.ask(List.of(0), false);
            high.awaitHeld(0);
            Night night = new Night(rig, "paused").deliver("bank", Night.lines("paused", 9));
            SurveyFiles.Builder survey = SurveyFiles.newBuilder().setRoot(night.root);
            Path slowWrite = Files.createFile(rig.folder.resolve("faults/slow-store"));
            rig.send(EngineCommand.newBuilder().setSurvey(survey.setRequest(11)));
            Rig.eventually(() -> !Files.exists(slowWrite));

            rig.send(EngineCommand.newBuilder().setPauseBelow(Priority.HIGH.number()));
            Thread.sleep(FaultFiles.SLOW_STORE.plusSeconds(1).toMillis());
            rig.send(EngineCommand.newBuilder().setSurvey(survey.setRequest(12).setPriority(Priority.HIGH.number())));
            Surveyed first = rig.await(EngineEvent::hasSurveyed).getSurveyed();
            assertThat(first.getRequest()).isEqualTo(12);

            Files.delete(high.fault(0, "HOLD"));
            Surveyed resumed = rig.await(EngineEvent::hasSurveyed).getSurveyed();
            assertThat(resumed.getRequest()).isEqualTo(11);
            assertThat(resumed.getFiles()).isEqualTo(1);
            assertThat(resumed.getManifestDigest()).isEqualTo(first.getManifestDigest());
        }
    }

    @Test
    @ExpectedToFail(value = "Java cannot stop a thread", withExceptions = AssertionError.class)
    void aTaskThatIsBusyWithOneRecordStopsToo(@TempDir Path folder) throws Exception {
        try (Rig rig = startEmbedded(folder)) {
            TestJob report = holdALowJob(rig);

            rig.survey("in/" + report.id);

            assertThat(isSpinning(rig)).as("the task runs on").isFalse();
        }
    }

    @Test
    void butItsJobGoesOnInChildJvms(@TempDir Path folder) throws Exception {
        try (Rig rig = startEmbedded(folder)) {
            TestJob report = holdALowJob(rig);

            rig.survey("in/" + report.id);

            Rig.eventually(
                    () -> Files.readString(folder.resolve("engine.log")).contains("Job report moves to child JVMs"));
        }
    }

    private static boolean isSpinning(Rig rig) {
        return rig.logWithThreads().contains("at " + ScriptedJob.class.getName());
    }

    private static Rig startEmbedded(Path folder) throws Exception {
        return startEmbedded(folder, 1);
    }

    private static Rig startEmbedded(Path folder, int cores) throws Exception {
        return new Rig(folder, List.of("-Xmx512m", "-XX:TieredStopAtLevel=1"), "cores=" + cores, "machine=a1").start();
    }

    /** Its map heeds no interrupt. A survey has a higher priority, and needs its core. */
    private static TestJob holdALowJob(Rig rig) throws Exception {
        TestJob report = new TestJob(rig, "report", 1, List.of("line\n", "!spin\n"));
        report.reopenAt(Priority.LOW);
        report.run(List.of(0));
        report.ask(List.of(1), false);
        Rig.eventually(() -> isSpinning(rig));
        return report;
    }
}
