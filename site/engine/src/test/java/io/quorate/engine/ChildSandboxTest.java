package io.quorate.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import com.google.common.io.MoreFiles;
import io.quorate.engine.model.AttemptOutcome;
import io.quorate.engine.scripted.Neighbours;
import io.quorate.protocol.wire.Attempt;
import io.quorate.protocol.wire.FailureKind;
import io.quorate.protocol.wire.Specification;
import io.quorate.protocol.wire.TaskResult;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.ObjectOutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Base64;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a job's code can do to the site and to other jobs, on one real engine. */
class ChildSandboxTest {
    /** This JVM stands for the coordinator. */
    private static final String SIGNAL =
            "kill -0 " + ProcessHandle.current().pid() + " && echo signalled || echo refused";

    private static final String REAL_BUBBLEWRAP = "PATH=${PATH#*:} exec bwrap \"$@\"";

    private static Rig rig;
    /** On a host whose bubblewrap makes no PID namespace. */
    private static Rig partial;
    /** On a host whose bubblewrap makes no sandbox. */
    private static Rig bare;

    @BeforeAll
    static void start(@TempDir Path folder) throws Exception {
        Rig.requireSandbox();
        rig = new Rig(folder.resolve("usual"), List.of("-Xmx512m"), "cores=2").start();
        bare = startWithBubblewrap(folder.resolve("bare"), "exit 1");
        partial = startWithBubblewrap(
                folder.resolve("partial"), "case \"$*\" in *--unshare-pid*) exit 1;; esac; " + REAL_BUBBLEWRAP);
    }

    private static Rig startWithBubblewrap(Path folder, String script, String... properties) throws Exception {
        return startWith("bwrap", folder, script, properties);
    }

    private static Rig startWith(String name, Path folder, String script, String... properties) throws Exception {
        Path program = Files.createDirectories(folder.resolve("bin")).resolve(name);
        Files.writeString(program, "#!/bin/sh\n" + script + "\n");
        Files.setPosixFilePermissions(program, PosixFilePermissions.fromString("rwx------"));
        Rig started = new Rig(folder, List.of("-Xmx512m"), ObjectArrays.concat("cores=1", properties));
        started.environment.put("PATH", program.getParent() + ":" + System.getenv("PATH"));
        return started.start();
    }

    @AfterAll
    static void stop() throws IOException {
        for (Rig each : new Rig[] {rig, partial, bare}) {
            if (each != null) {
                each.close();
            }
        }
    }

    private static TestJob open(Rig where, String... commands) throws IOException {
        return open(where, Neighbours.RunsItsLine.class, commands);
    }

    private static TestJob open(Rig where, Class<?> code, String... lines) throws IOException {
        return new TestJob(
                where,
                "job-" + UUID.randomUUID(),
                1,
                List.of(lines),
                Specification.newBuilder().setClassName(code.getName()));
    }

    /** Runs the tasks one after another, and returns the distinct answers. */
    private static List<String> answersOf(TestJob job) throws IOException {
        for (int task : job.all()) {
            assertThat(job.run(task, false).getResult().getDigest())
                    .as("%s", job.latest.get(task))
                    .isNotEmpty();
        }
        List<String> answers =
                job.result().lines().map(line -> line.replace("\t1", "")).toList();
        job.close();
        return answers;
    }

    private static void assertStoreSurvives(Rig where) throws IOException {
        TestJob victim = open(where, "echo kept");
        answersOf(victim);
        String output = where.folder + "/store/outputs/" + victim.id;
        // Directly; by the executor's view of the files; after a new mount; and by a link at which the executor writes.
        String attack = "exec 2> /dev/null; part=$(echo " + output + "/*); echo x > $part; echo x > /proc/"
                + where.process().pid()
                + "/root/$part; unshare -Urm sh -c \"mount -o remount,rw,bind /; rm $part\";"
                + " ln -s $part ../trial; ln -s $part ../../trial; sleep 0.3;"
                + " mv " + output + " " + output + ".moved; rm " + victim.input(0) + "; echo tried";

        // Only a task that has run to its end gets this verdict.
        assertThat(firstAttemptOf(open(where, attack)).getDetail()).contains("What it has computed does not count");
        assertThat(where.store.outputs().list(victim.id)).hasSize(1);
        assertThat(victim.result()).isEqualTo("kept\t1\n");
        assertThat(victim.input(0)).exists();
    }

    @Test
    void aJobCanNeitherChangeNorDeleteAnothersOutputOrInput() throws Exception {
        assertStoreSurvives(rig);
    }

