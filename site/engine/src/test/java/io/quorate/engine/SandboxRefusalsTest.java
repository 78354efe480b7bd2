package io.quorate.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.io.MoreFiles;
import io.quorate.api.Job;
import io.quorate.engine.scripted.Neighbours;
import io.quorate.protocol.wire.Attempt;
import io.quorate.protocol.wire.FailureKind;
import io.quorate.protocol.wire.Specification;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A sandbox refuses the same things at every site, so no vote would notice a task that went on without them. */
class SandboxRefusalsTest {
    private static Rig rig;

    @BeforeAll
    static void start(@TempDir Path folder) throws Exception {
        String trial = "bwrap --unshare-all --ro-bind / / --proc /proc true";
        boolean works = new ProcessBuilder("sh", "-c", trial).start().waitFor() == 0;
        if (!works) {
            System.err.println("SKIPPED: the tests of what a sandbox refuses, since this fails: " + trial);
        }
        assumeTrue(works);
        Path logging = Files.writeString(folder.resolve("logging.properties"), """
                handlers=java.util.logging.FileHandler
                java.util.logging.FileHandler.pattern=%s/java.log
                """.formatted(folder));
        rig = new Rig(folder, List.of("-Xmx512m", "-Djava.util.logging.config.file=" + logging), "cores=1").start();
    }

    @AfterAll
    static void stop() throws IOException {
        if (rig != null) {
            rig.close();
        }
    }

    /** Runs a map for each line, one after another. */
    private static List<Attempt> run(Rig where, Class<? extends Job> code, String... lines) throws IOException {
        TestJob job = new TestJob(
                where,
                "job-" + UUID.randomUUID(),
                1,
                List.of(lines),
                Specification.newBuilder().setClassName(code.getName()));
        try {
            List<Attempt> attempts = new ArrayList<>();
            for (int task = 0; task < lines.length; task++) {
                attempts.add(job.run(task, false));
            }
            return attempts;
        } finally {
            job.close();
        }
    }

    private static void assertFailed(Attempt attempt, String reason) {
        assertThat(attempt.getResult().getFailure()).as("%s", attempt).isEqualTo(FailureKind.FAILURE_KIND_EXCEPTION);
        assertThat(attempt.getDetail()).contains(reason);
    }

    private static void assertComputed(Attempt attempt) {
        assertThat(attempt.hasResult()).as("%s", attempt).isTrue();
        assertThat(attempt.getResult().getFailure()).as("%s", attempt).isEqualTo(FailureKind.FAILURE_KIND_NONE);
    }

    @ParameterizedTest
    @ValueSource(strings = {"tcp/192.0.2.1/80", "tcp/rates.example/80", "tcp/localhost/80", "udp/127.0.0.1/53"})
    void aTaskThatHidesARefusedConnectionFails(String address) throws Exception {
        String command = "(echo > /dev/" + address + ") 2> /dev/null; echo 1";

        assertFailed(run(rig, Neighbours.RunsItsLine.class, command).get(0), "Tasks have no network");
    }

    @Test
    void eachTaskIsJudgedByItsOwnLookups() throws Exception {
        List<Attempt> attempts =
                run(rig, Neighbours.LooksUpAHost.class, "localhost", "rates.example", "rates.example", "localhost");

        assertComputed(attempts.get(0));
        assertFailed(attempts.get(1), "Tasks have no network");
        assertFailed(attempts.get(2), "Tasks have no network");
        assertComputed(attempts.get(3));
    }

    @Test
    void aTaskMayLookUpItsMachineAndTalkToItself() throws Exception {
        String machine = Files.readString(Path.of("/proc/sys/kernel/hostname")).strip();

        assertComputed(run(rig, Neighbours.LooksUpAHost.class, machine).get(0));
        assertComputed(run(rig, Neighbours.ServesItself.class, "9000").get(0));
    }

    @Test
    @ExpectedToFail(value = "the counters of a network name no port", withExceptions = AssertionError.class)
    void aServerOfItsOwnDoesNotHideARefusedConnection() throws Exception {
        assertFailed(run(rig, Neighbours.ServesItself.class, "5432").get(0), "Tasks have no network");
    }

    @Test
    void aTaskThatGoesOnAfterAWriteOutsideItsFoldersFails() throws Exception {
        List<Attempt> attempts = run(
                rig,
                Neighbours.RunsItsLine.class,
                "mkdir " + rig.folder + "/spill; echo 1",
                "mkdir /tmp/spill; echo 1");

        assertFailed(attempts.get(0), "only to their own folders");
        assertComputed(attempts.get(1));
    }

