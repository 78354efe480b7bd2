package io.quorate.hadoop.streaming;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A command with a stage that dies fails or is refused, and without that death it gives what plain Bash gives. */
@Timeout(120)
class DeadStageTest {
    /** Each has {@code @} for the stage that may die. None tests the status of its last stage. */
    private static final List<String> PIPELINES = List.of(
            "@ | sort",
            "cat|@|uniq",
            "cat | @; true",
            "(@) | (sort)",
            "cat | { @; }; true",
            "exec @ | sort 2>&1",
            "cat | # a | b\n X=1 @ \\\n | sort",
            "(trap - EXIT; @) | sort");

    /** Each has {@code @} for a list of commands. */
    private static final List<String> SURROUNDINGS = List.of(
            "( @ )",
            "{ @; } | sort",
            "cat | { @; }",
            "( @; true ) && true",
            "{ @; } || true",
            "! { @; }; true",
            "(trap - EXIT; @) | uniq",
            "(trap '' EXIT; @) | uniq",
            "trap 'true' EXIT; @",
            "set +o functrace +o errtrace; ( @ ) | cat",
            "set -eu; @",
            "if @; then true; fi",
            "if false; then :; else @; fi | cat",
            "for round in 1; do @; done | cat",
            "while @; do break; done",
            "case x in y|x) @;; esac | cat",
            "echo \"$( @ )\"",
            "all=$( @ ) || true; echo \"$all\"",
            "echo \"${none:-$( @ )}\" && true",
            "step() { @; }; step || true",
            "exec 3<&0; { @; } <&3 | cat & wait");

    @TempDir
    Path folder;

    private ScriptRun run;

    @BeforeEach
    void prepare() throws IOException {
        run = new ScriptRun(folder).input("a", "x|1\ny;2\n").ship("dies", "#!/bin/sh\nsed -n 1p\nexit 3\n");
    }

    static Stream<String> generatedCommands() {
        Random random = new Random(1);
        Stream<String> nested = Stream.generate(() -> {
            String command = PIPELINES.get(random.nextInt(PIPELINES.size()));
            for (int depth = random.nextInt(4); depth >= 0; depth--) {
                command = SURROUNDINGS.get(random.nextInt(SURROUNDINGS.size())).replace("@", command);
            }
            return command;
        });
        return Stream.concat(SURROUNDINGS.stream().map(form -> form.replace("@", PIPELINES.get(0))), nested.limit(80));
    }

    @ParameterizedTest
    @MethodSource("generatedCommands")
    void aDeadStageFailsTheTaskWhereverItIs(String command) throws Exception {
        assertThatThrownBy(() -> run.result(command.replace("@", "./dies"), "NONE"))
                .hasMessageContaining("exited with 3");
        anOrdinaryCommandGivesWhatBashGives(command.replace("@", "sed 's/|/ | \"/'"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "bash -c '@'",
                "/bin/sh -ec \"@\"",
                "bash -o errexit -c -- '@'",
                "bash -O extglob -c '@'",
                "sh -c \"sh -c '@'\"",
                "env X=1 timeout 60 bash -c '@'",
                "find dies -exec sh -c '@' \\;",
                "echo | xargs sh -c '@'",
                "echo '@' | xargs -I{} sh -c {}",
                "echo '@' | xargs -0 sh -c",
                "echo '@' | sh",
                "echo '@' | bash /dev/stdin",
                "echo '@' | bash -s x",
                "bash <<< '@'",
                "bash << END\n@\nEND",
                "text='@'; sh -c \"$text\"",
                "text='@'; inner=sh; $inner -c \"$text\"",
                "$BASH -c '@'",
                "flock dies -c '@'",
                "split --filter='@'",
                "command eval '@'",
                "jobs -x @",
                "jobs() { ./dies; }; jobs | sort",
                "function jobs { ./dies; }; jobs | sort",
                "trap '@' EXIT",
                "text='@'; trap \"$text\" EXIT",
                "shopt -s lastpipe; cat | { @; }",
                "set -o posix; alias step='@'\nstep",
                "a[1|2]=x; @",
                "coproc { @; }; wait",
                "sort <(./dies)",
                "sort < <(./dies)",
                "sort ${none:-<(./dies)}",
                "tee >(./dies) > /dev/null"
            })
    void aFormWhoseStagesCannotBeWatchedIsRefused(String command) {
        assertThatThrownBy(() -> run.result(command.replace("@", "./dies | sort"), "NONE"))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContainingAll("unseen", "--file", "pipefail");
    }

    @ParameterizedTest
    @ValueSource(strings = {"@ | sort", "cat | @ | sort\ntrue", "cat | @\ntrue", "@ > kept\nsort kept"})
    void theScriptThatARefusalAdvisesFailsOnADeadStage(String lines) throws Exception {
        String advice = catchThrowable(() -> run.result("bash -c './dies | sort'", "NONE"))
                .getMessage();
        Matcher start =
                Pattern.compile("starts with the lines `(.*?)` and `(.*?)`").matcher(advice);
        assertThat(start.find()).as(advice).isTrue();
        run.ship("steps", start.group(1) + "\n" + start.group(2) + "\n" + lines.replace("@", "$1"));

        assertThatThrownBy(() -> run.result("steps ./dies", "NONE")).hasMessageContaining("exited with 3");
        assertThat(run.result("steps cat", "NONE")).isEqualTo("x|1\ny;2\n");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "awk -F'|' '$1 == \"x\" || /y|z/ { n++; print $1 }' | sort",
                "sed -E 's/x|y/z/; s|1|;|' | cat",
                "grep -E \"x|y\" | cut -d\\| -f1 | tr '|;' '\\t' | sort -t$'\\t'",
                "LC_ALL=C timeout 60 grep 'x\\|z'",
                "python3 -c 'import sys\nfor line in sys.stdin: n = 1 | 2; print(n)' | uniq",
                "perl -ne 'chomp; $| = 1; print \"$_|it'\\''s\\n\"' | sort",
                "while IFS='|' read -r key rest; do echo \"$key|${rest:-a|b}\" | cat; done",
                "grep -v bash | sh -c 'sed \"s/x|1/z/\"; true'",
                "echo $(( $(cat | wc -l) | 4 )) \"`echo a | tr a b`\"",
                "cat; false; echo $? | cat; : last; echo $_ | cat",
                "grep -v y.[[:digit:]] | grep -v z[[:digit:]] | xargs -d '\\n' printf '%s|a\\n'",
                "python=python3; $python -c 'import sys; print(len(sys.stdin.read()))' | cat",
                "declare -A n; while read -r _; do (( n[\"k\"]++ )); done; echo ${n[k]} | cat",
                "cat; (yes | cat) | head -n 1",
                "step() { cat | sort; }; export -f step; bash -c step",
                "echo \"`printf 'a\\tb' | tr '\\t' -`\"; cat",
                "cat | (grep z || true) | wc -l",
                "n=$(cat | grep -c z); echo $n",
                "exec 3<&0; (cat <&3 | sort) & wait",
                "(cat | sort || exit; echo end) && echo done",
                "( :; (cat) | (sort) )",
                "(for f in x y; do echo $f | cat; done) | sort; cat",
                "[ -n \"$(cat | sort)\" ] && echo some"
            })
    void anOrdinaryCommandGivesWhatBashGives(String command) throws Exception {
        Process bash = new ProcessBuilder("bash", "-c", command)
                .directory(folder.toFile())
                .redirectInput(run.pathOf("a").toFile())
                .start();
        String expected = new String(bash.getInputStream().readAllBytes(), UTF_8);
        assertThat(bash.waitFor()).isZero();
        assertThat(run.result(command, "NONE").lines())
                .isNotEmpty()
                .containsExactlyInAnyOrderElementsOf(expected.lines().toList());
    }