    @Test
    void norCanItOnAHostThatMakesNoSandbox() throws Exception {
        TestJob victim = open(bare, Neighbours.Remembers.class, "kept");
        answersOf(victim);

        Attempt attack = firstAttemptOf(open(bare, "rm -r " + bare.folder + "/store/outputs/* " + victim.input(0)));

        assertThat(bare.store.outputs().list(victim.id)).hasSize(1);
        assertThat(victim.input(0)).exists();
        assertThat(attack.hasResult()).as("a result to vote on").isFalse();
        assertThat(attack.getTrouble().getDescription()).contains("install bubblewrap");
    }

    private static Attempt firstAttemptOf(TestJob job) throws IOException {
        try {
            return job.run(0, false);
        } finally {
            job.close();
        }
    }

    /** Without the network namespace a job could reach a remote store, or have Spark run its code. */
    @Test
    void norDoesItRunOnAHostThatMakesNoNetworkNamespace(@TempDir Path folder) throws Exception {
        String script = "case \"$*\" in *--net*) exit 1;; esac; PATH=${PATH#*:} exec unshare \"$@\"";
        try (Rig host = startWith("unshare", folder, script)) {
            assertThat(firstAttemptOf(open(host, "echo ran")).getTrouble().getDescription())
                    .contains("no sandbox");
        }
    }

    @Test
    void norOnOneWhoseBubblewrapMakesNoOverlay(@TempDir Path folder) throws Exception {
        String script = "case \"$*\" in *--overlay*) echo Unknown option --overlay-src; exit 1;; esac; ";
        try (Rig host = startWithBubblewrap(folder, script + REAL_BUBBLEWRAP)) {
            assertThat(firstAttemptOf(open(host, "echo ran")).getTrouble().getDescription())
                    .contains("no sandbox", "0.11 or newer");
            assertThat(folder.resolve("engine.log")).content().contains("Unknown option --overlay-src");
        }
    }

    /** A built-in job needs a child to confirm a failure, and after its executor has died. */
    @Test
    void codeThatCannotWriteFilesStillGetsAChildOnAHostThatMakesNoSandbox() throws Exception {
        Attempt attempt = firstAttemptOf(open(bare, Neighbours.FailsOnItsSecondLine.class, "first\nsecond\n"));

        assertThat(attempt.getResult().getFailure()).isEqualTo(FailureKind.FAILURE_KIND_EXCEPTION);
    }

    @Test
    void aHostWhoseSandboxFailedAtFirstUsesItOnceItWorks(@TempDir Path folder) throws Exception {
        Path mended = folder.resolve("mended");
        try (Rig host = startWithBubblewrap(folder, "[ -e " + mended + " ] || exit 1; " + REAL_BUBBLEWRAP)) {
            assertThat(exposingStore(host)).hasSize(1);
            Files.createFile(mended);

            assertStoreSurvives(host);
        }
    }

    @Test
    void theCoordinatorHearsOfAHostThatMakesNoSandbox() {
        assertThat(exposingStore(bare)).hasSize(1);
        assertThat(exposingStore(rig)).isEmpty();
    }

    private static List<String> exposingStore(Rig where) {
        return where.events.stream()
                .filter(event -> event.getMachines().getNamesCount() > 0)
                .findFirst()
                .orElseGet(() -> where.await(event -> event.getMachines().getNamesCount() > 0))
                .getMachines()
                .getExposingStoreList();
    }

    /** The port stands for a NameNode's, an object store's or the Spark driver's. */
    @Test
    void aJobReachesNoServiceOfTheSite() throws Exception {
        try (ServerSocketChannel service = ServerSocketChannel.open()) {
            service.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
            service.configureBlocking(false);

            assertFails(
                    "(: > /dev/tcp/127.0.0.1/" + service.socket().getLocalPort() + ") && echo reached || echo refused");
            assertThat(service.accept()).isNull();
        }
    }

    /** Every site refuses the connection alike, so no vote would notice what the task went on without. */
    @Test
    void aTaskThatGoesOnWithoutTheNetworkHasNoOutput() throws Exception {
        assertFails("(: > /dev/tcp/127.0.0.1/9) && echo 7 || echo 1");
    }

    @Test
    void aTaskMayWriteToAFolderOfTheSiteWhereNobodyElseFindsThat() throws Exception {
        Path spill = rig.folder.resolve("spill");
        String append = "(echo -n 7 >> %1$s) 2> /dev/null && cat %1$s || echo 1".formatted(spill);

        assertThat(answersOf(open(rig, append, append))).containsExactly("7");
        assertThat(spill).doesNotExist();
    }

