package io.quorate.hadoop.streaming;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.quorate.kernel.JobFailure;
import java.io.IOException;
import java.nio.file.Files;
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
    private static final List<String> AT_SUBMITTER = List.of(
            "euro",
            "k\u00f6ln \"1\"",
            "sort",
            "fees.py",
            ".config",
            "bin",
            "stages",
            "output",
            "tmp",
            "tables",
            "tables/euro",
            "/home/submitter/",
            FileTrace.ANY_FILE);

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

    /** Every open that succeeds ends in such a result. A pattern that backtracks over it takes minutes for this one. */
    @Test
    @Timeout(value = 20, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void theTimeToReadALineOfTheTraceGrowsOnlyWithItsLength() {
        assertThat(FileTrace.PATH
                        .matcher(" = 3<" + "\\x61".repeat(100_000) + ">")
                        .find())
                .isFalse();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "[ ! -f $name ] || cat $name",
                "cat ././/$name 2> /dev/null",
                "cat $PWD/$name ~/$name",
                "[ -r $name/rate ]",
                "for file in $name/*; do :; done",
                "awk -v file=$name 'BEGIN { getline rate < file }'",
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

    @ParameterizedTest
    @ValueSource(strings = {"../euro", "../../euro", "${PWD%/*}/euro"})
    void soDoesOneThatLooksAboveItsFolder(String path) {
        assertThatThrownBy(() -> run.result("[ -f " + path + " ]; cat", "NONE"))
                .hasMessageContaining("looked for ../euro");
    }

    @ParameterizedTest
    @ValueSource(strings = {"output", "tmp", "bin"})
    void whateverTheFolderThereIsCalled(String name) {
        assertThatThrownBy(() -> run.result("[ -f ../" + name + "/rate ]; cat", "NONE"))
                .hasMessageContaining("looked for ../" + name);
    }

    @ParameterizedTest
    @ValueSource(strings = {"../rate", "${PWD%/*}/rate", "/home/submitter/rate"})
    void soDoesOneThatLooksForAShippedFileOnlyWhereItWas(String path) throws Exception {
        run.ship("rate", "");
        assertThatThrownBy(() -> run.result("[ -f " + path + " ]; cat", "NONE"))
                .hasMessageContaining("by its name alone");
        assertThat(run.result("[ -f " + path + " ] || cat rate -", "NONE")).isEqualTo("euro\n");
    }

    @Test
    void soDoesOneThatLooksThroughAnOpenFolder() throws IOException {
        assumeTrue(Files.isExecutable(Path.of("/usr/bin/python3")));
        run.ship("map.py", "#!/usr/bin/python3\nimport os\nos.access(input(), os.R_OK, dir_fd=os.open('.', 0))");
        assertThatThrownBy(() -> run.result("map.py", "NONE")).hasMessageContaining("looked for ./euro");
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
                "cat; cat *; rm -f *.tmp; for word in why? [x]; do :; done",
                "cd $TMPDIR; cat > copy; ls -lA > /dev/null; find . -type f -exec cat {} +",
                "[ -f euro ] || cat > euro; cat euro; rm euro; [ ! -f euro ]",
                "[ -d euro ] || mkdir euro; cat > euro/x; cat euro/*; rm -r euro",
                "cat > draft; [ -e euro ] || mv draft euro; cat euro",
                "rm -f euro; cat",
                "shopt -s nullglob; cat; cat * $TMPDIR/* $TMPDIR/$USER* /dev/null; rm -f *.tmp",
                "name=em; cat - $name*",
                "shopt -s nullglob; cat; b=1; : $(($b*2)) $(($b* 2)); rm -f *.tmp",
                "shopt -s nullglob; awk '{ print $1; n = $2*3 }'; rm -f *.tmp",
                "shopt -s nullglob; cat; p=e; [[ euro == $p* ]]; case euro in x) ;; $p*) rm -f *.tmp;; esac",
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

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ls | (grep -x $name || true)",
                "cd /; ls $HOME",
                "find . -name $name",
                "perl -e 'opendir my $here, q(.); readdir $here'",
                "for file in $name*; do [ -f $file ] || continue; done"
            })
    void aCommandThatOnlyListsItsFolderCannotGoOnWithoutAFile(String looking) {
        assertThatThrownBy(() -> run.result("read -r name; " + looking + "; echo $name", "NONE"))
                .hasMessageContainingAll("its folder", "--file", "$TMPDIR");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "os.listdir()",
                "os.listdir(os.getcwd())",
                "glob.glob('eu*')",
                "list(os.walk('.'))",
                "os.listdir(os.path.realpath(os.getcwd()))"
            })
    void norCanAPythonScript(String looking) throws IOException {
        assumeTrue(Files.isExecutable(Path.of("/usr/bin/python3")));
        run.ship("map.py", "import glob, os\n" + looking + "\nprint(input())");
        assertThatThrownBy(() -> run.result("python3 map.py", "NONE")).hasMessageContaining("its folder");
    }

    @ParameterizedTest
    @ValueSource(strings = {"python3 a-mapper-with-a-long-name.py", "a-mapper-with-a-long-name.py", "words"})
    void pythonsImportsAndTheShellsPatternsMayListIt(String command) throws Exception {
        assumeTrue(Files.isExecutable(Path.of("/usr/bin/python3")));
        run.ship("helper.py", "").ship("words", "#!/bin/sh\nfor word in why?; do cat; done");
        run.ship("a-mapper-with-a-long-name.py", """
                #!/usr/bin/python3
                import sys, json, helper
                sys.path.insert(0, '.')
                open('scratch', 'w').close()
                import csv, importlib.metadata
                list(importlib.metadata.distributions())
                print(input())
                """);
        assertThat(run.result(command, "NONE")).isEqualTo("euro\n");
    }

    /** The shipped module lists the folder as the real one does, which not every machine has. */
    @Test
    void soMayPythonsSearchForInstalledPackagesButNoListingAfterIt() throws Exception {
        assumeTrue(Files.isExecutable(Path.of("/usr/bin/python3")));
        run.ship(
                "map.py",
                "#!/usr/bin/python3 -B\nimport os, sys\n"
                        + "import pkg_resources\nfor again in sys.argv[1:]: os.listdir()\nprint(input())");
        run.ship("module", "import os\nos.listdir(os.path.realpath(os.getcwd()))\nos.listdir()");
        String command =
                "mkdir $TMPDIR/pkg_resources; cp module $TMPDIR/pkg_resources/__init__.py; PYTHONPATH=$TMPDIR map.py";
        assertThat(run.result(command, "NONE")).isEqualTo("euro\n");
        assertThatThrownBy(() -> run.result(command + " again", "NONE")).hasMessageContaining("its folder");
    }

    @Test
    void aPythonScriptThatAsksAboutItsFolderFirstCannotListItEither() throws IOException {
        norCanAPythonScript("here = os.getcwd(); os.path.isdir(here) and os.listdir(here)");
        norCanAPythonScript("import pathlib; list(pathlib.Path.cwd().glob('eu*'))");
    }

    @ParameterizedTest
    @ValueSource(strings = {"importlib.util.find_spec(%s)", "importlib.import_module(%s)", "__import__(%s)"})
    void norCanItGoOnWithoutAModuleWhoseNameItComputes(String importing) throws Exception {
        assumeTrue(Files.isExecutable(Path.of("/usr/bin/python3")));
        run.ship("map.py", """
                #!/usr/bin/python3
                import importlib.util
                name = input()
                try: %s
                except ImportError: pass
                print(name)
                """.formatted(importing.formatted("name")));
        assertThat(run.input("a", "absent\n").result("map.py", "NONE")).isEqualTo("absent\n");
        assertThatThrownBy(() -> run.input("a", "fees\n").result("map.py", "NONE"))
                .hasMessageContaining("looked for ./fees.py");
        assertThatThrownBy(() -> run.input("a", "tables.euro\n").result("map.py", "NONE"))
                .hasMessageContaining("looked for ./tables");
    }

    @Test
    @ExpectedToFail(value = "it then makes the calls of its importer", withExceptions = AssertionError.class)
    void norCanAPythonThatIgnoresItsEnvironment() throws IOException {
        run.ship("map.py", "import pathlib\nlist(pathlib.Path.cwd().glob('eu*'))\nprint(input())");
        assertThatThrownBy(() -> run.result("python3 -E map.py", "NONE")).hasMessageContaining("its folder");
    }

    @Test
    void pythonStillRunsItsOwnCustomisationAndMayListOtherFolders() throws Exception {
        assumeTrue(Files.isExecutable(Path.of("/usr/bin/python3")));
        run.ship("custom", "word = 'euro'").ship("map.py", """
                #!/usr/bin/python3
                import os, pathlib, pickle, sitecustomize, sys, tempfile
                with tempfile.TemporaryDirectory() as folder: list(pathlib.Path(folder).glob('*'))
                assert not [place for place in sys.path if 'quorate-python' in place]
                print(input() == sitecustomize.word)
                """);
        String command = "cp custom $TMPDIR/sitecustomize.py; PYTHONPATH=$PYTHONPATH:$TMPDIR map.py";
        assertThat(run.result(command, "NONE")).isEqualTo("True\n");
        assertThat(run.with("PYTHONPATH", ".").result("cp custom sitecustomize.py; map.py", "NONE"))
                .isEqualTo("True\n");
    }

    @Test
    void aJobThatLooksAtPythonsPathFindsItUnset() throws Exception {
        String command = "cat; echo ${PYTHONPATH:-lib}";
        assertThat(run.result(command, "NONE")).isEqualTo("euro\nlib\n");
        run.ship("map", "#!/bin/sh\n" + command);
        assertThat(run.result("map", "NONE")).isEqualTo("euro\nlib\n");
    }

    @Test
    void soDoesOneWhoseScriptMayBeInAnArchive() throws Exception {
        run.ship("packed", "\0echo ${pythonpath:-lib}");
        assertThat(run.result("cat; sh <(tr -d '\\0' < packed | sed 's/pyth.*th/\\U&/')", "NONE"))
                .isEqualTo("euro\nlib\n");
    }

    @Test
    void soMayAnyCommandIfAllIsShipped() throws Exception {
        run.with(
                StreamingJob.UNSHIPPED,
                NameFilter.of(List.of("/home/submitter/")).encode());
        assertThat(run.result("ls; [ -f x* ] || cat", "NONE")).isEqualTo("euro\n");
        aCommandThatMissesNoneOfThoseIsUnchanged(
                "cat; ls -lA | grep -v -e total -e empty || true; find . -mindepth 1 ! -name empty; cat *");
    }

    @Test
    void aCommandCannotGoOnWithoutAFileThatAComputedPatternWouldMatch() throws IOException {
        for (String pattern : List.of("$name*", "\"$name\"*csv", "\"$name\"*\"$name\".csv", "$name*2027.csv")) {
            assertThatThrownBy(() -> run.result("read -r name; shopt -s nullglob; echo " + pattern, "NONE"))
                    .hasMessageContaining("--file");
        }
        run.ship("map", "#!/bin/bash\nshopt -s nullglob\nread -r name\nfiles=(\"$name\"-*.csv)\necho ${#files[@]}");
        assertThatThrownBy(() -> run.result("map", "NONE")).hasMessageContaining("--file");
    }

    @Test
    @ExpectedToFail(value = "a shell lists its folder for any unquoted word", withExceptions = AssertionError.class)
    void norIfTheWildcardItselfIsComputed() throws IOException {
        run.input("a", "eu*\n");
        assertThatThrownBy(() -> run.result("read -r pattern; echo $pattern", "NONE"))
                .hasMessageContaining("--file");
    }

    @Test
    @ExpectedToFail(value = "every program looks for absent files elsewhere", withExceptions = AssertionError.class)
    void norWithoutOneInAnotherFolderOfTheSubmitters() {
        assertThatThrownBy(() -> run.result("read -r name; [ -f /srv/tables/$name ]; echo $name", "NONE"))
                .hasMessageContaining("--file");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "echo x > /dev/full",
                "sh -c 'echo x | cat > /dev/full'",
                "(trap '' XFSZ; ulimit -f 1; fallocate -l 1M large)",
                "(trap '' XFSZ; ulimit -f 1; cp $BASH large)"
            })
    void aCommandThatHidesARefusedWriteHasNeitherFailedNorSucceeded(String writing) {
        assertThatThrownBy(() -> run.result("{ " + writing + "; } 2> /dev/null; cat", "NONE"))
                .isNotInstanceOf(JobFailure.class)
                .hasMessageContaining("refused a write");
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
