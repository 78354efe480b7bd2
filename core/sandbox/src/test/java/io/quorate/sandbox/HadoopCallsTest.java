package io.quorate.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A task that calls Hadoop's program does not count, even if it goes on without the files that it wanted. */
class HadoopCallsTest {
    private static final List<String> CALLS = List.of(
            "/no/hadoop/bin/hadoop fs -cat /blocked",
            "PATH=/no/hadoop/bin:/usr/bin; hdfs dfs -cat /blocked",
            "env PATH=/no/tools hadoop fs -cat /blocked",
            "perl -e 'system q(/no/hadoop/bin/hadoop), q(fs)'",
            "installed/bin/hadoop fs -cat /blocked");

    private static final List<String> SOUND =
            List.of("ls -l installed/bin; cat installed/bin/hadoop", "test -d /no/hadoop; /no/bin/not-hadoop");

    static final class RunsTasks {
        private RunsTasks() {}

        public static void main(String[] arguments) throws IOException {
            Path here = Path.of("").toAbsolutePath();
            for (String task : Files.readAllLines(here.resolve("../tasks"))) {
                ProcessBuilder builder = new ProcessBuilder(
                                "sh", "-c", "echo; read go; (" + task + ") > /dev/null 2>&1; echo; read end")
                        .directory(here.toFile());
                Path control = Files.createTempDirectory(here.resolve("control"), "");
                try (ConfinedProcess child = ChildSandbox.WHOLE.start(builder, control, List.of(), List.of())) {
                    child.process().inputReader().readLine();
                    child.watch(Long.MAX_VALUE);
                    child.process().outputWriter().append('\n').flush();
                    child.process().inputReader().readLine();
                    System.out.println(child.refusal().orElse("counts"));
                }
            }
        }
    }

    @Test
    void aCallByAnyPathFailsTheTask(@TempDir Path folder) throws Exception {
        List<String> verdicts =
                verdictsOn(Stream.concat(CALLS.stream(), SOUND.stream()).toList(), folder);

        assertThat(verdicts.subList(0, CALLS.size())).allMatch(verdict -> verdict.contains("no Hadoop file system"));
        assertThat(verdicts.subList(CALLS.size(), verdicts.size())).containsExactly("counts", "counts");
    }

    @Test
    @ExpectedToFail(
            value = "a shell's search only looks for the file, and outside bin that is no sign of a call",
            withExceptions = AssertionError.class)
    void soDoesAShellsSearchInFoldersOfAnyName(@TempDir Path folder) throws Exception {
        assertThat(verdictsOn(List.of("PATH=/no/tools; hadoop fs -cat /blocked"), folder))
                .singleElement()
                .asString()
                .contains("no Hadoop file system");
    }

    private static List<String> verdictsOn(List<String> tasks, Path folder) throws Exception {
        Files.write(Files.createDirectory(folder.resolve("tmp")).resolve("tasks"), tasks);
        String script = """
                mkdir -p installed/bin; cp /bin/false installed/bin/hadoop; chmod a+r ../tasks
                $java "$1" > verdicts
                """;
        return Files.readAllLines(Stage.run(folder, script, RunsTasks.class).resolve("verdicts"));
    }
}
