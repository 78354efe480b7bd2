package io.quorate.acceptance;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import io.quorate.acceptance.harness.Checkout;
import io.quorate.acceptance.harness.Finished;
import io.quorate.acceptance.harness.Lab;
import io.quorate.acceptance.harness.Tools;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Scripts as jobs, and the guide for a new author. */
@Order(11)
class OwnJobsIT {
    private static final Pattern SHELL_BLOCK = Pattern.compile("(?s)```sh\n(.*?)```");
    private static final Pattern JAVA_BLOCK = Pattern.compile("(?s)```java\n(.*?)```");

    private static Lab lab;

    @BeforeAll
    static void putNumbers() {
        lab = Lab.shared(Labs.EMBEDDED);
        lab.put(
                "own-numbers",
                Map.of(
                        "all",
                        IntStream.range(0, 50_000).mapToObj(n -> n % 997 + "\n").collect(Collectors.joining())));
    }

    @Test
    @Execution(CONCURRENT)
    void theGuideWorksAsItIsWritten() throws IOException, InterruptedException {
        Tools.require("the Python example", "python3");
        Path top = Files.createDirectories(lab.file("guide"));
        Tools.run(new ProcessBuilder("cp", "-r", "docs", "examples", top.toString()).directory(Checkout.ROOT.toFile()));
        for (String name : List.of("quorate", "client")) {
            Files.createSymbolicLink(top.resolve(name), Checkout.ROOT.resolve(name));
        }
        Files.writeString(top.resolve("docs/plain.md"), "a reducer\n");
        Files.writeString(top.resolve("docs/not-utf-8.md"), "café\r\ncafè cafè\n", ISO_8859_1);
        String guide = Files.readString(top.resolve("docs/guide/writing-jobs.md"));
        String commands = SHELL_BLOCK
                .matcher(guide)
                .results()
                .map(block -> block.group(1))
                .collect(Collectors.joining());
        ProcessBuilder shell = new ProcessBuilder("bash", "-ec", commands).directory(top.toFile());
        shell.environment().putAll(Map.of("QUORATE_HOME", lab.home().toString(), "QUORATE_NO_BUILD", "1"));
        assertThat(Tools.run(shell)).contains("gave the same records", "words::lines");

        assertThat(Files.readString(top.resolve("examples/word-count/src/main/java/com/example/CountWords.java")))
                .contains(JAVA_BLOCK
                        .matcher(guide)
                        .results()
                        .findFirst()
                        .orElseThrow()
                        .group(1));
        assertThat(top.resolve("examples/word-count/target/surefire-reports/com.example.CountWordsTest.txt"))
                .content()
                .contains("Tests run: 1, Failures: 0");
        assertThat(Lab.joinParts(top.resolve("words-python")))
                .containsPattern("\nreducer\t\\d+\n")
                .contains("\ncafè\t2\ncafé\t1\n")
                .isEqualTo(Lab.joinParts(top.resolve("words-java")));
        assertThat(Lab.joinParts(top.resolve("euros"))).isEqualTo("GBP\t12.0\nUSD\t135.0\n");
    }

    @Test
    @Execution(CONCURRENT)
    void scriptsThatShuffleTheirOutputCauseNoDisputeAndTheirFilesArePartOfTheJob() throws IOException {
        Path script = lab.write("own-script", Map.of("count", "#!/bin/sh\nuniq -c | shuf\n"))
                .resolve("count");
        String options = "--input own-numbers --mapper shuf --reducer count --file %s --split-size 32K --partitions 3";
        Finished.Status first = lab.commit("own-shuffled", options, script);
        assertThat(first.disputes()).isZero();
        assertThat(lab.result("own-shuffled").lines()).hasSize(997).contains("     51 0\t", "     50 996\t");
        assertThat(lab.commit("own-shuffled", options, script).resultDigest()).isEqualTo(first.resultDigest());

        Files.writeString(script, "#!/bin/sh\nuniq\n");
        assertThat(lab.run("submit own-shuffled " + options, script).expect(3).err())
                .contains("shipped files");
    }

    @ParameterizedTest
    @Execution(CONCURRENT)
    @CsvSource(delimiter = '#', textBlock = """
            1 # cat; exit 3        # exited with an error # last words
            2 # yes flood >&2      # bytes to stderr      # flood
            3 # wait               # hung                 # last words
            4 # cat; kill -KILL $$ # signal 9             # last words
            """)
    void aBadScriptFailsTheJobByVoteAndLeavesNoProcess(int number, String ending, String reason, String stderr) {
        String marker = lab.home() + "/left-behind-" + number;
        String script = "(exec -a " + marker + " sleep 600) & echo last words >&2; " + ending;
        Finished failed = lab.run(
                        "submit own-bad-" + number
                                + " --input own-numbers --reducer cat --timeout 4m --json --mapper %s -D %s",
                        script,
                        "mapreduce.task.timeout=" + (ending.equals("wait") ? 1_000 : 0))
                .expect(1);
        assertThat(failed.status().reason()).contains(reason);
        assertThat(failed.err()).containsPattern("The end of its stderr:(?s).*" + stderr);
        Lab.awaitUntil(
                "the script's processes are gone",
                () -> lab.processes().stream()
                        .noneMatch(process -> Lab.commandLine(process).contains(marker)));
    }

