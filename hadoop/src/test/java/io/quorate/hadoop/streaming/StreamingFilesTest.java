package io.quorate.hadoop.streaming;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.quorate.kernel.JobFailure;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A command cannot go on without a file that its submitter has, and notices nothing of the check. */
@Timeout(120)
class StreamingFilesTest {
    private static final List<String> AT_SUBMITTER =
            List.of("euro", "k\u00f6ln \"1\"", "sort", ".config", "tables", "tables/euro", "/home/submitter/");

    private ScriptRun run;

    @BeforeAll
    static void requireTracer() {
        boolean runs = FileTrace.worksHere() || "required".equals(System.getProperty("quorate.tools"));
        if (!runs) {
            System.err.println("SKIPPED: the tests of unshipped files, since strace is missing; .ci/run installs it");
        }
        assumeTrue(runs);
    }

    @BeforeEach
    void prepare(@TempDir Path folder) throws IOException {
        run = new ScriptRun(folder)
                .input("a", "euro\n")
                .with(StreamingJob.UNSHIPPED, NameFilter.of(AT_SUBMITTER).encode());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "[ ! -f $name ] || cat $name",
                "cat ././/$name 2> /dev/null",
                "cat $PWD/$name ~/$name",
                "[ -r $name/rate ]",
                "for file in $name/*; do :; done",
                "ls -l; awk -v file=$name 'BEGIN { getline rate < file }'",
                "env -i setsid sh -c \"test -e $name\" &\n wait",
                "command -v $name"
            })
    void aCommandThatMissesAFileFails(String looking) {
        String command = "read -r name; " + looking + "; echo $name";
        assertThatThrownBy(() -> run.result(command, "NONE")).hasMessageContainingAll("looked for ./euro", "--file");
        assertThatThrownBy(() -> run.result("cat", command)).hasMessageContainingAll("reducer", "looked for ./euro");
    }

    @ParameterizedTest
    @ValueSource(strings = {"k\u00f6ln \"1\"", "sort", ".config"})
    void soDoesOneThatMissesAFileWithAnOddName(String name) throws IOException {
        run.input("a", name + "\n");
        assertThatThrownBy(() -> run.result("read -r name; [ -e \"$name\" ]; true", "NONE"))
                .hasMessageContaining("looked for ./" + name);
    }

    @ParameterizedTest
    @ValueSource(strings = {"[ -f ./sort ]", "[ -f ./sort ]; sort", "sort; [ -f ./sort ]", "cat ./sort /etc/sort"})
    void soDoesOneThatMissesAFileWithTheNameOfAProgram(String looking) {
        assertThatThrownBy(() -> run.result(looking + "; cat", "NONE")).hasMessageContaining("looked for ./sort");
    }

    @Test
    void soDoesOneThatMakesTheFolderOfTheFileThatItMisses() {
        assertThatThrownBy(() -> run.result("read -r name; mkdir -p tables; [ -f tables/$name ]; true", "NONE"))
                .hasMessageContaining("looked for ./tables/euro");
    }

    @Test
    void soDoesOneThatMissesAFileByItsPathAtTheSubmitter() throws IOException {
        run.input("a", "/home/submitter/euro\n");
        assertThatThrownBy(() -> run.result("read -r path; [ -e $path ]; true", "NONE"))
                .hasMessageContaining("looked for /home/submitter/euro");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "cat; ls -lA | grep -v -e total -e empty || true; find . -mindepth 1 ! -name empty; cat *",
                "[ -f euro ] || cat > euro; cat euro; rm euro; [ ! -f euro ]",
                "[ -d euro ] || mkdir euro; cat > euro/x; cat euro/*; rm -r euro",
                "cat > draft; [ -e euro ] || mv draft euro; cat euro",
                "rm -f euro; cat",
                "cat; [ -f dollar ] || [ -f $TMPDIR/euro ] || [ -f ~/.config/tool ] || true",
                "sort | env sort | sh -c sort | xargs -n 1 echo; command -v sort > /dev/null",
                "mkdir tables; [ -f tables/dollar ] || [ -f tables/euro ] || cat > tables/euro; cat tables/euro",
                "mkdir tables; cat > tables/euro; cat tables/euro; rm -r tables",
                "cat; [ -f /home/other/euro ] || [ -f /home/submitter/dollar ] || true",
                "cat; sleep 600 > /dev/null &",
                "cat; printenv quorate_unshipped_names || true"
            })
    void aCommandThatMissesNoneOfThoseIsUnchanged(String command) throws Exception {
        assertThat(run.ship("empty", "").result(command, "NONE")).isEqualTo("euro\n");
    }

    @Test
    @ExpectedToFail(
            value = "a command that looks for a file in a listing of its folder never names it to the kernel",
            withExceptions = AssertionError.class)
    void aCommandThatOnlyListsItsFolderCannotGoOnWithoutAFile() {
        aCommandThatMissesAFileFails("ls | (grep -x $name || true)");
    }

    @Test
    @ExpectedToFail(
            value = "a trace does not show whether a missed file matters",
            withExceptions = AssertionError.class)
    void aCommandMayGoOnWithoutAFileThatItDoesNotNeed() {
        assertThatCode(() -> run.result("[ -f euro ]; cat", "NONE")).doesNotThrowAnyException();
    }

    @Test
    void aCommandThatLosesItsTracerHasNeitherFailedNorSucceeded() {
        String command = "cat; kill -KILL $(awk '/TracerPid/ && $2 { print $2 }' /proc/self/status)";
        assertThatThrownBy(() -> run.result(command, "NONE"))
                .isNotInstanceOf(JobFailure.class)
                .hasMessageContaining("strace cannot follow");
    }

    @Test
    void theFullestFilterIsSmallAndKnowsOnlyItsOwnNames() {
        List<String> names = IntStream.range(0, NameFilter.MOST_NAMES)
                .mapToObj(number -> "bank-" + number)
                .toList();
        String encoded = NameFilter.of(names).encode();
        assertThat(encoded.length()).isLessThan(22_000);
        assertThat(names).allMatch(NameFilter.parse(encoded)::mayContain);
        NameFilter filter = NameFilter.parse(encoded);
        assertThat(IntStream.range(0, 500_000)
                        .mapToObj(number -> "customer" + number)
                        .filter(filter::mayContain))
                .isEmpty();
    }
}
