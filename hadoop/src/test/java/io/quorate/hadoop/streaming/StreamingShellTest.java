package io.quorate.hadoop.streaming;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A command means what it does in Bash and in Hadoop, except that no stage of a pipeline may fail. */
@Timeout(120)
class StreamingShellTest {
    @TempDir
    Path folder;

    private ScriptRun run;

    @BeforeEach
    void prepare() throws IOException {
        run = new ScriptRun(folder).input("refunds/jan", "x\n");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "while read -r word; do echo $word; done",
                "cat | while read -r word; do echo $word; done",
                "cat; if false; then echo y; fi",
                "cat; if echo y | grep -q z; then echo y; fi",
                "cat; echo y | grep z || true",
                "cat; ! echo y | grep -q z",
                "cat; found=$(echo y | grep z); true",
                "cat | (grep z || true) | sort; echo x",
                "cat > /dev/null; yes x | head -n 1 > first && cat first",
                "set -eu; copy() { cat | cat; }; (copy) # and a comment",
                "cat > /dev/null; true | false || test \"${PIPESTATUS[*]}\" = '0 1' && (: x; echo $_)",
                "cat > /dev/null; (exit 7); (test $? = 7) && echo x",
                "trap 'echo x' EXIT; cat > /dev/null"
            })
    void aCommandThatSucceedsInBashSucceeds(String command) throws Exception {
        assertThat(run.result(command, "NONE")).isEqualTo("x\n");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "@ | sort && echo done >&2",
                "@ | sort; exit 0",
                "cat | @ | sort; (true) | (true)",
                "cat | @; echo done >&2",
                "(@ | sort)",
                "{ @ | sort; } | cat",
                "all=$(@ | sort); echo $all",
                "copy() { @ | sort; }; copy; true",
                "for round in 1; do @ | sort; done; true",
                "if @ | sort; then true; fi",
                "exec 3<&0; cat <(@ <&3 | sort)",
                "trap true EXIT; @ | sort 2> /dev/null"
            })
    void aStageThatFailsInAnyPipelineFailsTheCommand(String command) {
        assertThatThrownBy(() -> run.result(command.replace("@", "awk 'END { exit 3 }'"), "NONE"))
                .hasMessageContaining("exited with 3");
    }

    @Test
    void aParameterArrivesUnchangedOrIsRefused() throws Exception {
        List<String> ofBash = new ProcessBuilder("env", "-i", "bash", "-c", "compgen -v")
                .start()
                .inputReader()
                .lines()
                .toList();
        assertThat(ofBash).contains("UID", "GROUPS", "IFS");
        for (String name : Stream.concat(ofBash.stream(), Stream.of("copier", "quorate_command", "OLDPWD", "PS1"))
                .toList()) {
            ScriptRun one = new ScriptRun(Files.createDirectory(folder.resolve("with" + name)));
            one.input("a", "").with(name, "/usr/bin:/bin");
            try {
                assertThat(one.result("echo $" + name + "; printenv " + name, "NONE")
                                .lines())
                        .as(name)
                        .containsExactly("/usr/bin:/bin", "/usr/bin:/bin");
            } catch (IllegalArgumentException refused) {
                assertThat(refused).hasMessageContaining(name);
            }
        }
    }

    @Test
    void theInputFileIsAUri() throws Exception {
        assertThat(run.result("case $map_input_file in */refunds/*) sed s/^/-/;; *) cat;; esac", "NONE"))
                .isEqualTo("-x\n");
    }

    @Test
    void aCombinersLinesAreCutAsAReducersAre() throws Exception {
        run.with("stream.map.output.field.separator", ",").with(StreamingJob.COMBINER, "cat");
        assertThat(run.result("sed s/$/,1/", "cat -A")).isEqualTo("x^I1$\n");
    }
}
