package io.quorate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The command finds no bubblewrap on its path. */
class TryWithoutSandboxTest {
    private static final String RAN_WITH_A_WARNING = "tasks can use the network";

    @TempDir
    Path folder;

    @Test
    void aJarRunsOnlyIfItIsTrusted() throws Exception {
        Path jar = folder.resolve("job.jar");
        new JarOutputStream(Files.newOutputStream(jar), new Manifest()).close();

        assertThat(tryWith("--jar", jar.toString(), "--class", "Absent"))
                .contains("add --trust-jar")
                .doesNotContain("Absent");
        assertThat(tryWith("--jar", jar.toString(), "--class", "Absent", "--trust-jar"))
                .contains(RAN_WITH_A_WARNING, "Absent")
                .doesNotContain("add --trust-jar");
    }

    private String tryWith(String... job) throws IOException {
        Path input = Files.writeString(folder.resolve("input"), "one\n");
        List<String> command = new ArrayList<>(List.of(
                System.getProperty("java.home") + "/bin/java",
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName(),
                "try",
                "--input",
                input.toString()));
        command.addAll(List.of(job));
        ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
        builder.environment().put("PATH", folder.toString());
        return builder.start().inputReader().lines().collect(Collectors.joining("\n"));
    }
}
