package io.quorate.engine;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.api.AdapterContext;
import io.quorate.engine.scripted.Neighbours;
import io.quorate.protocol.wire.Attempt;
import io.quorate.protocol.wire.FailureKind;
import io.quorate.protocol.wire.Specification;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Tasks that endanger the embedded engine's own JVM, and operators who kill it. */
class HarmfulTaskTest {
    @TempDir
    Path folder;

    private Rig start(String... properties) throws Exception {
        return new Rig(folder, List.of("-Xmx512m", "-XX:TieredStopAtLevel=1"), properties).start();
    }

    private static FailureKind failureOf(Attempt attempt) {
        return attempt.getResult().getFailure();
    }

    @Test
    void blamesOnlyTheTasksThatKillTheirJvmAndDiesOnlyOnce() throws Exception {
        try (Rig rig = start("cores=2")) {
            TestJob bystander = new TestJob(rig, "bystander", 2, TestJob.ordinaryFiles(2));
            TestJob killer = new TestJob(rig, "killer", 1, List.of("!exit\n", "harmless\n", "!halt\n"));
            bystander.arm(0, "HOLD");
            bystander.ask(List.of(0), false);
            bystander.awaitHeld(0);
            killer.ask(List.of(0), false);
            rig.process().waitFor();
            Files.delete(bystander.fault(0, "HOLD"));

            rig.start();
            killer.open();
            bystander.open();
            Attempt first = killer.run(0, false);
            killer.run(List.of(1, 2));
            bystander.run(bystander.all());

            assertThat(failureOf(first)).isEqualTo(FailureKind.FAILURE_KIND_DEAD_JVM);
            assertThat(first.getInput()).startsWith("000000");
            assertThat(first.getDetail()).contains("exited with 7");
            assertThat(failureOf(killer.latest.get(1))).isEqualTo(FailureKind.FAILURE_KIND_NONE);
            assertThat(failureOf(killer.latest.get(2))).isEqualTo(FailureKind.FAILURE_KIND_DEAD_JVM);
            bystander.assertRightAndNeverFailed();
        }
    }

    @Test
    void aJobWhoseTasksAllKillTheirJvmEndsOnlyTwoEngines() throws Exception {
        try (Rig rig = start("cores=1")) {
            TestJob killer = new TestJob(rig, "killer", 1, List.of("!halt\n", "!halt\n", "!halt\n"));
            for (int task = 0; task < 2; task++) {
                killer.ask(List.of(task), false);
                rig.process().waitFor();
                rig.start();
                killer.open();
            }

            assertThat(failureOf(killer.run(2, false))).isEqualTo(FailureKind.FAILURE_KIND_DEAD_JVM);
        }
    }

    @Test
    void theLongestLinesThatAreAllowedByDefaultFitTheSmallestHeap() throws Exception {
        assertSorts(List.of("5", "4", "3", "2", "1", "0"), 16 << 20);
    }

    @Test
    @ExpectedToFail(
            value = "a line is held several times over, so the task runs out of memory or ends its engine",
            withExceptions = {AssertionError.class, UncheckedIOException.class})
    void aLineOfHalfACoresHeapIsSorted() throws Exception {
        assertSorts(List.of("1"), 128 << 20);
    }

    @Test
    void aJobThatDeclaresNativeMemoryGetsHalfTheHeap() throws Exception {
        try (Rig rig = start("cores=2")) {
            assertThat(heapOfTask(rig, true) / heapOfTask(rig, false)).isBetween(0.49, 0.51);
        }
    }

    private static double heapOfTask(Rig rig, boolean isNative) throws Exception {
        Specification.Builder shows = Specification.newBuilder().setClassName(Neighbours.ShowsItsHeap.class.getName());
        shows.addParametersBuilder().setName(AdapterContext.NATIVE_MEMORY).setValue("" + isNative);
        TestJob job = new TestJob(rig, "native-" + isNative, 1, List.of("line\n"), shows);
        job.run(job.all());
        return Double.parseDouble(job.result().replaceAll("(?s).*?(\\d{6,}).*", "$1"));
    }