    static Stream<String> commandsWhoseLastStageMayDie() {
        return SURROUNDINGS.stream().map(form -> form.replace("@", "cat | @; true"));
    }

    @ParameterizedTest
    @MethodSource("commandsWhoseLastStageMayDie")
    void aLastStageThatEndsWithTheStatusOfSigpipeFailsTheTaskWhereverItIs(String command) {
        assertThatThrownBy(() -> run.result(command.replace("@", "awk 'END { exit 141 }'"), "NONE"))
                .hasMessageContaining("signal 13");
    }

    @Test
    void sigpipeIsADeathWhileTheNextStageStillReads() {
        assertThatThrownBy(() -> run.result("sh -c 'sed -n 1p; kill -PIPE $$' | sort", "NONE"))
                .hasMessageContaining("signal 13");
    }

    @Test
    void aSourcedFileThatTheCommandHasChangedFailsTheTask() throws IOException {
        run.ship("steps", "cat | sort\n");
        assertThatThrownBy(() -> run.result("echo 'echo more' >> steps; . ./steps; cat", "NONE"))
                .hasMessageContaining("exited with 1");
    }

    @Test
    void anExportedFunctionHidesNoDeadStage() {
        assertThatThrownBy(() -> run.result("step() { ./dies | sort; }; export -f step; bash -c step", "NONE"))
                .hasMessageFindingMatch("exited with 3|^a stage could fail unseen");
    }

    @Test
    void aProgramThatIsNamedJobsIsWatched() throws IOException {
        run.ship("jobs", "#!/bin/sh\ncat\nexit 3\n");
        assertThatThrownBy(() -> run.result("./jobs | sort", "NONE")).hasMessageContaining("exited with 3");
    }

    @Test
    void aStageMayCountTheCommandsJobs() throws Exception {
        assertThat(run.result("cat > /dev/null; sleep 60 & jobs -r | wc -l; kill $!", "NONE"))
                .isEqualTo("1\n");
    }

    @Test
    void aSourcedFileKnowsItsFolderOrIsRefused() throws Exception {
        run.ship("steps", "cat | sort > /dev/null\ndirname \"${BASH_SOURCE[0]}\"\n");
        assertThatThrownBy(() -> run.result(". ./steps", "NONE"))
                .hasMessageContainingAll("a stage could fail unseen in steps", "BASH_SOURCE", "pipefail");
        run.ship("plain", "cat > /dev/null\ndirname \"${BASH_SOURCE[0]}\"\n");
        assertThat(run.result(". ./plain", "NONE")).isEqualTo(".\n");
    }

    @Test
    void aSourcedFileMayBeLong() throws IOException {
        run.ship("steps", "step() { awk -F'\\t' '{ print $1 }' | sed 's/a/b/' | sort; }\n".repeat(400));
        assertThatCode(() -> run.result(". ./steps; step", "NONE")).doesNotThrowAnyException();
    }

    @Test
    void backquotesMayPrintATab() {
        assertThatCode(() -> run.result("sort -t \"`printf '\\t'`\"", "NONE")).doesNotThrowAnyException();
    }
}