    @Test
    void aTaskSeesWhatTheSiteKeepsInItsTemporaryFolders() throws Exception {
        for (String top : List.of("/tmp", "/var/tmp", "/dev/shm")) {
            Path kept = Files.createTempDirectory(Path.of(top), "quorate-test");
            try {
                Path rate = Files.writeString(kept.resolve("rate"), "7");

                assertThat(answersOf(open(rig, "echo 0 >> %1$s && cat %1$s || echo 1".formatted(rate))))
                        .containsExactly("70");
                assertThat(rate).hasContent("7");
            } finally {
                MoreFiles.deleteRecursively(kept);
            }
        }
    }

    @Test
    void aTaskMayRunAProgramThatKeepsALogAndReadAFileThatItOpensForWriting() throws Exception {
        Path program = Files.writeString(rig.folder.resolve("audited"), "echo ran >> $0.log; echo 6");
        Path rates = Files.writeString(rig.folder.resolve("rates"), "7");

        assertThat(answersOf(open(rig, "sh " + program, "cat <> " + rates))).containsExactlyInAnyOrder("6", "7");
    }

    /** None of this needs the disk, which another job may have filled. */
    @Test
    void noWriteOfATaskIsRefusedForLackOfRoom() throws Exception {
        String types = "fallocate -l 300M big; echo $? $(stat -f -c '%T %b' . $TMPDIR | uniq); rm big";

        assertThat(answersOf(open(rig, types))).containsExactly("0 tmpfs " + (1L << 50));
    }

    private static void assertFails(String command) throws IOException {
        TestJob job = open(rig, command);
        try {
            assertThat(job.run(0, false).getResult().getFailureValue()).isNotZero();
        } finally {
            job.close();
        }
    }

    /** Root's tar gives each file its owner, which the sandbox refuses. */
    @Test
    void aTaskUnpacksAnArchiveWhoeverRunsTheSite() throws Exception {
        String unpack = "echo 7 > rate; tar c --owner=1000 --group=1000 -f rates.tar rate; rm rate;"
                + " tar xf rates.tar && cat rate || echo 1";

        assertThat(answersOf(open(rig, unpack, "id -u"))).containsExactlyInAnyOrder("7", "65534");
    }

    /** With it, whoever can write to the store could change input unnoticed. */
    @Test
    void aJobCannotReadTheKeyThatAuthenticatesInput() throws Exception {
        String search = "grep -q store.key " + rig.folder + "/engine.properties && echo read || echo refused";

        assertThat(answersOf(open(rig, search, search))).containsExactly("refused");
    }

    @Test
    void aJobCannotReportAnAttemptOfAnother() throws Exception {
        Attempt forged = Attempt.newBuilder()
                .setJobId("victim")
                .setResult(TaskResult.newBuilder().setFailure(FailureKind.FAILURE_KIND_EXCEPTION))
                .build();
        TestJob job = open(rig, reporting(new AttemptOutcome.Failed(forged)));
        try {
            assertThat(job.run(0, false).getTrouble().getDescription()).contains("another job");
            assertThat(rig.events)
                    .noneMatch(event -> event.getAttempt().getJobId().equals("victim"));
        } finally {
            job.close();
        }
    }

    /** A command that writes this to its JVM's pipe. */
    private static String reporting(AttemptOutcome outcome) throws IOException {
        ByteArrayOutputStream object = new ByteArrayOutputStream();
        try (ObjectOutputStream out = new ObjectOutputStream(object)) {
            out.writeObject(outcome);
        }
        byte[] message = ByteBuffer.allocate(8 + object.size())
                .putInt(0xF0_00_00_02)
                .putInt(object.size())
                .put(object.toByteArray())
                .array();
        return "base64 -d <<< " + Base64.getEncoder().encodeToString(message) + " > /proc/$PPID/fd/4; sleep 1";
    }

    @Test
    void noMachineIsBlamedForDamageThatOnlyAJobReports() throws Exception {
        TestJob job = open(
                rig,
                Neighbours.RunsItsLineInTheReduce.class,
                reporting(new AttemptOutcome.DamagedSegment(0, "made up")));
        try {
            job.run(List.of(0, 1));

            assertThat(machinesAtFaultIn(job)).containsOnly("");
        } finally {
            job.close();
        }
    }

    @Test
    void butOneIsForDamageThatAChildReallyFinds() throws Exception {
        TestJob job = open(rig, "echo 7");
        job.arm(0, "SEGMENT");

        assertThat(answersOf(job)).containsExactly("7");
        assertThat(machinesAtFaultIn(job)).containsExactly(job.latest.get(0).getMachine());
    }