    private void assertSorts(List<String> digits, int lineBytes) throws Exception {
        try (Rig rig = new Rig(folder, List.of("-Xmx512m"), "cores=2").start()) {
            StringBuilder lines = new StringBuilder();
            for (String digit : digits) {
                lines.append(digit.repeat(lineBytes)).append('\n');
            }
            Specification.Builder sorting =
                    Specification.newBuilder().setClassName(Neighbours.SortsLongLines.class.getName());
            TestJob job = new TestJob(rig, "long", 1, List.of(lines.toString()), sorting);
            for (int task : job.all()) {
                Attempt attempt = job.run(task, false);
                assertThat(attempt.hasTrouble()).isFalse();
                assertThat(failureOf(attempt)).isEqualTo(FailureKind.FAILURE_KIND_NONE);
            }
        }
    }

    /** A restarted coordinator looks for its engine by that option. */
    @Test
    void aChildJvmDoesNotBearTheEnginesMark() throws Exception {
        try (Rig rig = new Rig(folder, List.of("-Dquorate.engine.folder=mark", "-Dother=kept"), "cores=1").start()) {
            TestJob job = new TestJob(rig, "held", 1, TestJob.ordinaryFiles(2));
            job.arm(1, "HOLD");
            job.ask(List.of(1), false);
            job.awaitHeld(1);
            rig.process().destroyForcibly().waitFor();
            Files.delete(job.fault(1, "HELD"));
            rig.start();
            job.open();
            job.ask(List.of(1), false);
            job.awaitHeld(1);

            assertThat(rig.process().children().flatMap(child -> child.info().commandLine().stream()))
                    .anyMatch(line -> line.contains("-Dother=kept"))
                    .noneMatch(line -> line.contains("-Dquorate.engine.folder"));
        }
    }

    @Test
    void takesNeitherAKilledEngineNorAKilledChildForAFailure() throws Exception {
        try (Rig rig = start("cores=2", "machine=a1", Rig.ON_DISK)) {
            TestJob job = new TestJob(rig, "interrupted", 2, TestJob.ordinaryFiles(4));
            // Both reduces are held. A child that is killed while its sandbox is being built may be trouble, which only
            // a coordinator retries.
            job.arm(4, "HOLD");
            job.arm(5, "HOLD");
            job.ask(job.all(), false);
            job.awaitHeld(4);
            job.awaitHeld(5);
            rig.process().destroyForcibly().waitFor();
            List<Path> stale = rig.files(".cells");
            Files.delete(job.fault(4, "HELD"));
            Files.delete(job.fault(5, "HELD"));

            rig.start().awaitMachines("a1");
            assertThat(stale).isNotEmpty().noneMatch(Files::exists);
            job.open();
            job.ask(job.all(), false);
            job.awaitHeld(4);
            job.awaitHeld(5);
            List<ProcessHandle> children = rig.process().children().toList();
            assertThat(children).isNotEmpty();
            children.forEach(ProcessHandle::destroyForcibly);
            Files.delete(job.fault(4, "HOLD"));
            Files.delete(job.fault(5, "HOLD"));
            job.await(job.all());

            job.assertRightAndNeverFailed();
        }
    }

    @Test
    void norAChildThatIsKilledAsItStarts() throws Exception {
        try (Rig rig = start("cores=1")) {
            TestJob job = new TestJob(rig, "starting", 1, TestJob.ordinaryFiles(1));
            job.arm(1, "HOLD");
            job.ask(job.all(), false);
            job.awaitHeld(1);
            rig.process().destroyForcibly().waitFor();
            Files.delete(job.fault(1, "HELD"));

            rig.start();
            job.open();
            job.ask(job.all(), false);
            // The task is held, so the child is there to be killed however late this thread looks.
            Rig.eventually(() -> rig.process()
                    .children()
                    .filter(HarmfulTaskTest::isChildJvm)
                    .anyMatch(ProcessHandle::destroyForcibly));
            Files.delete(job.fault(1, "HOLD"));
            job.await(job.all());

            job.assertRightAndNeverFailed();
        }
    }

