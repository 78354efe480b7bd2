package io.quorate.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import com.github.luben.zstd.Zstd;
import com.google.common.collect.Maps;
import com.google.gson.JsonObject;
import io.quorate.acceptance.hadoop.Balance;
import io.quorate.acceptance.hadoop.Catalogue;
import io.quorate.acceptance.hadoop.CopyLines;
import io.quorate.acceptance.hadoop.Documents;
import io.quorate.acceptance.hadoop.FirstLines;
import io.quorate.acceptance.hadoop.Formats;
import io.quorate.acceptance.hadoop.Habits;
import io.quorate.acceptance.hadoop.ListedDebits;
import io.quorate.acceptance.hadoop.LocalNames;
import io.quorate.acceptance.hadoop.ManyCounters;
import io.quorate.acceptance.hadoop.Numbering;
import io.quorate.acceptance.hadoop.OddNames;
import io.quorate.acceptance.hadoop.OptionalInput;
import io.quorate.acceptance.hadoop.PrintRecords;
import io.quorate.acceptance.hadoop.Publishing;
import io.quorate.acceptance.hadoop.Shop;
import io.quorate.acceptance.hadoop.SideFiles;
import io.quorate.acceptance.hadoop.Tuned;
import io.quorate.acceptance.hadoop.TwoInputs;
import io.quorate.acceptance.harness.Checkout;
import io.quorate.acceptance.harness.Finished;
import io.quorate.acceptance.harness.JobJar;
import io.quorate.acceptance.harness.Lab;
import io.quorate.acceptance.harness.Tools;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URISyntaxException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.spi.ToolProvider;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.GZIPOutputStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.io.compress.CompressionCodec;
import org.apache.hadoop.io.compress.CompressionCodecFactory;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Unchanged Hadoop jobs give what Hadoop gives. {@link AgainstYarnIT} has the cases where a cluster and the local runner differ. The lab is its own, since a site loses its good name here. */
@Order(55)
class ApacheHadoopIT {
    private static final Path JAR = JobJar.pack("hadoop");
    private static final String HADOOP_JARS = Checkout.ROOT.resolve("client/cli/target/lib/hadoop") + "/*";

    /** Two or three splits a file, so that records straddle them. */
    private static final String SMALL_SPLITS = "mapreduce.input.fileinputformat.split.maxsize=140000";

    /** These write in an order that follows from their keys alone. */
    private static final List<String> ORDERED =
            List.of("tokens", "regex", "chained", "secondary", "join", "gzip", "sequence");

    private static Lab lab;
    private static Path shop;
    private static String stopWords;
    private static List<String> expectedCounters;

    @BeforeAll
    static void runOnHadoop() throws IOException, InterruptedException {
        lab = Lab.fresh(Labs.EMBEDDED + " --rtt 4ms --bandwidth 2000mbit");
        shop = lab.file("shop");
        Shop.write(shop, 1_000_000, 1);
        stopWords = shop.resolve("stop-words") + "#stop";
        lab.run("dataset put shop %s", shop).expect(0);
        List<String> arguments =
                new ArrayList<>(List.of(shop.toString(), lab.file("expected").toString(), stopWords));
        arguments.addAll(Catalogue.JOBS);
        expectedCounters = onLocalRunner(Catalogue.class, arguments).lines().toList();
    }

    private static String onLocalRunner(Class<?> driver, List<String> arguments)
            throws IOException, InterruptedException {
        return onLocalRunner(List.of(JAR + ":" + HADOOP_JARS, driver.getName()), arguments);
    }

