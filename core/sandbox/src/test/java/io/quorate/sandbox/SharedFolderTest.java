package io.quorate.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SharedFolderTest {
    static final class WritesThere {
        private WritesThere() {}

        public static void main(String[] arguments) throws IOException {
            Path here = Path.of("").toAbsolutePath();
            ProcessBuilder builder = new ProcessBuilder(
                            "sh", "-c", "echo; read go; echo written > shared/file; echo; read end")
                    .directory(here.toFile());
            try (ConfinedProcess child = ChildSandbox.WHOLE.start(
                    builder, here.resolve("control"), List.of(here.resolve("shared")), List.of())) {
                child.process().inputReader().readLine();
                child.watch(Long.MAX_VALUE);
                child.process().outputWriter().append('\n').flush();
                child.process().inputReader().readLine();
                System.out.println(child.refusal().orElse("counts"));
            }
        }
    }

    /** Every folder beside a mount would have an overlay of its own. */
    @Test
    void itMayLieBesideAMount(@TempDir Path folder) throws Exception {
        String script = """
                mkdir shared beside; chown 4242:4242 shared; mount -t tmpfs none beside
                $java "$1" > verdict
                """;

        Path top = Stage.run(folder, script, WritesThere.class);

        assertThat(Files.readAllLines(top.resolve("verdict"))).containsExactly("counts");
        assertThat(top.resolve("shared/file")).hasContent("written");
    }
}
