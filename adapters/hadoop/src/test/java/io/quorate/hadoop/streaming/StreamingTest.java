package io.quorate.hadoop.streaming;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.api.Parameters;
import io.quorate.api.ProcessFailure;
import io.quorate.kernel.JobFailure;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class StreamingTest {
    private static final String WORDS = "tr ' ' '\\n' | sed 's/$/\\t1/'";
    private static final String SUM = "awk -F'\\t' '{ n[$1] += $2 } END { for (w in n) print w \"\\t\" n[w] }' | shuf";

    /** More than the pipes and queues hold. */
    private static final String MANY_LINES =
            IntStream.range(0, 200_000).mapToObj(n -> n + "\n").collect(Collectors.joining());

    private ScriptRun run;

    @TempDir
    Path folder;

    @BeforeEach
    void prepare() throws IOException {
        run = new ScriptRun(folder);
    }

    @Test
    void aScriptsOrderOfEmissionChangesNothing() throws Exception {
        run.input("a", "to be or\nnot to be");
        assertThat(run.result(WORDS + " | shuf", SUM)).isEqualTo("be\t2\nnot\t1\nor\t1\nto\t2\n");
        run.input("a", MANY_LINES);
        assertThat(run.result("shuf", "NONE")).isEqualTo(run.result("shuf", "NONE"));
    }

    @Test
    void theCombinerRunsOnceForEachMapOnAllOfItsSortedOutput() throws Exception {
        run.input("a", "b a b\n").input("b", "c\n").with(StreamingJob.COMBINER, "cut -f1 | paste -s -d+");
        assertThat(run.result(WORDS, "cat")).isEqualTo("a+b+b\t\nc\t\n");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 5, 100})
    void everyLineIsReadOnceWhereverSplitsFall(int splitBytes) throws Exception {
        run.input("a", "one\n\ntwo\r\nx\nlast").input("empty", "").with("quorate.keep.order", "true");
        run.splitBytes = splitBytes;
        assertThat(run.with("quorate.keep.bytes", "true").result("cat", "NONE")).isEqualTo("one\n\ntwo\r\nx\nlast\n");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 5, 100})
    void aMapperGetsHadoopsLinesWhereverSplitsFall(int splitBytes) throws Exception {
        run.input("a", "\uFEFFa\r\n\r\nb\r\rc\n\rd\r").with("quorate.keep.order", "true");
        run.splitBytes = splitBytes;
        assertThat(run.result("cat -A", "NONE")).isEqualTo("a$\n$\nb$\n$\nc$\n$\nd$\n");
    }

    /** Python's csv module ends its lines like that. */
    @Test
    void aCommandMayEndItsLinesWithCarriageReturns() throws Exception {
        assertThat(run.input("a", "x\n").result("cat; printf 'y\\t1\\r'; sleep 0.2; printf '\\nz\\t2\\r'", "cat -A"))
                .isEqualTo("x^I$\ny^I1$\nz^I2$\n");
    }

    @Test
    void hiddenFilesAreNoInput() throws Exception {
        for (String name : List.of("_RECEIPT", ".a.crc", "day/_logs/history", "day/a_b.c")) {
            run.input(name, name);
        }
        assertThat(run.result("cat", "NONE")).isEqualTo("day/a_b.c\n");
    }

    @ParameterizedTest
    @ValueSource(strings = {"a.bz2", "a.deflate", "a.lz4", "a.snappy", "a.zst"})
    void aFileThatIsNamedAsCompressedIsNotTakenForText(String name) throws Exception {
        run.input(name, "packed");
        assertThatThrownBy(() -> run.result("cat", "cat")).hasMessageContaining("the input file " + name);
    }

    @Test
    void aLegacyFrameOfLz4IsNotTakenForHadoopsBlocks() throws Exception {
        run.input("a.lz4", "\2!L\u0018\3\0\0\0 a\n");
        assertThat(run.result("cat", "NONE")).isEqualTo("a\n");
    }

    /** The usual reducer ends by writing its last key, which is then Python's None. */
    @Test
    void aCommandThatGotNoPairsAddsNone() throws Exception {
        String lastKey = "awk '{ key = $1 } END { print (NR ? key : \"None\") }'";
        run.input("a", "x\n").input("b", "skip\n").with("mapreduce.job.reduces", "3");
        assertThat(run.with(StreamingJob.COMBINER, lastKey).result("sed /skip/d", lastKey))
                .isEqualTo("x\n");
    }

    @Test
    void gzipFilesAreExpandedWithAllOfTheirMembers() throws Exception {
        Path file = run.input("a.gz", "").pathOf("a.gz");
        for (String member : List.of("one\n", "two")) {
            try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(file, StandardOpenOption.APPEND))) {
                out.write(member.getBytes(UTF_8));
            }
        }
        run.splitBytes = 16;
        assertThat(run.result("cat", "NONE")).isEqualTo("one\ntwo\n");
    }

    @Test
    void keyFieldsPartitionAndSort() throws Exception {
        run.input("a", "x.9.a\ny.1.b\nx.10.c\nx.-2.d\ny.1.5.e\n")
                .with("stream.map.output.field.separator", ".")
                .with("stream.num.map.output.key.fields", "2")
                .with("map.output.key.field.separator", ".")
                .with("mapreduce.partition.keypartitioner.options", "-k1,1")
                .with("mapreduce.partition.keycomparator.options", "-k1,1 -k2,2nr")
                .with("mapreduce.job.reduces", "3");
        assertThat(run.result("cat", "paste -s -d' '").lines().collect(Collectors.joining("|")))
                .contains("x.10\tc x.9\ta x.-2\td", "y.1\t5.e y.1\tb");
    }

    @Test
    void aScriptSeesItsSettingsAndNothingOfTheSites() throws Exception {
        run.input("in/a", "x\n").with("my.setting", "it's é");
        assertThat(System.getenv()).containsKey("HOME");
        String variables = run.result("cat >/dev/null; env", "NONE");
        assertThat(variables.lines())
                .contains("my_setting=it's é", "mapreduce_map_input_file=quorate:/in/a", "LC_ALL=C.UTF-8");
        System.getenv().keySet().stream()
                .filter(name -> !name.matches("PATH|HOME|PWD|SHLVL|_|TZ|LC_ALL|TMPDIR|PYTHONHASHSEED"))
                .forEach(name -> assertThat(variables.lines()).noneMatch(line -> line.startsWith(name + "=")));
    }

    @Test
    void whatATaskWritesToAShippedFileReachesNoOther() throws Exception {
        run.input("a", "x\n")
                .input("b", "y\n")
                .ship("count.sh", "cat >/dev/null; echo . >> log; wc -l < log")
                .ship("log", "");
        assertThat(run.result("count.sh", "NONE")).isEqualTo("1\n1\n");
        assertThat(folder.resolve("scratch")).isEmptyDirectory();
    }

    @Test
    void countersComeFromStderrAndAreNoFlood() throws Exception {
        run.input("a", MANY_LINES).with(Settings.STDERR_LIMIT, "10");
        run.result("sed 's/.*/reporter:counter:lines,seen,2/' >&2", "cat");
        assertThat(run.counters).isEqualTo(Map.of("lines::seen", 400_000L));
    }

    @Test
    void aReducerThatGotNoPairsCountsNothing() throws Exception {
        run.input("a", "x\n").with("mapreduce.job.reduces", "4");
        run.result("cat", "cat; echo reporter:counter:g,keys,1 >&2");
        assertThat(run.counters).isEqualTo(Map.of("g::keys", 1L));
    }

    @ParameterizedTest
    @ValueSource(strings = {"false", "true"})
    void counterLinesAreReadAsHadoopReadsThem(String keepBytes) throws Exception {
        String lines =
                "1 done\r@g,returned,1\r@g,returned,2\r\n@g,large,1700000000000000000\n@ g,trimmed,+3 \n@g,comma,4,\n"
                        + "@g,padded,5" + " ".repeat(5000) + "\n"
                        + "@g,huge,9223372036854775808\n@g,spaced, 1\n@g,fraction,1.5\n@g,1\n@g,a,b,1\n@g,last,-6";
        run.input("a", "x\n").ship("lines", lines.replace("@", "reporter:counter:"));
        run.with("quorate.keep.bytes", keepBytes).result("cat; cat lines >&2", "NONE");
        assertThat(run.counters)
                .isEqualTo(Map.of(
                        "g::returned",
                        3L,
                        "g::large",
                        1_700_000_000_000_000_000L,
                        "g::trimmed",
                        3L,
                        "g::comma",
                        4L,
                        "g::padded",
                        5L,
                        "g::last",
                        -6L));
    }

    @Test
    void countersWithColonsStayApart() throws Exception {
        run.input("a", "a:,b,1\na,:b,2\na::b,c,3\na,b::c,4\na%3A,b,5\n");
        run.result("sed 's/^/reporter:counter:/' >&2", "cat");
        assertThat(run.counters)
                .isEqualTo(Map.of("a%3A:b", 1L, "a:::b", 2L, "a%3A%3Ab:c", 3L, "a::b::c", 4L, "a%3A::b", 5L));
    }

    @Test
    void whatAChildWritesAfterTheScriptHasExitedIsNotLost() throws Exception {
        assertThat(run.input("a", "x\n").result("cat; (sleep 0.3; echo late) &", "NONE"))
                .isEqualTo("late\nx\n");
    }

    @Test
    void aScriptMayStopReadingIfTheJobSaysSo() throws Exception {
        run.input("a", MANY_LINES).with(Settings.UNREAD_INPUT, "true");
        assertThat(run.result("cat | head -n 2", "NONE")).isEqualTo("0\n1\n");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '#', quoteCharacter = '"', textBlock = """
            cat; echo last words >&2; exit 3      # EXITED # exited with 3     # last words
            head -n 1                             # EXITED # exited with 1     # before its input did
            exec <&-; echo x                      # EXITED # exited with 1     # before its input did
            (head -n 5; exit 4) | cat             # EXITED # exited with 4     # stderr is empty
            no-such-command                       # EXITED # exited with 127   # not found
            yes flood >&2                         # EXITED # bytes to stderr   # flood
            yes | tr -d '\\n' >&2                 # EXITED # bytes to stderr   # yyy
            cat; exit 255                         # EXITED # exited with 255   # stderr
            sh -c 'cat; kill $$' | (cat; exit 255) # KILLED # signal 15        # stderr
            cat; kill -KILL $$                    # KILLED # signal 9          # stderr
            cat; kill -PIPE $$                    # KILLED # signal 13         # stderr
            bash -c 'cat; kill -KILL $$' | sort   # KILLED # signal 9          # stderr
            cat; kill -KILL $PPID                 # KILLED # signal 9          # stderr
            """)
    void aScriptThatFailsYieldsNoOutput(String script, ProcessFailure.Kind kind, String headline, String tail)
            throws Exception {
        run.input("a", MANY_LINES);
        assertFails(script, "cat", kind, headline, tail);
        assertFails("cat", script, kind, headline, tail);
    }

    @Test
    void aScriptThatHangsFailsThoughItChatters() throws Exception {
        run.input("a", "x\n").with(Settings.TIMEOUT, "3000");
        assertFails(
                "while :; do echo waiting >&2; sleep 0.01; done",
                "cat",
                ProcessFailure.Kind.HUNG,
                "3000 ms",
                "waiting");
    }

    @ParameterizedTest
    @ValueSource(strings = {"cat", "exit 1", "yes >&2"})
    void noProcessIsLeftBehind(String ending) throws Exception {
        assertEnds("", ending);
    }

    /** As {@code timeout} does with what it runs. */
    @Test
    @Timeout(30)
    void norIsOneInAProcessGroupOfItsOwn() throws Exception {
        assertEnds("set -m; ", "cat");
    }

    @Test
    @Timeout(30)
    void norIsADaemon() throws Exception {
        Path pidFile = folder.resolve("pid");
        String daemon = "setsid sh -c 'echo $$ > " + pidFile + "; exec sleep 600 > /dev/null' 2> /dev/null";
        run.input("a", "x\n").result("(" + daemon + " &); cat", "NONE");
        awaitEndOf(pidFile);
    }

    private void assertEnds(String preparation, String ending) throws Exception {
        Path pidFile = folder.resolve("pid");
        run.input("a", "x\n");
        try {
            run.result("(" + preparation + "sleep 600 >/dev/null & echo $! >" + pidFile + "); " + ending, "NONE");
            assertThat(ending).isEqualTo("cat");
        } catch (JobFailure expected) {
            assertThat(ending).isNotEqualTo("cat");
        }
        awaitEndOf(pidFile);
    }

    private static void awaitEndOf(Path pidFile) throws Exception {
        // A zombie that nobody has reaped yet has no command.
        long pid = Long.parseLong(Files.readString(pidFile).strip());
        while (ProcessHandle.of(pid)
                .flatMap(process -> process.info().command())
                .isPresent()) {
            Thread.sleep(10);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "stream.map.output, typedbytes",
        "mapreduce.output.fileoutputformat.compress, true",
        "mapreduce.job.partitioner.class, com.example.Mine",
        "stream.num.map.output.key.fields, 0",
        "stream.map.input.ignoreKey, false",
        "stream.addenvironment, A=b",
        "mapreduce.map.env, A=b",
        "mapreduce.reduce.env.A, b",
        "mapred.child.env, A=b",
        "mapred.child.java.opts, -Xmx1g -Duser.timezone=Asia/Tokyo",
        "mapreduce.map.failures.maxpercent, 5",
        "mapred.max.map.failures.percent, 5",
        "mapreduce.map.skip.maxrecords, 1",
        "mapred.linerecordreader.maxlength, 80",
        "mapreduce.input.fileinputformat.input.dir.recursive, false",
        "mapreduce.input.pathFilter.class, com.example.Mine",
        "mapreduce.job.cache.archives, tables.zip",
        "mapreduce.job.combine.class, com.example.Mine",
        "stream.map.input.writer.class, com.example.Mine",
        "mapred.output.value.groupfn.class, com.example.Mine",
        "mapreduce.input.linerecordreader.line.maxlength, 80",
        "stream.reduce.streamprocessor, aggregate",
        "stream.reduce.streamprocessor, org.apache.hadoop.mapred.lib.IdentityReducer"
    })
    void whatIsNotSupportedIsRefusedByName(String name, String value) {
        assertThatThrownBy(
                        () -> new StreamingJob().plan(new Parameters(Map.of(StreamingJob.MAPPER, "cat", name, value))))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining(name);
    }

    @ParameterizedTest
    @CsvSource({
        "mapreduce.map.memory.mb, 4096",
        "mapred.job.reduce.memory.mb, 4096",
        "mapred.child.java.opts, -Xmx1g -XX:+UseG1GC",
        "mapred.map.tasks, 10",
        "mapred.map.tasks.speculative.execution, false",
        "mapred.job.name, nightly",
        "mapred.job.queue.name, batch",
        "mapred.compress.map.output, true",
        "mapred.min.split.size, 1000",
        "mapreduce.map.output.compress.codec, org.apache.hadoop.io.compress.SnappyCodec",
        "mapreduce.job.reduce.slowstart.completedmaps, 0.9",
        "mapreduce.map.failures.maxpercent, 0",
        "mapreduce.input.fileinputformat.input.dir.recursive, true",
        "stream.map.input.field.separator, :",
        "mapreduce.mine, 1"
    })
    void aSettingThatOnlyTunesIsAccepted(String name, String value) throws Exception {
        assertThat(run.input("a", "x\n").with(name, value).result("cat", "NONE"))
                .isEqualTo("x\n");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '#', textBlock = """
            cat; (echo x > $mapreduce_task_output_dir/side) 2>/dev/null; true # wrote side into the output folder
            cat; (echo x > $mapred_output_dir/side) 2>/dev/null; true         # wrote side into the output folder
            cat; hadoop fs -cat /rates 2>/dev/null; true                      # hadoop fs -cat /rates
            cat; if hdfs dfs -test -e /rates; then echo found; fi             # hdfs dfs -test -e /rates
            """)
    void aScriptThatGoesOnWithoutHadoopsFilesFails(String script, String headline) throws Exception {
        run.input("a", "x\n");
        assertFails(script, "cat", ProcessFailure.Kind.EXITED, headline, "stderr");
        assertFails("cat", script, ProcessFailure.Kind.EXITED, headline, "stderr");
    }

    @Test
    void aScriptSeesItsTasksIdentityInBothSpellings() throws Exception {
        assertThat(run.input("a", "x\n")
                        .result("cat", "cat >/dev/null; echo $mapreduce_task_id $mapred_task_partition"))
                .isEqualTo("task_quorate_0001_r_000000 0\n");
    }

    private void assertFails(String mapper, String reducer, ProcessFailure.Kind kind, String headline, String tail) {
        assertThatThrownBy(() -> run.result(mapper, reducer)).isInstanceOfSatisfying(JobFailure.class, failure -> {
            assertThat(failure.ofProcess()).as(failure.detail()).contains(kind);
            assertThat(failure.getMessage()).contains(headline);
            assertThat(failure.detail().substring(failure.getMessage().length()))
                    .contains(tail);
        });
    }

    /** No site refuses a task's write for lack of room, so the words are the command's own. */
    @Test
    void aCommandMayQuoteTheErrorOfAFullDisk(@TempDir Path own) throws Exception {
        ScriptRun quoting = new ScriptRun(own).input("a", "No space left on device\n");

        assertThat(quoting.result("read -r line; echo $line >&2; echo 7", "NONE"))
                .isEqualTo("7\n");
        assertThatThrownBy(() -> quoting.result("cat > /dev/full", "NONE")).isInstanceOf(JobFailure.class);
    }
}
