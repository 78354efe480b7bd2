package io.quorate.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A site may run as {@code nobody} or in {@code nogroup}, whose number a user namespace also shows for every other owner. */
class OverflowIdTest {
    /** Like an engine, the program is already in a user namespace. */
    private static final String STAGE = """
            chown %1$d:%2$d control
            setpriv --reuid %1$d --regid %2$d --clear-groups unshare --map-current-user ${java#*--clear-groups} "$1" > verdict
            """;

    static final class JudgesARead {
        private JudgesARead() {}

        public static void main(String[] arguments) throws IOException {
            Path here = Path.of("").toAbsolutePath();
            ProcessBuilder builder = new ProcessBuilder("sh", "-c", "echo; read go; wc -l /etc/passwd; read end")
                    .directory(here.toFile());
            try (ConfinedProcess child =
                    ChildSandbox.WHOLE.start(builder, here.resolve("control"), List.of(), List.of())) {
                child.process().inputReader().readLine();
                child.watch(Long.MAX_VALUE);
                child.process().outputWriter().append('\n').flush();
                child.process().inputReader().readLine();
                System.out.println(child.refusal().orElse("counts"));
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"4242, 65534", "65534, 65534"})
    void aTaskThatReadsAFileOfRootsCounts(int user, int group, @TempDir Path folder) throws Exception {
        assertThat(Stage.run(folder, STAGE.formatted(user, group), JudgesARead.class)
                        .resolve("verdict"))
                .hasContent("counts");
    }
}
