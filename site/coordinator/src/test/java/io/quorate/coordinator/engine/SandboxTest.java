package io.quorate.coordinator.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.collect.ImmutableSortedMap;
import java.io.File;
import java.io.IOException;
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
        assumeThatItRuns(sandbox.around(List.of("true")));

        assertThat(trouble(sandbox.around(List.of("test", "!", "-w", "/proc/sys/kernel/core_pattern"))))
                .isEmpty();
    }

    @Test
    void theEngineCanMakeASandboxForItsChildJvms() throws Exception {
        Sandbox sandbox = sandboxOf(site);
        assumeThatItRuns(sandbox.around(List.of("true")));

        assertThat(trouble(sandbox.around(
                        List.of("bwrap --unshare-user --unshare-net --ro-bind / / true".split(" ", -1)))))
                .isEmpty();
    }

    /** The sandbox's mount follows the folder that was moved away, so that engine would go on writing into it. */
    @Test
    void anEngineIsAdoptedOnlyWhileItsFoldersAreTheSame() throws Exception {
        assumeThatItRuns(sandboxOf(site).around(List.of("true")));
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
        assumeThatItRuns(join(container, sandboxOf(site).around(List.of("true"))));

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

    private void assumeThatItRuns(List<String> command) throws InterruptedException {
        Optional<String> trouble = trouble(command);
        trouble.ifPresent(said -> System.err.println("SKIPPED: a test of the sandbox, since bwrap says: " + said));
        assumeTrue(trouble.isEmpty());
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
