package io.quorate.sandbox.keeper;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.quorate.sandbox.ChildSandbox;
import io.quorate.sandbox.ConfinedProcess;
import io.quorate.sandbox.Stage;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The keeper is a thread of the JVM that starts the sandbox, and shares its heap and its locks. */
@Timeout(600)
class KeeperTest {
    /** So that a few thousand names fill the keeper's room for them. */
    private static final String DEEP_DOWN = "d=$(printf %0250d 0); for i in $(seq 14); do mkdir $d; cd $d; done; ";

    @TempDir
    Path folder;

    @BeforeEach
    void requireASandbox() {
        Stage.requireRootAndASandbox();
    }

    private ConfinedProcess start(String task) throws IOException {
        ProcessBuilder builder = new ProcessBuilder("sh", "-c", "echo; read go; " + task + "; echo $?; read end")
                .directory(folder.toFile());
        ConfinedProcess child =
                ChildSandbox.WHOLE.start(builder, Files.createTempDirectory(folder, "control"), List.of(), List.of());
        child.process().inputReader().readLine();
        child.watch(Long.MAX_VALUE);
        return child;
    }

    private static String run(ConfinedProcess child) throws IOException {
        child.process().outputWriter().append('\n').flush();
        return child.process().inputReader().readLine();
    }

    private String verdictOn(String task) throws IOException {
        try (ConfinedProcess child = start(task)) {
            return run(child) + ": " + child.refusal().orElse("counts");
        }
    }

    /** It needs its deputy to move a folder of the site's. */
    @Test
    void aKeeperThatFailsEndsItsSandboxAndGivesNoVerdict() throws IOException {
        Files.createDirectory(folder.resolve("old"));
        try (ConfinedProcess child = start("mv old new")) {
            child.process()
                    .children()
                    .filter(each -> each.children().findAny().isEmpty())
                    .forEach(ProcessHandle::destroyForcibly);

            assertThat(run(child)).isNull();
            assertThat(child.process().onExit().join().exitValue()).isEqualTo(137);
            assertThatIOException()
                    .isThrownBy(child::refusal)
                    .withMessageContaining("keeper of a task's sandbox has ended");
        }
    }

    @Test
    void aTaskCannotMakeTheJvmGiveUpALock() throws IOException {
        Path file = folder.resolve("lock");
        try (FileChannel channel = FileChannel.open(file, CREATE, WRITE)) {
            channel.lock();

            assertThat(verdictOn("flock -n lock true"))
                    .contains("called flock in a way that its sandbox cannot follow");

            String lock = "open F, '>>', shift; exit !fcntl F, 6, $whole = pack 's x30', 1";
            Process other = new ProcessBuilder("perl", "-e", lock, file.toString()).start();
            assertThat(other.onExit().join().exitValue()).isOne();
        }
    }

    @Test
    void aTaskMayLookForAnyNumberOfMissingFilesButFailsBeforeItsNamesFillTheHeap() throws IOException {
        try (ConfinedProcess child =
                start(DEEP_DOWN + "perl -e '-e for 1 .. 20_000'; echo $?; read go; seq 20000 | xargs mkdir")) {
            assertThat(run(child)).isEqualTo("0");
            assertThat(child.refusal()).isEmpty();

            assertThat(run(child)).isEqualTo("0");
            assertThat(child.refusal().orElseThrow()).contains("more of the site's files than its sandbox can follow");
        }
    }

    @Test
    void aNameNeedNotBeTextInAnyLocale() throws IOException {
        String name = "qq(-\\xff\\n)";
        new ProcessBuilder("perl", "-e", "mkdir " + name)
                .directory(folder.toFile())
                .start()
                .onExit()
                .join();

        assertThat(verdictOn("perl -e 'exit !(rename(%1$s, %1$s . 2) && -d %1$s . 2)'".formatted(name)))
                .isEqualTo("0: counts");
    }
}