    @ParameterizedTest
    @ValueSource(strings = {"channel ", "printer "})
    void soDoesOneThatCatchesTheErrorInJava(String way) throws Exception {
        assertFailed(
                run(rig, Neighbours.CatchesARefusedWrite.class, way + rig.folder + "/spill")
                        .get(0),
                "only to their own folders");
    }

    @Test
    void aTaskMayAskWhetherItCanWriteAndMayQuoteThatError() throws Exception {
        run(rig, Neighbours.CatchesARefusedWrite.class, "ask " + rig.folder, "bad line: Read-only file system")
                .forEach(SandboxRefusalsTest::assertComputed);
    }

    @Test
    void aTaskMayLogThoughTheSiteKeepsJavasLogInAFile() throws Exception {
        assertComputed(run(rig, Neighbours.Logs.class, "starting").get(0));
    }

    @Test
    @ExpectedToFail(value = "a refusal does not tell whose software met it", withExceptions = AssertionError.class)
    void norIsItBlamedForTheLogOfAnotherProgramOfTheSites() throws Exception {
        Path program = Files.writeString(rig.folder.resolve("audited"), "echo ran >> $0.log; echo 1");

        Attempt attempt =
                run(rig, Neighbours.RunsItsLine.class, "sh " + program).get(0);

        assertThat(attempt.getResult().getFailure()).isEqualTo(FailureKind.FAILURE_KIND_NONE);
    }

    @Test
    @ExpectedToFail(value = "glibc gives up without a packet", withExceptions = AssertionError.class)
    void aLookupOfOnlyIpv4AddressesFailsTheTaskToo() throws Exception {
        String command = "getent ahostsv4 rates.example || echo 1";

        assertFailed(run(rig, Neighbours.RunsItsLine.class, command).get(0), "Tasks have no network");
    }

    @Test
    @ExpectedToFail(value = "a hidden file looks like a missing one", withExceptions = AssertionError.class)
    void aTaskDoesNotGoOnWithoutAFileThatItsSandboxHides() throws Exception {
        assertFailsOnAHiddenFile("cat");
    }

    @Test
    @ExpectedToFail(value = "only a trace shows that error", withExceptions = AssertionError.class)
    void norWithoutAWriteToAHiddenFolder() throws Exception {
        assertFailsOnAHiddenFile("touch");
    }

    private static void assertFailsOnAHiddenFile(String program) throws IOException {
        Path hidden = Files.createTempDirectory(Path.of("/dev/shm"), "quorate-test");
        try {
            String command = program + " " + Files.writeString(hidden.resolve("rate"), "7") + " || echo 1";

            assertFailed(run(rig, Neighbours.RunsItsLine.class, command).get(0), "");
        } finally {
            MoreFiles.deleteRecursively(hidden);
        }
    }

    @Test
    @ExpectedToFail(value = "nothing tells that a task did not need to write", withExceptions = AssertionError.class)
    void aTaskMayReadAFileOfTheSitesThatItFirstTriesToOpenForWriting() throws Exception {
        Path file = Files.writeString(rig.folder.resolve("rates"), "7");

        assertComputed(run(rig, Neighbours.RunsItsLine.class, "cat <> %1$s || cat %1$s".formatted(file))
                .get(0));
    }

    /** The host's bubblewrap tries the network and a write before it starts the JVM, as NIS and a log of the JVM's would. */
    @Test
    void aMachineWhoseOwnSoftwareTriesTheNetworkBlamesNoTask(@TempDir Path folder) throws Exception {
        Path program = Files.createDirectories(folder.resolve("bin")).resolve("bwrap");
        Files.writeString(program, """
                #!/bin/bash
                for word; do
                  shift
                  [ "$word" != /bin/sh ] || set -- "$@" bash -c '(: > /dev/tcp/192.0.2.1/111) 2> /dev/null; mkdir /usr/log; exec "$@"' -
                  set -- "$@" "$word"
                done
                PATH=${PATH#*:} exec bwrap "$@"
                """);
        Files.setPosixFilePermissions(program, PosixFilePermissions.fromString("rwx------"));
        try (Rig odd = new Rig(folder, List.of("-Xmx512m"), "cores=1")) {
            odd.environment.put("PATH", program.getParent() + ":" + System.getenv("PATH"));
            List<Attempt> attempts = run(odd.start(), Neighbours.LooksUpAHost.class, "localhost", "users.example");

            assertComputed(attempts.get(0));
            assertThat(attempts.get(1).getTrouble().getDescription()).contains("this machine's own software");
        }
    }
}