    private static String onLocalRunner(List<String> classPathAndClass, List<String> arguments)
            throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(
                List.of(Path.of(System.getProperty("java.home"), "bin", "java").toString(), "-cp"));
        command.addAll(classPathAndClass);
        command.addAll(List.of(
                "-Dmapreduce.client.completion.pollinterval=20",
                "-Dmapreduce.task.io.sort.mb=16",
                "-Dhadoop.tmp.dir=" + lab.file("hadoop-tmp"),
                "-Dmapreduce.jobtracker.staging.root.dir=" + lab.file("hadoop-staging")));
        command.addAll(arguments);
        return Tools.run(new ProcessBuilder(command)
                .directory(Files.createDirectories(lab.file("hadoop-cwd")).toFile()));
    }

    @Test
    @Execution(CONCURRENT)
    void aCarelessDriverPrintsWhatItDoesOnHadoop() throws IOException, InterruptedException {
        Path input = lab.write("table", Map.of("people.csv", "name,age\nzed,1\nabe,2\n"));
        String expected = onLocalRunner(
                Habits.class,
                List.of(input.toString(), lab.file("habits-expected").toString()));
        Finished run = lab.run(
                "hadoop --timeout 4m habits %s %s %s %s", JAR, Habits.class.getName(), input, lab.file("habits"));
        assertThat(run.expect(0).out()).startsWith("name,age\t3,\nzed").isEqualTo(expected);
    }

    @ParameterizedTest
    @Execution(CONCURRENT)
    @CsvSource({
        "text, org.apache.hadoop.mapreduce.lib.input.TextInputFormat",
        "own, io.quorate.acceptance.hadoop.CopyLines$OwnFormat"
    })
    void aReaderOfLinesGetsCompressedFilesDecodedAndNoBinaryFile(String id, String format) throws IOException {
        Path packed = PackedFiles.write(lab, ".cache/packed-" + id);
        Path plain = lab.write("plain-" + id, Map.of("g", "elsewhere\n"));
        try (OutputStream out = new DeflaterOutputStream(Files.newOutputStream(plain.resolve("h.deflate")))) {
            out.write('h');
        }
        String command = "hadoop --split-size 16 %s %s " + CopyLines.class.getName() + " -D %s %s %s";
        String setting = "mapreduce.job.inputformat.class=" + format;
        lab.run(command, "packed-" + id, JAR, setting, packed + "," + plain, lab.file("lines-" + id))
                .expect(0);
        assertThat(Lab.joinParts(lab.file("lines-" + id)))
                .isEqualTo(PackedFiles.NAMES_AND_LINES + "g\telsewhere\nh.deflate\th\n");

        Path binary = lab.write("binary-" + id, Map.of("bank", "Obj\1\4\26avro.schema"));
        assertThat(lab.run(command, "binary-" + id, JAR, setting, binary, lab.file("none-" + id))
                        .expect(1)
                        .err())
                .contains("bank is in the format Avro");
    }

    @Test
    @Execution(CONCURRENT)
    void recordsInAFileThatIsNamedAsCompressedAreReadOrRefusedButNeverLost() throws IOException {
        String record = "a field of text,".repeat(8) + "\n";
        String command = "hadoop --split-size 16 %s %s " + CopyLines.class.getName() + " %s %s";
        Path read = lab.write("misnamed", Map.of("a.bz2", record.repeat(2), "b.gz", record));
        lab.run(command, "misnamed", JAR, read, lab.file("misnamed-lines")).expect(0);
        assertThat(Lab.joinParts(lab.file("misnamed-lines")))
                .isEqualTo(("a.bz2\t" + record).repeat(2) + "b.gz\t" + record);

        Path refused = lab.write("blocks", Map.of("c.snappy", record));
        assertThat(lab.run(command, "blocks", JAR, refused, lab.file("no-blocks"))
                        .expect(1)
                        .err())
                .contains("c.snappy holds text");
    }

    @Test
    @Execution(CONCURRENT)
    void tasksAndTheDriverLearnAboutTheirJobWhatTheyDoOnHadoop() throws IOException, InterruptedException {
        Path input = lab.write("documents", Map.of("a", "one\n"));
        String expected = onLocalRunner(
                Documents.class,
                List.of(input.toString(), lab.file("documents-expected").toString()));
        Finished run = lab.run(
                "hadoop --timeout 4m documents %s %s %s %s",
                JAR, Documents.class.getName(), input, lab.file("documents-out"));
        assertThat(run.expect(0).out()).contains("part-m-00000 second").isEqualTo(expected);
    }

    @Test
    @Execution(CONCURRENT)
    void aJobsOwnSettingsResourcesAndPartsAreWhereHadoopHasThem() throws IOException, InterruptedException {
        Path resources = lab.write("resources", Maps.toMap(Publishing.RESOURCES, name -> "7"));
        Path jar = Files.copy(JAR, lab.file("publishing.jar"));
        runJdkTool("jar", "uf", jar.toString(), "-C", resources.toString(), ".");
        Path input = lab.write("unpublished", Map.of("a", "x\n"));
        String driver = Publishing.class.getName();
        String expected = onLocalRunner(
                List.of(HADOOP_JARS, "org.apache.hadoop.util.RunJar", jar.toString(), driver),
                List.of(
                        input.toString(),
                        lab.file("draft-expected").toString(),
                        lab.file("published-expected").toString()));
        assertThat(expected).contains("two.rate\t7").doesNotContain("unset", "absent");

        String command = "hadoop --timeout 4m publishing %s %s %s %s";
        assertThat(lab.run(command, jar, driver, input, lab.file("draft"))
                        .expect(0)
                        .out())
                .isEqualTo(expected);
        // The repeat finds its own parts in the folder.
        assertThat(lab.run(command + " %s", jar, driver, input, lab.file("draft"), lab.file("published"))
                        .expect(0)
                        .out())
                .isEqualTo(expected);
        lab.run("verify %s", lab.file("published")).expect(0);
    }

    @Test
    @Execution(CONCURRENT)
    void aDriverThatListsItsOutputWithoutHadoopFindsOnlyHadoopsFiles() {
        Path input = lab.write("listed", Map.of("a", "x\n"));
        String command = "hadoop --timeout 4m listed %s %s -D list=true %s %s";
        assertThat(lab.run(command, JAR, Publishing.class.getName(), input, lab.file("listed-out"))
                        .expect(0)
                        .out()
                        .lines())
                .contains("_SUCCESS", "part-m-00000")
                .doesNotContain("_RECEIPT");
        lab.run("verify %s", lab.file("listed-out")).expect(0);
    }

    @Test
    @Execution(CONCURRENT)
    void aDriverFindsTheDatasetThatItsMapsWroteByHadoopsNames() {
        Path input = lab.write("relayed", Map.of("a", "one\n"));
        String command = "hadoop --timeout 4m relayed %s %s -D between=quorate:/relay %s %s";
        assertThat(lab.run(command, JAR, Documents.class.getName(), input, lab.file("relayed-out"))
                        .expect(0)
                        .out())
                .contains("part-m-00000 second");
    }

    @Test
    @Execution(CONCURRENT)
    void aDriverFindsAPartOfADatasetThatItLooksForByABareName() throws IOException {
        lab.put("two-parts", Map.of("due/a", "700\n", "late/b", "600\n"));
        String command = "hadoop --timeout 4m %s " + JAR + " " + OptionalInput.class.getName() + " %s %s %s";

        lab.run(command, "bare-parts", "two-parts/due", "two-parts/late", lab.file("bare-parts"))
                .expect(0);
        assertThat(Lab.joinParts(lab.file("bare-parts"))).isEqualTo("0\t600\n0\t700\n");
        lab.run(command, "mixed-parts", "quorate:/two-parts/due", "two-parts/late", lab.file("mixed-parts"))
                .expect(0);
        assertThat(Lab.joinParts(lab.file("mixed-parts"))).isEqualTo("0\t600\n0\t700\n");
        lab.run(command, "absent-part", "two-parts/due", "two-parts/none", lab.file("absent-part"))
                .expect(0);
        assertThat(Lab.joinParts(lab.file("absent-part"))).isEqualTo("0\t700\n");
    }

    @Test
    @Execution(CONCURRENT)
    void oddCountersAndSettingsAreHadoops() throws IOException, InterruptedException {
        Path input = lab.write("odd", Map.of("a", "x\n"));
        String expected = onLocalRunner(
                OddNames.class,
                List.of(input.toString(), lab.file("odd-expected").toString()));
        Finished run = lab.run(
                "hadoop --timeout 4m odd %s %s %s %s", JAR, OddNames.class.getName(), input, lab.file("odd-out"));
        assertThat(run.expect(0).out()).contains("blank\tunset", "a: b 5").isEqualTo(expected);
    }

    @Test
    @Execution(CONCURRENT)
    void aDriverGetsMoreCountersThanOneTaskMayHave() {
        Path input = lab.write("counted", Map.of("a", "a\n", "b", "b\n"));
        Finished run = lab.run("hadoop --timeout 4m counted %s %s %s", JAR, ManyCounters.class.getName(), input);
        assertThat(run.expect(0).out()).isEqualTo("79\n");
    }

    @Test
    @Execution(CONCURRENT)
    void aRepeatAfterItsUploadWasRemovedGivesTheResultOnlyForTheSameFiles() throws IOException {
        Path input = lab.write("tidied", Map.of("a", "x\n"));
        String command = "hadoop --timeout 4m tidied %s " + CopyLines.class.getName() + " %s %s";
        lab.run(command, JAR, input, lab.file("tidied-out")).expect(0);
        lab.run("dataset rm tidied.input").expect(0);
        lab.run(command, JAR, input, lab.file("tidied-again")).expect(0);
        assertThat(Lab.joinParts(lab.file("tidied-again"))).isEqualTo("a\tx\n");
        Files.writeString(input.resolve("a"), "y\n");
        lab.run(command, JAR, input, lab.file("tidied-other")).expect(3);
    }

    @Test
    @Execution(CONCURRENT)
    void aLazyOutputHasNoEmptyParts() {
        Path input = lab.write("lazy", Map.of("a", ""));
        String lazy = "-Dmapreduce.job.outputformat.class=org.apache.hadoop.mapreduce.lib.output.LazyOutputFormat"
                + " -Dmapreduce.output.lazyoutputformat.outputformat=org.apache.hadoop.mapreduce.lib.output.TextOutputFormat";
        lab.run(
                        "hadoop --timeout 4m lazy %s %s " + lazy + " %s %s",
                        JAR,
                        CopyLines.class.getName(),
                        input,
                        lab.file("lazy-out"))
                .expect(0);
        assertThat(lab.file("lazy-out").toFile().list()).noneMatch(name -> name.startsWith("part-"));
    }

    @ParameterizedTest
    @Execution(CONCURRENT)
    @ValueSource(strings = {"Text", "SequenceFile"})
    void onlyTheLazyPartsWithRecordsAreFiles(String format) throws IOException, InterruptedException {
        String id = "lazy" + format;
        Path input = lab.write(id, Map.of("a", "x\n"));
        List<String> words = List.of(
                "-Dmapreduce.job.reduces=5",
                "-Dmapreduce.job.outputformat.class=org.apache.hadoop.mapreduce.lib.output.LazyOutputFormat",
                "-Dmapreduce.output.lazyoutputformat.outputformat=org.apache.hadoop.mapreduce.lib.output." + format
                        + "OutputFormat",
                input.toString());
        Path expected = lab.file(id + "-expected");
        onLocalRunner(
                CopyLines.class,
                Stream.concat(words.stream(), Stream.of(expected.toString())).toList());
        String[] parts = expected.toFile().list((folder, name) -> name.startsWith("part-"));
        assertThat(parts).hasSize(1);

        String driver = "%s " + CopyLines.class.getName() + " " + String.join(" ", words.subList(0, 3)) + " %s %s";
        lab.run("hadoop --timeout 4m " + id + " " + driver, JAR, input, lab.file(id + "-out"))
                .expect(0);
        lab.run("verify %s", lab.file(id + "-out")).expect(0);
        lab.run("try --hadoop " + driver, JAR, input, lab.file(id + "-tried")).expect(0);
        for (String output : List.of("-out", "-tried")) {
            assertThat(lab.file(id + output).toFile().list((folder, name) -> name.startsWith("part-")))
                    .isEqualTo(parts);
        }
        lab.run("dataset from-job %s %s", id, id).expect(0);
        assertThat(lab.run("dataset files %s", id).expect(0).out())
                .contains(parts)
                .containsOnlyOnce("part-");
    }

    /** The job leaves some of the dataset's files out, and reads one twice. */
    @Test
    @Execution(CONCURRENT)
    void mapsAreNumberedAsOnHadoop() throws IOException, InterruptedException {
        Path input = lab.write(
                "banks",
                Map.of("a/balances", "x\n", "a/payments", "1\n2\n", "b/balances", "y\n", "b/payments", "3\n4\n5\n"));
        lab.run("dataset put banks %s", input).expect(0);
        String paths = "@/*/payments,@/a/payments";
        String expected = onLocalRunner(
                Numbering.class,
                List.of(
                        paths.replace("@", input.toString()),
                        lab.file("numbers-expected").toString()));
        Finished run = lab.run(
                "hadoop --timeout 4m numbers %s %s %s %s",
                JAR, Numbering.class.getName(), paths.replace("@", "quorate:/banks"), lab.file("numbers-out"));
        assertThat(run.expect(0).out()).startsWith("part-m-00000\n0\t3\n3\t4\n").isEqualTo(expected);
    }

    @Test
    @Execution(CONCURRENT)
    void aMapperIsToldTheStoredLengthOfACompressedFile() throws IOException {
        Path input = Files.createDirectories(lab.file("measured")).resolve("a.gz");
        try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(input))) {
            out.write("x".repeat(500).getBytes(StandardCharsets.UTF_8));
        }
        String command = "try --hadoop %s %s -D measure=true %s %s";
        assertThat(lab.run(command, JAR, Numbering.class.getName(), input, lab.file("measured-out"))
                        .expect(0)
                        .out())
                .contains("x".repeat(500), Files.size(input) + "\tof " + Files.size(input));
    }

    @Test
    @Execution(CONCURRENT)
    void aCompressedFileWithoutASuffixIsOneMap() throws IOException {
        Path input = lab.write("unnamed", Map.of("b", "y\n"));
        try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(input.resolve("a")))) {
            out.write("x\n".getBytes(StandardCharsets.UTF_8));
        }
        String command = "hadoop --timeout 4m --split-size 8 unnamed %s %s %s %s";
        assertThat(lab.run(command, JAR, Numbering.class.getName(), input, lab.file("unnamed-out"))
                        .expect(0)
                        .out()
                        .lines())
                .contains("0\tx", "1\ty");
    }

    @ParameterizedTest
    @Execution(CONCURRENT)
    @CsvSource({
        "gunzipping, Gunzipping, a.gz, -Dunused=1, twenty bytes of text",
        "codec, WithCodec, a.gz, -Dunused=1, twenty bytes of text",
        "unsaid, Lengths, a.gz, -Dunused=1, 40",
        "buffering, Buffering, a.gz, -Dunused=1, twenty bytes of text",
        "decoded, Lengths, a.gz, -Dquorate.raw.input=false, 20",
        "aligned, Aligned, a, -Dmapreduce.input.fileinputformat.split.maxsize=7, aligned"
    })
    void aFormatOfTheJobsOwnGetsTheBytesThatItExpects(
            String id, String format, String file, String setting, String expected) throws IOException {
        Path input = Files.createDirectories(lab.file("own-" + id)).resolve(file);
        try (OutputStream stored = Files.newOutputStream(input);
                OutputStream out = file.endsWith(".gz") ? new GZIPOutputStream(stored) : stored) {
            out.write("twenty bytes of text".getBytes(StandardCharsets.UTF_8));
        }
        Path output = lab.file("own-out-" + id);
        String formatSetting = "-Dmapreduce.job.inputformat.class=" + Formats.class.getName() + "$" + format;
        lab.run(
                        "hadoop --timeout 4m %s %s %s %s %s %s %s",
                        "own-" + id, JAR, CopyLines.class.getName(), formatSetting, setting, input, output)
                .expect(0);
        assertThat(Lab.joinParts(output)).isEqualTo(file + "\t" + expected + "\n");
    }

    @Test
    @Execution(CONCURRENT)
    void aDriversScratchSizeReachesTheSandbox() {
        String command = "try --hadoop %s %s -D quorate.task.scratch.mib=2G %s %s";
        Path input = lab.write("scratch-size", Map.of("a", "line\n"));
        assertThat(lab.run(command, JAR, CopyLines.class.getName(), input, lab.file("scratch-size-out"))
                        .expect(2)
                        .err())
                .contains("must be a number of MiB");
    }

    @Test
    @Execution(CONCURRENT)
    void aFormatOfWholeFilesGetsAnArchiveAsItIsStored() throws IOException {
        Path input =
                Files.copy(JAR, Files.createDirectories(lab.file("archive")).resolve("a.zip"));
        String command = "try --hadoop %s %s -D %s %s %s";
        lab.run(
                        command,
                        JAR,
                        CopyLines.class.getName(),
                        "mapreduce.job.inputformat.class=" + Formats.Lengths.class.getName(),
                        input,
                        lab.file("archive-out"))
                .expect(0);
        assertThat(Lab.joinParts(lab.file("archive-out"))).isEqualTo("a.zip\t" + Files.size(input) + "\n");
    }

    @Test
    @Execution(CONCURRENT)
    void aReaderThatCountsItsTimeAsParquetsDoesGivesTheSameResultEachTime() {
        Path input = lab.write("timed", Map.of("a", "line\n"));
        String format = "-Dmapreduce.job.inputformat.class=" + Formats.Timing.class.getName();
        lab.run("try --hadoop %s %s %s %s %s", JAR, CopyLines.class.getName(), format, input, lab.file("timed-out"))
                .expect(0);
    }

    @Test
    @Execution(CONCURRENT)
    void aFormatMayDecodeWithNativeCode() throws IOException, URISyntaxException {
        Path input = Files.createDirectories(lab.file("native"));
        for (String name : List.of("a", "b")) {
            Files.write(input.resolve(name + ".zst"), Zstd.compress(name.getBytes(StandardCharsets.UTF_8)));
        }
        Path library = Path.of(
                Zstd.class.getProtectionDomain().getCodeSource().getLocation().toURI());
        String command = "hadoop --timeout 4m native %s %s -libjars %s -D %s %s %s";
        lab.run(
                        command,
                        JAR,
                        CopyLines.class.getName(),
                        library,
                        "mapreduce.job.inputformat.class=" + Formats.Unzstding.class.getName(),
                        input,
                        lab.file("native-out"))
                .expect(0);
        assertThat(Lab.joinParts(lab.file("native-out"))).isEqualTo("a.zst\ta\nb.zst\tb\n");
    }

    @Test
    @Execution(CONCURRENT)
    void textThatHadoopsBlockCodecsWroteIsRead() throws IOException {
        Path input = Files.createDirectories(lab.file("in-blocks"));
        for (String name : List.of("a.lz4", "b.snappy")) {
            CompressionCodec codec =
                    new CompressionCodecFactory(new Configuration()).getCodec(new org.apache.hadoop.fs.Path(name));
            try (OutputStream out = codec.createOutputStream(Files.newOutputStream(input.resolve(name)))) {
                out.write("line one\nline two\n".getBytes(StandardCharsets.UTF_8));
            }
        }
        String command = "hadoop --timeout 4m --split-size 8 in-blocks %s %s %s %s";
        lab.run(command, JAR, CopyLines.class.getName(), input, lab.file("in-blocks-out"))
                .expect(0);
        assertThat(Lab.joinParts(lab.file("in-blocks-out")))
                .isEqualTo("a.lz4\tline one\na.lz4\tline two\nb.snappy\tline one\nb.snappy\tline two\n");
    }

    /** Quorate's splits are smaller than the format's, and start elsewhere. */
    @ParameterizedTest
    @Execution(CONCURRENT)
    @CsvSource({
        "n-lines, org.apache.hadoop.mapreduce.lib.input.NLineInputFormat, false",
        "combined, org.apache.hadoop.mapreduce.lib.input.CombineTextInputFormat, true",
        "labelled, io.quorate.acceptance.hadoop.Formats$Labelling, true"
    })
    void aFormatThatCutsItsOwnSplitsReadsWhatItDoesOnHadoop(String id, String format, boolean fromDataset)
            throws IOException, InterruptedException {
        Path input = lab.write(id, Map.of("a", "one\ntwo\nthree\nfour.\n", "b", "five\nsix\n", "empty", ""));
        String setting = "-Dmapreduce.job.inputformat.class=" + format;
        String expected = onLocalRunner(
                PrintRecords.class,
                List.of(setting, input.toString(), lab.file(id + "-expected").toString()));
        lab.run("dataset put %s %s", id, input).expect(0);
        String command = "hadoop --timeout 4m --split-size 7 %s %s %s %s %s %s";
        for (int time = 0; time < 2; time++) {
            Finished run = lab.run(
                    command,
                    id,
                    JAR,
                    PrintRecords.class.getName(),
                    setting,
                    fromDataset ? id : input,
                    lab.file(id + "-out"));
            assertThat(run.expect(0).out())
                    .hasLineCount(id.equals("labelled") ? 5 : 6)
                    .isEqualTo(expected);
        }
    }

    @ParameterizedTest
    @Execution(CONCURRENT)
    @CsvSource({"NLineInputFormat", "CombineTextInputFormat"})
    void aFormatThatCutsItsOwnSplitsGetsTextOrFails(String format) throws IOException {
        String lines = IntStream.range(100, 400).mapToObj(line -> line + "\n").reduce("", String::concat);
        Path input = lab.write(format, Map.of("a", "plain\n"));
        Files.write(input.resolve("b"), Zstd.compress(lines.getBytes(StandardCharsets.UTF_8)));
        String command =
                "hadoop --timeout 4m %s %s %s %s" + " -Dmapreduce.input.fileinputformat.split.maxsize=150 %s %s";
        String setting = "-Dmapreduce.job.inputformat.class=org.apache.hadoop.mapreduce.lib.input." + format;
        String driver = PrintRecords.class.getName();
        assertThat(lab.run(command, format, JAR, driver, setting, input, lab.file(format + "-out"))
                        .expect(0)
                        .out())
                .isEqualTo(lines + "plain\n");

        Files.writeString(input.resolve("wide"), "one\ntwo\n", StandardCharsets.UTF_16);
        assertThat(lab.run(command, format + "-wide", JAR, driver, setting, input, lab.file(format + "-wide-out"))
                        .expect(1)
                        .err())
                .contains("wide is in the format UTF-16");
    }

    @ParameterizedTest
    @Execution(CONCURRENT)
    @CsvSource({"lines, gzip, 1", "UTF-8, gzip, 1", "gunzip, gzip, 0", "UTF-16, UTF-16, 0"})
    void soDoesOneWithAReaderOfItsOwn(String reader, String stored, int exitCode) throws IOException {
        Path input = Files.createDirectories(lab.file("own-reader-" + reader)).resolve("bank");
        try (OutputStream file = Files.newOutputStream(input);
                OutputStream out = stored.equals("gzip") ? new GZIPOutputStream(file) : file) {
            out.write("700\n".getBytes(stored.equals("gzip") ? StandardCharsets.UTF_8 : StandardCharsets.UTF_16));
        }
        Finished run = lab.run(
                        "hadoop --timeout 4m %s %s %s %s %s %s %s",
                        "own-reader-" + reader,
                        JAR,
                        PrintRecords.class.getName(),
                        "-Dreader=" + reader,
                        "-Dmapreduce.job.inputformat.class=" + FirstLines.class.getName(),
                        input,
                        input.resolveSibling("out"))
                .expect(exitCode);
        assertThat(exitCode == 0 ? run.out() : run.err()).contains(exitCode == 0 ? "700\n" : "bank is compressed");
    }

    @Test
    @Execution(CONCURRENT)
    void aCombinedSplitHoldsNoBufferForEachOfItsFiles() throws IOException, InterruptedException {
        Path input = lab.write(
                "small-files",
                Maps.toMap(IntStream.range(0, 600).mapToObj(n -> "f" + n).toList(), name -> name + "\n"));
        ProcessBuilder trial = new ProcessBuilder(
                Checkout.ROOT.resolve("quorate").toString(),
                "try",
                "--hadoop",
                JAR.toString(),
                PrintRecords.class.getName(),
                "-Dmapreduce.job.inputformat.class=org.apache.hadoop.mapreduce.lib.input.CombineTextInputFormat",
                input.toString(),
                lab.file("small-files-out").toString());
        trial.environment().putAll(Map.of("QUORATE_NO_BUILD", "1", "JAVA_TOOL_OPTIONS", "-Xmx128m"));
        Tools.run(trial);
        assertThat(Lab.joinParts(lab.file("small-files-out"))).hasLineCount(600);
    }

    @Test
    @Execution(CONCURRENT)
    void aSignedJarRuns() throws IOException, InterruptedException {
        Path here = lab.write("signed", SideFiles.FILES);
        Path jar = Files.copy(JAR, here.resolve("signed.jar"));
        for (String command : List.of("keytool -genkeypair -keyalg EC -dname CN=test", "jarsigner signed.jar mykey")) {
            String line = command + " -keystore keys -storepass secret";
            List<String> words = new ArrayList<>(List.of(line.split(" ")));
            words.set(
                    0,
                    Path.of(System.getProperty("java.home"), "bin", words.get(0))
                            .toString());
            Tools.run(new ProcessBuilder(words).directory(here.toFile()));
        }
        assertThat(lab.startIn(here, "try --hadoop %s %s %s private", jar, SideFiles.class.getName(), here)
                        .await()
                        .expect(0)
                        .out())
                .doesNotContain("failed");
    }

    /** Each line is one command: whether site a corrupts, whether the input is a dataset, and the jobs. */
    @ParameterizedTest
    @Execution(CONCURRENT)
    @CsvSource({
        ", true, tokens regex fields chained",
        ", false, secondary join filter gzip",
        ", false, ranking sequence",
        "map, false, tokens regex secondary",
        "map, true, join filter gzip",
        "map, true, ranking",
        "reduce, true, fields chained sequence"
    })
    void theRecordsAndCountersAreHadoops(String corruptAt, boolean fromDataset, String names) throws IOException {
        List<String> jobs = List.of(names.split(" ", -1));
        String id = (corruptAt == null ? "sound" : corruptAt) + "-" + jobs.get(0);
        long count = jobs.size()
                + jobs.stream().filter(name -> name.matches("ranking|sequence")).count();
        for (int job = 1; corruptAt != null && job <= count; job++) {
            lab.run("lab corrupt a --count 1 --at %s --job %s", corruptAt, job == 1 ? id : id + "." + job)
                    .expect(0);
        }
        Finished run = hadoop(id, fromDataset ? "shop" : shop.toString(), lab.file(id), names)
                .expect(0);
        assertThat(jobsOf(run))
                .hasSize((int) count)
                .allSatisfy(job -> assertThat(job.get("disputes").getAsInt() > 0)
                        .as("disputed: %s", job)
                        .isEqualTo(corruptAt != null));
        for (String job : jobs) {
            assertSameRecords(lab.file(id).resolve(job), job);
            assertThat(run.err().lines().filter(line -> line.startsWith(job + " ")))
                    .isNotEmpty()
                    .containsExactlyElementsOf(expectedCounters.stream()
                            .filter(line -> line.startsWith(job + " "))
                            .toList());
        }
    }

    @Test
    @Execution(CONCURRENT)
    void theSameCommandGivesTheCommittedResultAndAnotherConflicts() throws IOException {
        List<JsonObject> first = jobsOf(hadoop("twice", shop.toString(), lab.file("once"), "ranking chained")
                .expect(0));
        for (String output : List.of("once", "elsewhere")) {
            List<JsonObject> again = jobsOf(hadoop("twice", shop.toString(), lab.file(output), "ranking chained")
                    .expect(0));
            assertThat(again.stream().map(job -> job.get("resultDigest")))
                    .containsExactlyElementsOf(
                            first.stream().map(job -> job.get("resultDigest")).toList());
        }
        assertSameRecords(lab.file("elsewhere/ranking"), "ranking");
        lab.run("verify %s", lab.file("elsewhere/ranking")).expect(0);
        assertThat(hadoop("twice", shop.toString(), lab.file("other"), "tokens")
                        .expect(3)
                        .err())
                .contains("job twice is bound to");
        assertThat(hadoop("over", "shop", lab.file("once"), "chained").expect(2).err())
                .contains("already exists");
    }

    /** The first job writes a dataset, and the second reads it and writes another. */
    @Test
    @Execution(CONCURRENT)
    void anOutputCanBeADatasetAndTheCommandRepeats() throws IOException {
        for (int time = 0; time < 2; time++) {
            assertThat(jobsOf(hadoop("kept", "-D between=quorate:/matches", "shop", "quorate:/", "ranking")
                            .expect(0)))
                    .hasSize(2);
        }
        lab.commit("kept-copy", "--input ranking --mapper cat --reducer NONE -D quorate.keep.order=true");
        lab.run("get kept.2 %s", lab.file("kept")).expect(0);
        assertSameRecords(lab.file("kept"), "ranking");
        assertThat(lab.result("kept-copy")).isEqualTo(Lab.joinParts(lab.file("kept")));
    }

    @Test
    @Execution(CONCURRENT)
    void aJobsOwnCopyOfALibraryThatWeAndSparkUseIsTheOneThatItGets() throws IOException {
        Path classes = lab.write("joiner", Map.of("Joiner.java", """
                package com.google.common.base;
                public class Joiner { public String toString() { return "my own"; } }
                """));
        Path library = lab.file("joiner.jar");
        runJdkTool(
                "javac",
                "-d",
                classes.toString(),
                classes.resolve("Joiner.java").toString());
        runJdkTool("jar", "cf", library.toString(), "-C", classes.toString(), "com");
        hadoop("library", "-libjars " + library, "shop", lab.file("library").toString(), "library")
                .expect(0);
        assertThat(Lab.joinParts(lab.file("library/library")).lines()).containsOnly("key\tmy own");
    }

    private static void runJdkTool(String name, String... arguments) {
        assertThat(ToolProvider.findFirst(name).orElseThrow().run(System.out, System.err, arguments))
                .isZero();
    }

    @ParameterizedTest
    @Execution(CONCURRENT)
    @CsvSource({
        "database, whose splits are not of files",
        "mapfile, MapFileOutputFormat",
        "compressed, compressed text output",
        "archive, cached archive",
        "outputs, MultipleOutputs",
        "total, TotalOrderPartitioner",
        "hdfs, hdfs://elsewhere/table",
        "old, the old API",
        "secret, a secret key",
        "side, MultipleOutputs"
    })
    void whatIsNotSupportedIsRefusedByName(String job, String name) {
        Finished run = hadoop("refused", "shop", lab.file("refused"), job).expect(2);
        assertThat(run.json().get("error").getAsString()).contains(name, "is not supported");
        assertThat(jobsOf(run)).isEmpty();
    }

    @Test
    @Execution(CONCURRENT)
    void twoFilesWhosePathsDifferOnlyInTheFirstSlashAreNotTakenForOne() {
        Path absolute = lab.write("twins", Map.of("x", "absolute\n")).resolve("x");
        String relative = absolute.toString().substring(1);
        Path here = lab.write("twins-cwd", Map.of(relative, "relative\n"));
        String line = "hadoop --timeout 4m %s %s %s %s %s %s";
        String driver = TwoInputs.class.getName();

        Finished twins = lab.startIn(here, line, "twins", JAR, driver, absolute, relative, lab.file("twins-out"))
                .await();
        assertThat(twins.expect(2).err()).contains("reading both " + absolute, "is not supported");

        lab.run(line, "same", JAR, driver, absolute, absolute, lab.file("same")).expect(0);
        assertThat(Lab.joinParts(lab.file("same"))).isEqualTo("0\tabsolute\n0\tabsolute\n");
    }

    /** An @ stands for the working directory. */
    @ParameterizedTest
    @Execution(CONCURRENT)
    @CsvSource(delimiter = '|', textBlock = """
            by-glob     | absolute @/*/*.csv owed                  | 100
            by-uri      | absolute file://@/due,file://@/owed owed | 100
            by-relative | absolute due,owed owed                   | 100
            by-stage    | staged due                               | -700
            by-rule     | ruled due InFolder staged/owed           | -700
            by-default  | ruled due Inheriting staged/owed         | -700
            by-name     | plugged due PlugIns$ByName               | -700
            by-folder   | ruled due,owed InWorkingDirectory        | 100
            by-scratch  | vouched due,owed Scratching              | 100
            by-prefix   | ruled due,owed ScratchingQualified       | 100
            by-split    | ruled due,owed QualifiedBySplit          | 100
            by-pattern  | ruled due,owed Matching                  | 100
            by-tag      | tagged due,owed                          | 100
            by-path     | ruled due,owed QualifiedByPath           | 100
            by-task     | ruled due,owed Qualified                 | 100
            by-parent   | setting due,owed /by-parent/owed/        | 100
            by-computed | computed @/due,@/owed Balance$Qualified  | 100
            by-plug-in  | plugged due Balance$InFolder             | -700
            by-its-text | plugged due PlugIns$BySplit              | -700
            by-reader   | signed due                               | -700
            """)
    void aMapperKnowsItsFileByThePathThatTheJobKnowsItBy(String id, String words, String sum) {
        assertThat(balance("try --hadoop", id, words).expect(0).out()).isEqualTo(sum + "\n");
    }

    @Test
    @Execution(CONCURRENT)
    void aMapperThatMakesAnInputsPathAbsoluteOnItsOwnDiskIsRefused() {
        assertThat(balance("try --hadoop", "by-file", "ruled due,owed Resolved")
                        .expect(2)
                        .err())
                .contains("\"owed\" absolute", "makeQualified");
    }

    @Test
    @Execution(CONCURRENT)
    void soIsOneWhosePathLeavesTheWorkingDirectory() {
        Path here = lab.write("by-up", Map.of("due/a.csv", "700\n", "owed/a.csv", "600\n", "jobs/notes", ""))
                .resolve("jobs");
        String line = "try --hadoop %s %s ruled ../due,../owed ResolvedUpwards";
        Finished run = lab.startIn(here, line, JAR, Balance.class.getName()).await();
        assertThat(run.expect(2).err()).contains("\"../owed\" absolute");
    }

    /** An @ stands for the working directory. The last word is the default file system that the driver sets. */
    @ParameterizedTest
    @Execution(CONCURRENT)
    @CsvSource({"relative, owed/a", "absolute, @/owed/a", "uri, file://@/owed/a", "local, owed/a file:///"})
    void aMapperFindsItsSplitInAListThatSubmitCannotRead(String id, String words) {
        Path here = lab.write("listed-" + id, Map.of("owed/a", "600\n"));
        String line = "try --hadoop %s %s " + words.replace("@", here.toString());
        Finished run =
                lab.startIn(here, line, JAR, ListedDebits.class.getName()).await();
        assertThat(run.expect(0).out()).isEqualTo("-600\n");
    }

    @Test
    @Execution(CONCURRENT)
    void aRepeatFromAnotherFolderConflictsSinceItsTasksWouldSeeOtherPaths() {
        String command = "hadoop --timeout 4m moved";
        assertThat(balance(command, "moved-from", "plain due,owed").expect(0).out())
                .isEqualTo("100\n");
        assertThat(balance(command, "moved-to", "plain due,owed").expect(3).err())
                .contains("differs in: parameters");
        assertThat(lab.file("moved-to/sum")).doesNotExist();
        assertThat(balance(command, "moved-from", "plain due,owed").expect(0).out())
                .isEqualTo("100\n");
    }

    @Test
    @Execution(CONCURRENT)
    void aRepeatWhoseSecondJobWouldSeeAnotherFolderConflictsToo() {
        String command = "hadoop --timeout 4m dated";
        assertThat(balance(command, "dated", "dated due staged/owed").expect(0).out())
                .isEqualTo("-700\n");
        assertThat(balance(command, "dated", "dated due staged/due").expect(3).out())
                .isEmpty();
    }

    @ParameterizedTest
    @Execution(CONCURRENT)
    @ValueSource(strings = {"joined", "cached"})
    void itDoesHoweverATaskLearnsThatFolder(String id) {
        String command = "hadoop --timeout 4m " + id;
        balance(command, id, id + " due staged/owed").expect(0);
        assertThat(balance(command, id, id + " due staged/due").expect(3).out()).isEmpty();
    }

    @ParameterizedTest
    @Execution(CONCURRENT)
    @CsvSource({"robbed-folder, /", "robbed-glob, /part-*"})
    void aJobIsNotBoundToWhatAnotherProcessHasLeftOfItsInput(String id, String ending) {
        assertThat(balance("hadoop --timeout 4m " + id, id, "robbed due " + ending)
                        .expect(2)
                        .err())
                .contains("input lacks", "between/part-r-00000");
        lab.run("status %s.2", id).expect(2);
    }

    @Test
    @Execution(CONCURRENT)
    void aDriverMayLeaveOutAPartItself() {
        assertThat(balance("hadoop --timeout 4m pruned", "pruned", "pruned due /")
                        .expect(0)
                        .out())
                .isEqualTo("700\n");
    }

    @Test
    @Execution(CONCURRENT)
    void aLazyPartMayHaveOnlyRecordsWithoutBytes() throws IOException {
        assertThat(balance("hadoop --timeout 4m blank", "blank", "blank due")
                        .expect(0)
                        .out())
                .isEqualTo("700\n");
        Path output = lab.file("blank/blank");
        assertThat(output.resolve("part-m-00000")).isEmptyFile();
        lab.run("verify %s", output).expect(0);
        balance("hadoop --timeout 4m blank", "blank", "blank due").expect(0);
        Files.writeString(output.resolve("part-m-00000"), "1");
        assertThat(lab.run("verify %s", output).err()).contains("does not verify");
    }

    @Test
    @Execution(CONCURRENT)
    void soDoesAClassThatAServiceLoaderFinds() throws IOException {
        Path jar = Files.copy(JAR, lab.file("with-service.jar"));
        try (FileSystem content = FileSystems.newFileSystem(jar)) {
            Path services = Files.createDirectories(content.getPath("META-INF/services"));
            Files.writeString(services.resolve(Balance.Rule.class.getName()), Balance.InFolder.class.getName());
        }
        Path here = lab.write("by-service", Map.of("due/a.csv", "700\n"));
        Finished run = lab.startIn(here, "try --hadoop %s %s plugged due service", jar, Balance.class.getName())
                .await();
        assertThat(run.expect(0).out()).isEqualTo("-700\n");
    }

    @ParameterizedTest
    @Execution(CONCURRENT)
    @CsvSource({"try --hadoop, tried-nothing", "hadoop --timeout 4m nothing, nothing"})
    void aJobThatWritesNoPartMayBeTheInputOfAnother(String command, String folder) {
        assertThat(balance(command, folder, "lazy due between").expect(0).out()).isEqualTo("0\n");
    }

    @Test
    @Execution(CONCURRENT)
    void itMayAlsoBecomeADataset() {
        assertThat(balance("hadoop --timeout 4m no-parts", "no-parts", "lazy due quorate:/no-parts")
                        .expect(0)
                        .out())
                .isEqualTo("0\n");
    }

    @Test
    @Execution(CONCURRENT)
    void aMapperFindsItsSplitOfADatasetInSuchAListByEitherName() {
        lab.run("dataset put books %s", lab.write("books", Map.of("owed/a", "600\n")))
                .expect(0);
        Map.of("books-bare", "books/owed/a", "books-whole", "quorate:/books/owed/a")
                .forEach((id, input) -> {
                    Path here = lab.write(id, Map.of("notes", ""));
                    String line = "hadoop --timeout 4m %s %s %s %s";
                    Finished run = lab.startIn(here, line, id, JAR, ListedDebits.class.getName(), input)
                            .await();
                    assertThat(run.expect(0).out()).isEqualTo("-600\n");
                });
    }

    @Test
    @Execution(CONCURRENT)
    void aDriverWhoseSitesCannotBeChosenBindsNothing() {
        balance("hadoop --prefer a,z mistyped", "mistyped", "plain due").expect(2);
        lab.run("dataset show mistyped.input").expect(2);
    }

    @Test
    @Execution(CONCURRENT)
    void aDriverRepeatsThoughAJobReadsARandomlyNamedFolderAndAnother() {
        repeatBalance("random");
    }

    @Test
    @Execution(CONCURRENT)
    void aDriverRepeatsThoughItsJobsComeInAnotherOrder() {
        repeatBalance("raced");
    }

    @Test
    @Execution(CONCURRENT)
    @ExpectedToFail(
            value = "a new job that comes before a bound one looks like another command",
            withExceptions = AssertionError.class)
    void itAlsoDoesIfItsFirstRunWasBrokenOff() {
        repeatBalance("broken-off");
    }

    @Test
    @Execution(CONCURRENT)
    @ExpectedToFail(value = "tasks see the path of a cached file", withExceptions = AssertionError.class)
    void aDriverRepeatsThoughItCachesAFileFromARandomlyNamedFolder() {
        repeatBalance("shipped");
    }

    @Test
    @Execution(CONCURRENT)
    void aDriverRepeatsThoughItSkipsAJobWhoseOutputIsThere() {
        repeatBalance("resumed");
    }

    private static void repeatBalance(String id) {
        for (int time = 0; time < 2; time++) {
            balance("hadoop --timeout 4m " + id, id, id + " due").expect(0);
        }
    }

    private static Finished balance(String command, String folder, String words) {
        Path here = lab.write(folder, Map.of("due/a.csv", "700\n", "owed/a.csv", "600\n"));
        String line = command + " %s %s " + words.replace("@", here.toString());
        return lab.startIn(here, line, JAR, Balance.class.getName()).await();
    }

    @Test
    @Execution(CONCURRENT)
    void everyTaskHasItsOwnStaticFieldsAndDiskAndNoneOfOurLibraries() {
        hadoop("static", "shop", lab.file("static"), "static").expect(0);
        assertThat(Lab.joinParts(lab.file("static/static")).lines())
                .hasSizeGreaterThan(2)
                .containsOnly("key\ttask 1 of job_quorate_0001 sees Guava: false");
    }

    @Test
    @Execution(CONCURRENT)
    void aTaskThatReadsTheSitesDiskFailsTheJobWhateverTheDriverExitsWith() {
        assertThat(hadoop("peek", "shop", lab.file("peek"), "peek").expect(1).err())
                .contains("a task cannot use", "/etc/hostname");
    }

    @Test
    @Execution(CONCURRENT)
    void aTrialFindsEveryFileThatTasksDoNotHaveWhateverTheyCatch() {
        assertUnservedFilesFail("try --hadoop", "tried-files", List.copyOf(SideFiles.UNSERVED.keySet()));
    }

    @Test
    @Execution(CONCURRENT)
    void aTaskThatGoesOnWithoutAFileCommitsNothing() {
        assertUnservedFilesFail(
                "hadoop --timeout 4m unserved",
                "unserved-files",
                List.of("exists", "glob", "sibling", "create", "work-output", "common-pool"));
    }

    @ParameterizedTest
    @Execution(CONCURRENT)
    @CsvSource({
        "Literal, rates-EUR.txt",
        "Joined, rates-EUR.txt",
        "Formatted, rates-EUR.txt",
        "InSetting, rates-EUR.txt",
        "InSettingOfItsClass, rates-EUR.txt",
        "InSearchPath, rates-EUR.txt",
        "InFolder absolute, rates-EUR.txt",
        "InRelativeFolder, tables/EUR.csv",
        "Listing, tables",
        "Reflected, rates-EUR.txt",
        "Included, other.xml",
        "InDocument, rates-EUR.txt",
        "CachedByAbsolutePath absolute, tables/cached"
    })
    void aJobWhoseTasksNameALocalFileThatTheyWillNotHaveIsRefused(String words, String file) {
        assertThat(localNames(words).expect(2).err()).contains(file + ", which is here", "-files");
    }

    @ParameterizedTest
    @Execution(CONCURRENT)
    @CsvSource({"CachedAsTyped, true", "CachedThroughHadoop absolute, true", "NobodyHasIt, false"})
    void filesThatAreShippedOrAbsentOrOnlyTheDriversAreNoObstacle(String words, boolean found) {
        assertThat(localNames(words).expect(0).out()).isEqualTo(found + "\n");
    }

    private static Finished localNames(String words) {
        Path here = lab.write(
                "names-" + words.replace(' ', '-'),
                Map.of(
                        "input/a",
                        "x\n",
                        "rates-EUR.txt",
                        "7",
                        "other.xml",
                        "<a/>",
                        "tables/cached",
                        "7",
                        "tables/EUR.csv",
                        "7"));
        return lab.startIn(here, "try --hadoop %s %s " + words, JAR, LocalNames.class.getName())
                .await();
    }

    @Test
    @Execution(CONCURRENT)
    void aConfigurationMayIncludeAnOptionalFileThatNobodyHas() {
        assertThat(balance("try --hadoop", "optional-include", "ruled due,owed WithOptionalSettings")
                        .expect(0)
                        .out())
                .isEqualTo("100\n");
    }

    private static void assertUnservedFilesFail(String command, String folder, List<String> names) {
        List<String> lines =
                sideFiles(command, folder, names).expect(1).out().lines().toList();
        assertThat(lines).hasSameSizeAs(names);
        assertSoftly(softly -> IntStream.range(0, names.size())
                .forEach(job -> softly.assertThat(lines.get(job))
                        .startsWith(names.get(job) + " failed")
                        .contains(SideFiles.UNSERVED.get(names.get(job)).shown(), "docs/guide/hadoop.md")));
    }

    @Test
    @Execution(CONCURRENT)
    void cachedFilesAndPrivateFilesGiveWhatTheyDoOnHadoop() throws IOException, InterruptedException {
        List<String> names = List.copyOf(SideFiles.SERVED.keySet());
        Path here = lab.write("served-expected", SideFiles.FILES);
        List<String> arguments = new ArrayList<>(List.of(here.toString()));
        arguments.addAll(names);
        String expected = onLocalRunner(SideFiles.class, arguments);
        assertThat(expected).doesNotContain("failed");
        assertThat(sideFiles("hadoop --timeout 4m served", "served", names)
                        .expect(0)
                        .out())
                .isEqualTo(expected);
    }

    private static Finished sideFiles(String command, String folder, List<String> names) {
        Path here = lab.write(folder, SideFiles.FILES);
        return lab.startIn(here, command + " %s %s %s " + String.join(" ", names), JAR, SideFiles.class.getName(), here)
                .await();
    }

    @Test
    @Execution(CONCURRENT)
    void aSettingThatWouldBeIgnoredIsRefusedBeforeAnythingIsBound() {
        Path input = lab.write("ignored", SideFiles.FILES).resolve("input");
        Finished run = lab.run(
                "hadoop --json ignored %s %s refused %s %s",
                JAR, Tuned.class.getName(), input, lab.file("ignored-out"));
        assertThat(jobsOf(run.expect(2))).isEmpty();
        Tuned.REFUSED.keySet().forEach(name -> assertThat(run.err()).containsPattern(name + ": .* is not supported"));
    }

    @Test
    @Execution(CONCURRENT)
    void tuningIsAcceptedAndTheSettingsOfHadoopsReadersAreHonoured() throws IOException, InterruptedException {
        Path input = lab.write(
                "tuned", Map.of("a", "one;two\n;much too long;three", "deep/b", "four", "deep/c.tmp", "five"));
        String expected = onLocalRunner(
                Tuned.class,
                List.of("accepted", input.toString(), lab.file("tuned-expected").toString()));
        Finished run = lab.run(
                "hadoop --timeout 4m tuned %s %s accepted %s %s",
                JAR, Tuned.class.getName(), input, lab.file("tuned-out"));
        assertThat(run.expect(0).out())
                .contains("four")
                .doesNotContain("five", "long")
                .isEqualTo(expected);
    }

    @Test
    @Execution(CONCURRENT)
    void aTrialCatchesAJobThatWritesTheYear() {
        Path input = lab.write("few", Map.of("customers/one", "c1\n"));
        Finished run =
                lab.run("try --hadoop %s %s %s %s none year", JAR, Catalogue.class.getName(), input, lab.file("tried"));
        assertThat(run.expect(1).err()).contains("the clock showed another year");
    }

    private static Finished hadoop(String id, String input, Path output, String jobs) {
        return hadoop(id, "-D reducers=2", input, output.toString(), jobs);
    }

    private static Finished hadoop(String id, String options, String input, String output, String jobs) {
        return lab.run(
                "hadoop --json --prefer a,b --timeout 4m %s %s %s " + options + " -D %s %s %s %s " + jobs,
                id,
                JAR,
                Catalogue.class.getName(),
                SMALL_SPLITS,
                input,
                output,
                stopWords);
    }

    private static List<JsonObject> jobsOf(Finished run) {
        return run.json().getAsJsonArray("jobs").asList().stream()
                .map(job -> job.getAsJsonObject())
                .toList();
    }

    /** Part by part, except where there is a part for each map. */
    private static void assertSameRecords(Path result, String job) throws IOException {
        List<String> expected = parts(lab.file("expected").resolve(job));
        List<String> found = parts(result);
        if (job.equals("filter")) {
            expected = List.of(String.join("", expected));
            found = List.of(String.join("", found));
        }
        assertThat(found).hasSameSizeAs(expected);
        for (int part = 0; part < expected.size(); part++) {
            assertThat(found.get(part).lines().sorted().toList())
                    .as("part %d of %s", part, job)
                    .isNotEmpty()
                    .isEqualTo(expected.get(part).lines().sorted().toList());
            if (ORDERED.contains(job)) {
                assertThat(found.get(part)).isEqualTo(expected.get(part));
            } else {
                assertThat(job.equals("filter") || keys(found.get(part)).equals(keys(expected.get(part))))
                        .as("the keys of %s are in Hadoop's order", job)
                        .isTrue();
            }
        }
    }

    private static List<String> keys(String part) {
        return part.lines().map(line -> line.split("\t", 2)[0]).toList();
    }

    private static List<String> parts(Path folder) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.filter(file -> file.getFileName().toString().startsWith("part-"))
                    .sorted()
                    .map(Lab::read)
                    .toList();
        }
    }
}