    @Test
    @Execution(CONCURRENT)
    void aScriptCannotDeleteTheOutputOfAnotherJob() throws IOException, InterruptedException {
        Tools.requireSandbox();
        lab.commit("own-victim", "--input own-numbers --mapper cat --reducer %s", "wc -l");
        String parts = "$(find " + lab.home() + " -path '*/outputs/own-victim/*' -type f 2> /dev/null)";
        // Its own view loses the parts, so a later job looks for them.
        String look = "cat > /dev/null; n=$(echo " + parts + "); echo ${n:+kept}";
        String job = "--input own-numbers --mapper %s --reducer uniq -D quorate.allow.unshipped.files=true";

        lab.commit("own-vandal", job, look + "; rm $n 2> /dev/null; true");
        lab.commit("own-witness", job, look);

        assertThat(lab.result("own-witness").strip()).isEqualTo("kept");
        assertThat(lab.result("own-vandal").strip()).isEqualTo("kept");
        assertThat(lab.result("own-victim")).isNotBlank();
    }

    /** The process has lost its parent, so it is no descendant of the task's JVM. */
    @Test
    @Execution(CONCURRENT)
    void cancellingAJobEndsWhatItsScriptPutInTheBackground() {
        String marker = lab.home() + "/orphan";
        String script = "( (exec -a " + marker + " sleep 600) >/dev/null 2>&1 & ); sleep 600";
        BooleanSupplier alive = () -> lab.processes().stream()
                .anyMatch(process -> Lab.commandLine(process).startsWith(marker));
        lab.run("submit own-cancelled --input own-numbers --detach --mapper %s", script)
                .expect(0);
        Lab.awaitUntil("the script has started its process", alive);
        lab.run("cancel own-cancelled").expect(0);
        Lab.awaitUntil("that process is gone", () -> !alive.getAsBoolean());
    }

    @Test
    @Execution(CONCURRENT)
    void aScriptThatNamesAFileWhichIsNotShippedIsRefused() {
        Path here = lab.write("own-unshipped", Map.of("rates", "2", "map.sh", "[ -f rates ] && cat rates\ncat\n"));
        String job = " --mapper map.sh --file map.sh --reducer cat";
        for (String command : List.of("submit own-unshipped --input own-numbers", "try --input ../own-numbers")) {
            assertThat(lab.startIn(here, command + job).await().expect(2).err()).contains("map.sh names rates");
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aScriptThatTakesAFilesNameFromItsInputSeesOnlyWhatIsShipped() throws IOException {
        Path here = lab.write("own-computed", Map.of("euro", "7\n", "input/a", "euro 100\n"));
        lab.run("dataset put own-computed %s", here.resolve("input")).expect(0);
        String mapper = "read -r file amount; rate=1; [ ! -f $file ] || rate=$(cat $file); echo $((amount * rate))";
        // As on a cluster, and in a trial as at a site.
        lab.startIn(here, "submit own-computed --input own-computed --timeout 4m --reducer NONE --mapper %s", mapper)
                .await()
                .expect(0);
        lab.startIn(here, "try --input input --output tried --partitions 1 --reducer NONE --mapper %s", mapper)
                .await()
                .expect(0);
        assertThat(lab.result("own-computed")).isEqualTo("100\n");
        assertThat(here.resolve("tried/part-r-00000")).hasContent("100");

        String shipping = "submit own-shipped --input own-computed --timeout 4m --reducer NONE --file euro --mapper %s";
        lab.startIn(here, shipping, mapper).await().expect(0);
        Files.writeString(here.resolve("last-night.log"), "");
        lab.startIn(here, shipping, mapper).await().expect(0);
        // A new job would be refused for naming this file.
        Files.writeString(here.resolve("rate"), "");
        lab.startIn(here, shipping, mapper).await().expect(0);
        assertThat(lab.result("own-shipped")).isEqualTo("700\n");
    }

    @Test
    @Execution(CONCURRENT)
    void aScriptGetsAFileWholeThatHadoopWouldNotCut() {
        lab.run(
                        "dataset put own-headed %s",
                        lab.write("own-headed", Map.of("a", "header\n" + "1234567\n".repeat(2 << 20))))
                .expect(0);
        lab.commit("own-headed", "--input own-headed --mapper %s --reducer NONE", "sed 1d | wc -l");
        assertThat(lab.result("own-headed")).isEqualTo((2 << 20) + "\n");
    }

    /** A trial would otherwise make two, and a submitted job one for every 8 MiB. */
    @Test
    @Execution(CONCURRENT)
    void aScriptJobHasOneReducerUnlessItAsksForMore() {
        Path output = lab.file("own-total");
        lab.run("try --input %s --mapper cat --reducer %s --output %s", lab.file("own-numbers"), "wc -l", output)
                .expect(0);
        assertThat(Lab.joinParts(output).lines()).hasSize(1);
    }

    @Test
    @Execution(CONCURRENT)
    void aTrialShowsAScriptsFirstRecordThatDiffers() {
        Finished tried = lab.run(
                        "try --input %s --json --mapper %s", lab.file("own-numbers"), "sed s/^/$RANDOM$RANDOM-/")
                .expect(1);
        assertThat(tried.json().get("first").getAsString()).containsPattern("key \"\\d+-\\d+\"");
        assertThat(tried.json().get("first")).isNotEqualTo(tried.json().get("second"));
    }
}