    /** Once, a stand-in for a tool that builds the sandbox kills that: its outer layer is the parent of ip, and becomes bwrap. */
    @ParameterizedTest
    @CsvSource({"ip, $PPID", "bwrap, $$"})
    void norOneWhoseSandboxIsKilledWhileItIsBuilt(String tool, String outerLayer) throws Exception {
        Rig.requireSandbox();
        Path tools = Files.createDirectory(folder.resolve("tools"));
        Path killed = folder.resolve("killed");
        Files.writeString(tools.resolve(tool), """
                #!/bin/sh
                if [ -n "$QUORATE_CHILD" ] && mkdir '%s' 2> /dev/null; then kill -KILL %s; fi
                PATH=${PATH#*:} exec %s "$@"
                """.formatted(killed, outerLayer, tool));
        Files.setAttribute(tools.resolve(tool), "unix:mode", 0755);
        try (Rig rig = start("cores=1")) {
            TestJob job = new TestJob(rig, "building", 1, TestJob.ordinaryFiles(1));
            job.arm(1, "HOLD");
            job.ask(job.all(), false);
            job.awaitHeld(1);
            rig.process().destroyForcibly().waitFor();
            Files.delete(job.fault(1, "HOLD"));

            rig.environment.put("PATH", tools + ":" + System.getenv("PATH"));
            rig.start();
            job.open();
            job.run(job.all());

            assertThat(killed).exists();
            job.assertRightAndNeverFailed();
        }
    }

    /** The sandbox's command line is too long for {@link ProcessHandle#info}, and a trial of the sandbox has no mark. */
    private static boolean isChildJvm(ProcessHandle process) {
        try {
            return Files.readString(Path.of("/proc/" + process.pid() + "/environ"), ISO_8859_1)
                    .contains("QUORATE_CHILD=");
        } catch (IOException ended) {
            return false;
        }
    }

    @Test
    void doesNotTakeASlowStoreForAHangOfATaskInIsolation() throws Exception {
        try (Rig rig = start("cores=1", "task.limit.seconds=4")) {
            TestJob job = new TestJob(rig, "patient", 1, TestJob.ordinaryFiles(1));
            int last = job.layout.tasks() - 1;
            job.arm(last, "HOLD");
            job.ask(job.all(), false);
            job.awaitHeld(last);
            rig.process().destroyForcibly().waitFor();
            Files.delete(job.fault(last, "HOLD"));

            rig.start();
            rig.forgetEvents();
            Path slowStore = Files.createFile(folder.resolve("faults/slow-store"));
            job.open();
            job.run(job.all());

            assertThat(slowStore).doesNotExist();
            job.assertRightAndNeverFailed();
        }
    }

    @Test
    void reportsLackOfMemoryAndHangsThenShedsTheThreadThatWillNotStop() throws Exception {
        try (Rig rig = start("cores=1", "task.limit.seconds=4")) {
            TestJob hoarder = new TestJob(rig, "hoarder", 1, List.of("!hoard\n"));
            TestJob spinner = new TestJob(rig, "spinner", 1, List.of("!spin\n"));
            TestJob bystander = new TestJob(rig, "bystander", 2, TestJob.ordinaryFiles(2));

            assertThat(failureOf(hoarder.run(0, false))).isEqualTo(FailureKind.FAILURE_KIND_OUT_OF_MEMORY);
            Attempt hang = spinner.run(0, false);
            bystander.run(bystander.all());

            assertThat(failureOf(hang)).isEqualTo(FailureKind.FAILURE_KIND_HANG);
            assertThat(hang.getDetail()).contains("ScriptedJob.misbehave");
            bystander.assertRightAndNeverFailed();
            List.of(hoarder, spinner, bystander).forEach(TestJob::close);
            Rig.eventually(() -> !rig.process().isAlive());
        }
    }
}
