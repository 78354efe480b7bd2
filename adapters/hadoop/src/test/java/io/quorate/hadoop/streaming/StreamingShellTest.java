package io.quorate.hadoop.streaming;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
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
import org.junit.jupiter.params.provider.CsvSource;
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

    /** In the command, {@code @} stands for a stage that dies. */
    private void assertFailsOrIsRefused(String command) {
        assertThatThrownBy(() -> run.result(command.replace("@", "awk 'END { exit 3 }'"), "NONE"))
                .hasMessageFindingMatch("exited with 3|^a stage could fail unseen");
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
                "cat; count=$(echo y | grep -c z); test $count = 0",
                "cat; has() { echo y | cmp -s - /dev/null || return; }; if has; then echo y; fi; ! has && true; has || true",
                "cat; (echo y | false) || true; none=$(echo y | false) || true",
                "{ cat | cat; yes | head -n 0; false; true; } | sort",
                "exec 3<&0; (cat <&3 | sort) & wait $!",
                "cat | (grep z || true) | sort; echo x",
                "cat > /dev/null; yes x | head -n 1 > first && cat first",
                "set -eu; copy() { cat | cat; }; (copy) # and a comment",
                "cat > /dev/null; true | false || test \"${PIPESTATUS[*]}\" = '0 1' && (: x; echo $_)",
                "cat > /dev/null; (exit 7); (test $? = 7) && echo x",
                "trap 'rm -f copy' EXIT; cat > copy || exit; grep -v DEBUG copy",
                "trap 'status=$?; rm -f copy; exit $status' EXIT; trap exit TERM; cat",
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
                "trap true EXIT; @ | sort 2> /dev/null"
            })
    void aStageThatFailsInAnyPipelineFailsTheCommand(String command) {
        assertThatThrownBy(() -> run.result(command.replace("@", "awk 'END { exit 3 }'"), "NONE"))
                .hasMessageContaining("exited with 3");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "trap 'rm -f copy; exit' EXIT; awk 'END { exit 3 }'",
                "trap \"rm -f copy; exit\" 0 1 2 15; awk 'END { exit 3 }'",
                "tidy() { rm -f copy; exit; }; trap tidy EXIT; cat; exit 3",
                "trap : ERR; cat | awk 'END { exit 3 }'; true",
                "trap : DEBUG; awk 'END { exit 3 }' | sort",
                "log() { :; }; work() { trap 'rm -f copy' RETURN; cat > copy; log; cat copy; true; }; work"
            })
    void noTrapHidesAFailure(String command) {
        assertFailsOrIsRefused(command);
    }

    @ParameterizedTest
    @ValueSource(strings = {"(@ <&3 | sort)", "{ cat <&3 | @; }", "@ <&3 | sort && true", "true && (cat <&3 | @)"})
    void aStageThatFailsInTheBackgroundFailsTheCommand(String pipeline) {
        aStageThatFailsInAnyPipelineFailsTheCommand("exec 3<&0; " + pipeline + " & wait");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "exec 3<&0; awk 'END { exit 3 }' <&3 | sort & wait",
                "cat |& sort > copy 2>&1& wait",
                "cat | # why\n sort \\\n &\nwait",
                "cat | while read -r word; do echo $word; done & wait",
                "cat | { sort; echo \"end;\"; } & wait",
                "cat | (sort; true) & wait",
                "cat | case x in x) sort;; esac & wait",
                "case x in y|z) ;; w|x) cat | sort & wait;; esac",
                "case x in (x) cat | sort & wait;; esac",
                "for case in 1; do cat | sort & done; wait",
                "case x in esac; cat | sort & wait",
                "a=${a:-\"{}\"}; cat | sort & wait; b=${b:-\"{}\"}",
                "a=${a//'${'/x}; cat | sort & wait; { :; }",
                "a=${a:-\"${TMPDIR}\"}; cat | sort & wait; b=${b:-\"${HOME}\"}",
                "case case in case) cat | sort & wait;; esac",
                "case x in y) ;; case|esac) ;; (select) ;; x) cat | sort & wait;; esac",
                "cat | echo \"$(sort; echo ')')\" `true; true` & wait",
                "function copy { cat | sort & }; copy; wait",
                "copy() { cat | sort & }; copy; wait",
                "all=\"$(cat | sort & wait)\"",
                "cat << END | sort &\nit's\nEND\nwait",
                "for round in 1; do cat | sort; done & wait",
                "if true; then { cat | sort; }; fi & wait",
                "cat | sort || true & wait",
                "true && { cat | sort; } & wait",
                "cat <<- 'END'\nit's\n\tEND\ncat | sort & wait"
            })
    void aBarePipelineInTheBackgroundHidesNoStage(String command) {
        assertFailsOrIsRefused(command.replaceAll("cat (?=\\||<< )", "@ "));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "cat | sed 's/y/&/' | sed \"s/y/$0 | &/\" | sed s/y/\\&/ 2>&1",
                "cat | cat; true | true &> /dev/null; true & wait",
                "cat | cat\ntrue & wait # | &",
                "cat; : $((1 | 2 & (3))) ${HOME//|/&}; ((1 | 2 & 3)); [[ y =~ x|[y\\&] ]]",
                "cat | { cat; true & wait; }",
                "cat; (for round in 1; do true | true; done) & { true | true; } & wait",
                "cat | cat || exit; for round in 1; do (true | true); done & wait",
                "(cat) | (cat); (for round in 1; do (true) | (true); done) | cat; ( (true) | true)",
                "cat; case y in x|y) true & wait;; esac",
                "case y in x|z) true;; w | y) cat;; esac | sort",
                "set -- 1; for x; do if true; then cat | sort; fi; done; for ((n = 0; n < 1; n++)) do :; done",
                "cat | while read -r x; do if [[ $x ]] then { echo $x; } fi done",
                "true | for x in 1; do for y in 1; do ((y)) done done; cat",
                "cat | while read -r x; do x=\"${x#\"${x%%[! ]*}\"}\"; echo ${x:-\"${HOME}\"}; done",
                "case y in (x|if) true;; for) true;; (y) cat;; esac | sort",
                "cat; : $(true | true) >| copy & wait"
            })
    void nothingElseIsTakenForOne(String command) throws Exception {
        aCommandThatSucceedsInBashSucceeds(command);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{ cat | @; echo end; } | sort",
                "(cat | @); true",
                "{ :; { cat; @; } | (grep x || true); } | sort",
                "copy() { cat | @; echo end; }; copy",
                "copy() { cat | @; }; copy | sort; true",
                "all=$(cat | @); echo $all",
                "echo $(grep x | @)",
                "cat | while read -r word; do echo $word | @; true; done"
            })
    void aLastStageThatFailsInASubshellFailsTheCommand(String command) {
        aStageThatFailsInAnyPipelineFailsTheCommand(command);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "(cat | sort; echo end) > copy && cat copy",
                "{ cat | sort\n echo end; } | sort || exit",
                "copy() { cat | sort; echo end; }; LC_ALL=C copy || exit",
                "function all { copy; true; }; function copy()\n{ cat | sort; }; if all; then true; fi",
                "copy ( ) { cat | sort; echo end; }; copy || exit",
                "if false; then true; elif cat | sort; true; then true; fi",
                "while read -r word; do echo $word | sort; done && true",
                "all=\"$(cat | sort; echo end)\" || exit"
            })
    void aPipelineWhoseStatusIsDroppedInsideATestHidesNoStage(String command) {
        assertFailsOrIsRefused(command.replaceFirst("sort", "@"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "(cat | sort || exit; true) && true",
                "copy() { true; cat | sort; }; copy || exit",
                "{ if true | true; then cat | sort; else true | true; fi; } && true",
                "case y in y) cat | sort;; z) true | true;; esac && true",
                "true && { cat | sort; true; }",
                "if true; then cat | sort; true; fi; true && true",
                "[ $(echo y | wc -l) = 1 ] && cat"
            })
    void oneWhoseStatusIsSeenIsNot(String command) throws Exception {
        aCommandThatSucceedsInBashSucceeds(command);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{ { echo head; false; } | (grep -v x || true); } | sort",
                "all=$( (cat; false) | while read -r word; do echo $word; done); echo $all",
                "copy() ( (cat; false) | (sort) ); copy",
                "( (cat; false) | (sort) || true )",
                "( { (cat; false) | (sort); } )"
            })
    void aSubshellThatHoldsOnlyAPipelineOfGroupsHidesNoStage(String command) {
        aStageThatFailsInAnyPipelineFailsTheCommand(command.replace("false", "@"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "for round in 1; do @ | cat; done",
                "if true; then @ | cat; fi",
                "case x in x) { @ | cat; };; esac",
                "until @ | cat; do break; done"
            })
    void aStageThatEndsWithAPipelineHidesNoStage(String stage) {
        List.of(stage + " | sort", "cat | " + stage, "(" + stage + ") | sort")
                .forEach(this::aStageThatFailsInAnyPipelineFailsTheCommand);
    }

    @ParameterizedTest
    @ValueSource(strings = {"grep", "LC_ALL=C grep"})
    void aLoopThatFailsAfterAGrepIsNotTakenForAGrepThatFoundNothing(String grep) {
        String command = "{ " + grep + " x | while read -r word; do echo $word; false; done; echo end; } | sort";
        assertThatThrownBy(() -> run.result(command, "NONE")).hasMessageContaining("exited with 1");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "echo \"$(cat | @)\" && true",
                "[ -n \"$(cat | @)\" ] || true",
                "if [ -z `cat | @` ]; then true; fi",
                "! test -n \"$(cat | @)\"",
                "[[ -z \"$(cat | @)\" ]] && true",
                "echo ${none:-$(cat | @)} $((1 + $(echo 1))) && true",
                "echo $((1 + 0$(cat | @))) && true",
                "export all=$(cat | @) || exit",
                "all=$(cat | @) true || exit",
                "all=$(cat | @)$(true) || exit",
                "copy() { cat | @; }; echo $(copy) && true",
                "copy() { all=$(cat | @); echo $all; }; copy || exit",
                "copy() { echo $(cat | @); }; copy | sort && true",
                "for word in $(cat | @); do echo $word; done && true",
                "echo $(grep x | @) && true",
                "echo $(echo $(cat | @)) && true",
                "echo $( (cat | @) ) && true"
            })
    void aLastStageThatFailsInAnArgumentOfATestedCommandFailsTheCommand(String command) {
        aStageThatFailsInAnyPipelineFailsTheCommand(command);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "[ -z \"$(echo y | grep z)\" ] && cat",
                "find() { echo y | grep z; }; [[ -z $(find) ]] && cat",
                "[ -z \"$(echo y | false || true)\" ] && cat",
                "[ -z \"$(if echo y | false; then echo y; fi)\" ] && cat",
                "has() { echo y | cmp -s - /dev/null || return; }; [ $(yes | head -n 1) = y ] && ! has && cat",
                "set -eu; [ $(echo y | grep -c z) = 0 ] && cat | (read -r word; : $word; echo $_)",
                "word=$(cat | sort); (echo y | false) || echo $word",
                "if word=$(echo y | false); then true; else cat; fi",
                "X=1 echo eval source . > /dev/null; case y in x) ;; .|eval|y) cat;; esac"
            })
    void aSubstitutionThatIsRightInBashIsLeftAlone(String command) throws Exception {
        aCommandThatSucceedsInBashSucceeds(command);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "eval 'exec 3<&0; false <&3 | sort & wait'; cat",
                "cat; X=1 builtin \\eval \"$text\"",
                "cat; echo $(2> /dev/null \"eval\" $text)",
                "cat; . $file",
                "cat > made; source made"
            })
    void textThatIsNotKnownBeforehandIsRefused(String command) {
        assertThatThrownBy(() -> run.result(command, "NONE"))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining("--file");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '#',
            value = {
                "exec 3<&0; @ <&3 | sort & wait # . ./steps # exited with 3",
                "cat | @; true # source steps && true # exited with 3",
                "copy() { cat | @; true; } # . steps; copy || exit # exited with 3",
                "trap : ERR; cat | @; true # . ./steps # traps DEBUG, ERR",
                "echo $(cat | @) && true # . ./steps # exited with 3"
            })
    void aFileThatIsSourcedIsCheckedWithTheCommand(String text, String command, String error) throws IOException {
        run.ship("steps", text.replace("@", "awk 'END { exit 3 }'"));
        assertThatThrownBy(() -> run.result(command, "NONE")).hasMessageContaining(error);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"for source in a b; do :; done; for eval in a; do cat; done", "case source in source) cat;; esac"
            })
    void aWordThatIsNoCommandMayBeAnything(String command) throws Exception {
        aCommandThatSucceedsInBashSucceeds(command);
    }

    @ParameterizedTest
    @ValueSource(strings = {"@", "all() { @; }; all", "(@) | sort"})
    void aGrepInALoopAfterAnotherMayFindNothing(String form) throws Exception {
        aCommandThatSucceedsInBashSucceeds(form.replace(
                "@", "grep -v y | while read -r word; do [ -n \"$(echo $word | grep z)\" ] || echo $word; done"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"echo $(@) && true", "all() { @; }; echo $(all) && true"})
    void butThatLoopCannotFailInASubstitution(String form) {
        String command = form.replace("@", "grep x | while read -r word; do echo $word; false; done");
        assertThatThrownBy(() -> run.result(command, "NONE")).hasMessageContaining("exited with 1");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '#',
            value = {
                "copy() { cat | @; echo end; }; for step in copy; do $step || exit; done # exited with 3",
                "do_1() { cat | @; echo end; }; if X=1 \"do_${step:-1}\"; then true; fi # exited with 3",
                "must() { \"$@\" || exit; }; copy() { echo $(cat | @); }; must copy # exited with 3",
                "all=($(cat | @)) && true # could fail unseen",
                "echo $(trap true EXIT; cat | @) && true # exited with 3"
            })
    void noComputedCallArrayOrTrapHidesAStage(String command, String error) {
        assertThatThrownBy(() -> run.result(command.replace("| @", "| awk 'END { exit 3 }'"), "NONE"))
                .hasMessageContaining(error);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "[[ -n $HOME ]] && (( $$ > 0 )) && x=$HOME && copy",
                "bin=/bin; $bin/true && copy",
                "for word in $HOME; do :; done && case $HOME in *) ;; esac && copy",
                "name=copy; $name"
            })
    void noOtherExpansionIsTakenForACall(String command) throws Exception {
        aCommandThatSucceedsInBashSucceeds("copy() { cat | sort; true; }; " + command);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "for case in 1; do cat | sort; done | cat",
                "for x do for y in 1; do :; done; cat | sort; done | cat",
                "for x in 1; do if true; then cat | sort; fi done | cat",
                "case y in x) cat;; select) cat;; *) cat | sort;; esac | cat",
                "case y in x) cat;; (while) cat;; *) cat | sort;; esac | cat"
            })
    void aReservedWordAsANameOrPatternHidesNoStage(String command) {
        assertFailsOrIsRefused(command.replace("cat | sort", "@ | sort"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"for x in 1; { cat | sort; } | cat", "case x in in|esac) ;; x) cat | sort;; esac | cat"})
    void anUnusualNestingHidesNoStage(String command) {
        assertFailsOrIsRefused(command.replace("cat | sort", "@ | sort"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "exec 3<&0; cat <(@ <&3 | sort)",
                "exec 3<&0; cat <(cat <&3 | @)",
                "exec 3<&0; cat << END && true\n$(cat <&3 | @)\nEND",
                "exec 3<&0; cat <(cat <&3 | @) && true",
                "columns=(source target); sets+=(a\n eval train); declare -a up=(. ..); cat",
                "words=(for if); cat",
                "for x in 1; { cat; }",
                "cat; true | cat << END > /dev/null\na | b &\nEND",
                "set -- 1; for x do cat; done"
            })
    void syntaxThatIsNotCheckedIsRefused(String command) {
        textThatIsNotKnownBeforehandIsRefused(command.replace("@", "false"));
    }

    @Test
    void aShippedFileMayBeSourced() throws Exception {
        run.ship("steps", "copy() { cat | sort; }\n");
        aCommandThatSucceedsInBashSucceeds("source ./steps && copy");
        run.ship("again", "[ -n \"$again\" ] || { again=1; . ./again; }");
        assertThatThrownBy(() -> run.result(". ./again; cat", "NONE")).hasMessageContaining("does not read itself");
    }

    @Test
    void aGrepAfterAnAssignmentMayFindNothing() {
        assertThatCode(() -> run.result("count=$(cat | LC_ALL=C grep -c z); echo $count", "NONE"))
                .doesNotThrowAnyException();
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
                                .lines()
                                .map(line -> name.equals("PATH")
                                        ? line.replaceFirst("^[^:]*/quorate-hadoop/bin:", "")
                                        : line))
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

    /** In Hadoop a combiner's lines stay in their partition, wherever they are cut. */
    @Test
    void aCombinerThatWritesAsItsMapperDoesLeavesEachKeyInOnePartition() throws Exception {
        for (int count = 1; count <= 8; count++) {
            run.input("more" + count, "x\n".repeat(count));
        }
        String add = "awk -F, '{ sum[$1] += $2 } END { for (key in sum) print key FS sum[key] }'";
        run.with("stream.map.output.field.separator", ",")
                .with("stream.reduce.input.field.separator", ",")
                .with("mapreduce.job.reduces", "4")
                .with(StreamingJob.COMBINER, add);
        assertThat(run.result("sed s/$/,1/", add)).isEqualTo("x,37\n");
    }

    @Test
    void aCombinerCannotCutOffAFieldThatKeysAreSortedBy() throws Exception {
        run.input("refunds/jan", "x\t9\ta\nx\t10\tb\n")
                .with("stream.num.map.output.key.fields", "2")
                .with("mapreduce.partition.keycomparator.options", "-k1,1 -k2,2n")
                .with(StreamingJob.COMBINER, "cat");
        assertThatThrownBy(() -> run.result("cat", "cat"))
                .hasMessageContaining("stream.num.reduce.output.key.fields=2");
        run.with("stream.num.reduce.output.key.fields", "2");
        assertThat(run.result("cat", "cat")).isEqualTo("x\t9\ta\nx\t10\tb\n");
    }
}