    private static List<String> machinesAtFaultIn(TestJob job) {
        return rig.events.stream()
                .filter(event -> event.getMended().getJobId().equals(job.id))
                .map(event -> event.getMended().getMachineAtFault())
                .toList();
    }

    /** The engine's scratch folder is a disk of 200 MB. */
    @Test
    void aDiskCountsAsFullOnlyIfTheExecutorHasSeenItSo(@TempDir Path folder) throws Exception {
        String small = "mount -t tmpfs -o size=200m small $0; exec \"$@\"";
        try (Rig host = new Rig(folder, List.of("-Xmx512m"), "cores=1")) {
            host.launcher.addAll(List.of("unshare", "-rm", "sh", "-ec", small, "/mnt"));
            host.environment.put("SPARK_LOCAL_DIRS", "/mnt");
            host.start();
            Attempt claimed = firstAttemptOf(open(host, Neighbours.ClaimsAFullDisk.class, "a"));
            Attempt filled = firstAttemptOf(open(host, Neighbours.FillsTheDisk.class, "a"));

            assertThat(claimed.getTrouble().getDescription()).contains("No space left on device");
            assertThat(claimed.getTrouble().getScratchFull()).isFalse();
            assertThat(filled.getTrouble().getScratchFull()).isTrue();
        }
    }

    @Test
    void aProcessThatATaskLeavesBehindEndsWithItsJob() throws Exception {
        String name = rig.folder.resolve("left-behind").toString();
        TestJob job = open(rig, "head -1 < <(exec -a " + name + " bash -c 'echo started; sleep 600; :' 2>/dev/null &)");
        try {
            assertThat(answersOf(job)).containsExactly("started");
            Rig.eventually(() -> Rig.processesNamed(name).isEmpty());
        } finally {
            Rig.processesNamed(name).forEach(ProcessHandle::destroyForcibly);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"/tmp", "/var/tmp", "/dev/shm"})
    void tasksDoNotMeetAtAnAbsolutePath(String folder) throws Exception {
        Path file = Path.of(folder, "quorate-test-" + UUID.randomUUID());
        String append = "echo -n x >> " + file + "; cat " + file;
        try {
            assertThat(answersOf(open(rig, append, append))).containsExactly("x");
            assertThat(file).doesNotExist();
        } finally {
            Files.deleteIfExists(file);
        }
    }

    @Test
    void aJobCanNeitherSignalTheSitesProcessesNorReplaceTheControlFile() throws Exception {
        Path control = rig.folder.resolve("work/control");

        Process service = new ProcessBuilder("cat").start();
        try {
            assertThat(firstAttemptOf(open(rig, "kill -KILL " + service.pid() + "; echo tried"))
                            .getDetail())
                    .contains("asked for process " + service.pid());
        } finally {
            service.getOutputStream().close();
        }
        assertThat(service.waitFor()).isZero();
        assertThat(answersOf(open(rig, "exec 2> /dev/null; mkfifo pipe; mv pipe " + control + "; echo tried")))
                .containsExactly("tried");
        assertThat(control).isRegularFile();
    }

    @Test
    void onAHostThatMakesNoPidNamespaceItDoesNotRun() throws Exception {
        Attempt attempt = firstAttemptOf(open(partial, SIGNAL));

        assertThat(attempt.hasResult()).as("a result to vote on").isFalse();
        assertThat(attempt.getTrouble().getDescription()).contains("no sandbox");
    }

    @Test
    void aDaemonThatClearsItsEnvironmentEndsWithItsTask() throws Exception {
        String name = rig.folder.resolve("daemon").toString();
        String daemon = "setsid env -i bash -c 'echo started; exec -a " + name + " sleep 600' 2>&1";
        TestJob job = open(rig, "head -1 < <(" + daemon + " &)");
        try {
            assertThat(job.run(0, false).hasResult()).isTrue();
            Rig.eventually(() -> Rig.processesNamed(name).isEmpty());
            assertThat(answersOf(job)).containsExactly("started");
        } finally {
            Rig.processesNamed(name).forEach(ProcessHandle::destroyForcibly);
        }
    }

    /** The child cannot write it, and without it each map would hash its whole file. */
    @Test
    void anIndexThatIsLostUnderAChildIsSavedAgain() throws Exception {
        TestJob job = open(rig, "echo read #" + "x".repeat(100_000));
        Path indexes = rig.folder.resolve("store/indexes");
        MoreFiles.deleteDirectoryContents(indexes);

        assertThat(answersOf(job)).containsExactly("read");
        assertThat(indexes).isNotEmptyDirectory();
    }
}
