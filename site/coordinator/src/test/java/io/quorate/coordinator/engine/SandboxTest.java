package io.quorate.coordinator.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableSortedMap;
import io.quorate.prerequisites.Prerequisites;
import io.quorate.sandbox.ChildSandbox;
import io.quorate.sandbox.ConfinedProcess;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class SandboxTest {
    private static final String CLASSPATH = System.getProperty("java.class.path");
    private static final String JAVA_HOME = System.getProperty("java.home");

    @TempDir
    Path site;

    /** A job would rename the folder above the keys, kill its engine, and find them uncovered in the next one. */
    @Test
    void noneIsMadeIfAJobCouldMoveWhatIsHiddenOrShown() throws Exception {
        Path store = site.resolve("store");
        Path inner = Files.createDirectories(store.resolve("own/inner"));
        Path link = Files.createSymbolicLink(site.resolve("link"), inner);
        Path temporary = site.resolve("tmp");

        assertThat(List.of(
                        new Sandbox(List.of(), List.of(store), List.of(inner), temporary),
                        new Sandbox(List.of(), List.of(store), List.of(link), temporary),
                        new Sandbox(List.of(), List.of(store, inner), List.of(), temporary),
                        new Sandbox(List.of(store.resolve("missing")), List.of(store), List.of(), temporary),
                        new Sandbox(List.of(), List.of(store), List.of(), inner)))
                .allSatisfy(sandbox -> assertThat(sandbox.trouble().orElse("")).contains("which jobs can write"));
    }

    /** Root may write them without any capability, and one names a program that the kernel runs. */
    @Test
    void theKernelsSettingsCannotBeWritten() throws Exception {
        Sandbox sandbox = sandboxOf(site);
        requireThatItRuns(sandbox.around(List.of("true")));

        assertThat(trouble(sandbox.around(List.of("test", "!", "-w", "/proc/sys/kernel/core_pattern"))))
                .isEmpty();
    }

    @Test
    void norThroughAProcThatTheEngineMountsItself() throws Exception {
        Sandbox sandbox = sandboxOf(site);
        requireThatItRuns(sandbox.around(List.of("true")));
        String script = "mount -t proc proc /proc || mount -t proc -o ro proc /proc; mount -o remount,rw /proc;"
                + " mount -o remount,bind,rw /proc; test ! -w /proc/sys/kernel/core_pattern";

        assertThat(trouble(sandbox.around(List.of("unshare", "-rmpf", "sh", "-c", script))))
                .isEmpty();
    }

    @Test
    void theEngineCanMakeASandboxForItsChildJvms() throws Exception {
        Sandbox sandbox = sandboxOf(site);
        requireThatItRuns(sandbox.around(List.of("true")));

        assertThat(trouble(sandbox.around(
                        List.of("bwrap --unshare-user --unshare-net --ro-bind / / true".split(" ", -1)))))
                .isEmpty();
    }

    /** Under root the engine's {@code /proc} is partly covered, and Linux then gives its children none that they could write. */
    @Test
    void aTaskOfTheEngineCannotSignalTheCoordinator() throws Exception {
        long coordinator = ProcessHandle.current().pid();

        assertThat(outcomeOfTask("kill -0 " + coordinator + " && echo signalled || echo refused"))
                .startsWith("refused: The task asked for process " + coordinator);
    }

    @Test
    void itCanSignalItsOwnProcesses() throws Exception {
        assertThat(outcomeOfTask(
                        "sleep 50 & grep -q \"PPid:.$$\" /proc/$!/status && kill $!; wait $!; echo $? > /dev/stdout"))
                .isEqualTo("143: counts");
    }

    @Test
    void itCannotHideThatItMayNotChangeItsOwnProcess() throws Exception {
        assertThat(outcomeOfTask("echo 1000 > /proc/self/oom_score_adj && echo 7 || echo 1"))
                .matches("7: counts|1: The task wrote to /proc/.*");
    }

    @Test
    void itCanNameAThread() throws Exception {
        assertThat(outcomeOfTask("printf mapper > /proc/self/task/$$/comm && echo 7 || echo 1"))
                .isEqualTo("7: counts");
    }

    @Test
    void itFindsThatNameWhereverLinuxShowsIt() throws Exception {
        assertThat(
                        outcomeOfTask(
                                "printf mapper > /proc/self/comm; read first < /proc/$$/comm;"
                                        + " printf reducer > /proc/thread-self/comm; read second <> /proc/$$/task/$$/comm;"
                                        + " echo $first $second $(head -1 /proc/$$/status) $(read _ child _ < /proc/self/stat; echo $child)"))
                .isEqualTo("mapper reducer Name: reducer (reducer): counts");
    }

    @Test
    void itCanNameAnotherThreadOfItsProcess() throws Exception {
        String program =
                "import ctypes, threading, time; other = threading.Thread(target=time.sleep, args=[60], daemon=True);"
                        + " other.start(); ctypes.CDLL(None).pthread_setname_np(ctypes.c_ulong(other.ident), b\"worker\");"
                        + " print(*(open(f\"/proc/self/task/{each.native_id}/stat\").read().split()[1] for each in threading.enumerate()))";

        assertThat(outcomeOfTask("/usr/bin/python3 -c '" + program + "'")).isEqualTo("(python3) (worker): counts");
    }

    @Test
    void itCanStartAJvm() throws Exception {
        assertThat(outcomeOfTask(JAVA_HOME + "/bin/java -XX:-UsePerfData -version; echo $?"))
                .isEqualTo("0: counts");
    }

    /** Such a port has no route. Under root the kernel's settings are read-only, so none of them can reserve it. */
    @Test
    void itsOwnServersNeverDrawAPortOfTheSites() throws Exception {
        try (ServerSocket service = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            String draw = "socket S, AF_INET, SOCK_STREAM, 0; listen S, 1 or die;"
                    + " (unpack_sockaddr_in getsockname S)[0] == " + service.getLocalPort();

            assertThat(outcomeOfTask("echo $(perl -MSocket -e 'print scalar grep { " + draw + " } 1 .. 100_000')"))
                    .isEqualTo("0: counts");
        }
    }

    private String outcomeOfTask(String command) throws Exception {
        ChildSandbox.Best best = ChildSandbox.ofThisHost();
        Prerequisites.require(
                best.sandbox() == ChildSandbox.WHOLE, "a test of both sandboxes, since " + best.obstacle());
        List<String> engine = List.of(
                JAVA_HOME + "/bin/java",
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                CLASSPATH,
                EngineOfOneTask.class.getName(),
                command);
        assertThat(trouble(sandboxOf(site).around(engine))).isEmpty();
        return Files.readString(site.resolve("said"));
    }

    /** Prints the task's one line, and whether that counts. */
    static final class EngineOfOneTask {
        private EngineOfOneTask() {}

        public static void main(String[] arguments) throws IOException {
            ProcessBuilder task = new ProcessBuilder("sh", "-c", "echo; read go; " + arguments[0] + "; read end")
                    .directory(new File("/tmp"));
            Path control = Files.createTempDirectory("control");
            try (ConfinedProcess child =
                    ChildSandbox.ofThisHost().sandbox().start(task, control, List.of(), List.of())) {
                child.process().inputReader().readLine();
                child.watch(Long.MAX_VALUE);
                child.process().outputWriter().append('\n').flush();
                System.out.print(child.process().inputReader().readLine() + ": "
                        + child.refusal().orElse("counts"));
            }
        }
    }

    /** The sandbox's mount follows the folder that was moved away, so that engine would go on writing into it. */
    @Test
    void anEngineIsAdoptedOnlyWhileItsFoldersAreTheSame() throws Exception {
        requireThatItRuns(sandboxOf(site).around(List.of("true")));
        EngineSettings settings = idleEngineIn(site);
        EngineProcess first = EngineProcess.adoptOrStart(settings);
        try {
            while (!Files.exists(site.resolve("engine/tmp/started"))) {
                Thread.sleep(20);
            }
            EngineProcess adopted = EngineProcess.adoptOrStart(settings);
            assertThat(adopted.pid()).isEqualTo(first.pid());
            assertThat(adopted.replacedFolder()).isEmpty();

            Files.move(settings.scratch(), site.resolve("former"));
            Files.createDirectory(settings.scratch());

            assertThat(adopted.replacedFolder()).contains(settings.scratch());
            EngineProcess second = EngineProcess.adoptOrStart(settings);
            second.stop(Duration.ZERO);
            assertThat(second.pid()).isNotEqualTo(first.pid());
        } finally {
            first.stop(Duration.ZERO);
        }
    }

    /** Ctrl-C ends the sandbox's process too. In a container nobody then reaps the engine. */
    @Test
    void anEngineIsStoppedThoughNobodyReapsIt() throws Exception {
        List<String> container =
                List.of("bwrap --unshare-user --unshare-pid --as-pid-1 --die-with-parent --dev-bind / / --proc /proc"
                        .split(" ", -1));
        requireThatItRuns(join(container, sandboxOf(site).around(List.of("true"))));

        String first = FirstProcess.class.getName();
        assertThat(trouble(join(container, List.of(JAVA_HOME + "/bin/java", "-cp", CLASSPATH, first, site.toString()))))
                .isEmpty();
    }

    static final class FirstProcess {
        private FirstProcess() {}

        public static void main(String[] arguments) throws Exception {
            Path site = Path.of(arguments[0]);
            EngineProcess engine = EngineProcess.adoptOrStart(idleEngineIn(site));
            while (!Files.exists(site.resolve("engine/tmp/started"))) {
                Thread.sleep(20);
            }
            ProcessHandle sandbox =
                    ProcessHandle.current().children().findFirst().orElseThrow();
            sandbox.destroyForcibly();
            sandbox.onExit().join();
            assertThat(engine.isRunning()).isTrue();
            System.out.println("stopping");
            engine.stop(Duration.ZERO);
        }
    }

    static final class IdleEngine {
        private IdleEngine() {}

        public static void main(String[] arguments) throws Exception {
            Files.createFile(Path.of("started"));
            Thread.currentThread().join();
        }
    }

    private static EngineSettings idleEngineIn(Path site) {
        return new EngineSettings(
                site.resolve("engine"),
                site.resolve("engine/scratch"),
                List.of("-Xmx64m", "-cp", CLASSPATH, IdleEngine.class.getName()),
                ImmutableSortedMap.of(),
                ImmutableSortedMap.of(),
                Optional.of(sandboxOf(site)));
    }

    private static Sandbox sandboxOf(Path site) {
        List<Path> readable =
                new ArrayList<>(List.of(Path.of(JAVA_HOME), EngineSettings.propertiesIn(site.resolve("engine"))));
        Stream.of(CLASSPATH.split(File.pathSeparator, -1)).map(Path::of).forEach(readable::add);
        return new Sandbox(readable, List.of(site.resolve("engine/scratch")), List.of(), site.resolve("engine/tmp"));
    }

    private void requireThatItRuns(List<String> command) throws InterruptedException {
        Optional<String> trouble = trouble(command);
        Prerequisites.require(trouble.isEmpty(), "a test of the sandbox, since bwrap says: " + trouble.orElse(""));
    }

    private Optional<String> trouble(List<String> command) throws InterruptedException {
        Path said = site.resolve("said");
        try {
            Process process = new ProcessBuilder(command)
                    .redirectErrorStream(true)
                    .redirectOutput(said.toFile())
                    .start();
            if (!process.waitFor(90, TimeUnit.SECONDS)) {
                process.destroyForcibly();
                return Optional.of("it hangs after: " + Files.readString(said, UTF_8));
            }
            return process.exitValue() == 0 ? Optional.empty() : Optional.of(Files.readString(said, UTF_8));
        } catch (IOException e) {
            return Optional.of(e.toString());
        }
    }

    private static List<String> join(List<String> first, List<String> second) {
        return Stream.concat(first.stream(), second.stream()).toList();
    }
}
