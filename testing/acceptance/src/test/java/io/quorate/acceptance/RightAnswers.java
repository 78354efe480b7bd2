package io.quorate.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import com.google.common.base.Splitter;
import io.quorate.acceptance.harness.Checkout;
import io.quorate.acceptance.harness.Finished;
import io.quorate.acceptance.harness.Lab;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The settlement job's answer is right, and every site computes it alike, on whichever lab a subclass names. */
abstract class RightAnswers {
    /** For files that would otherwise stop the night. */
    static final String ANY_FILE = " -D max.rejected=100%";

    private static final Path EXAMPLE =
            Checkout.ROOT.resolve("testing/generator/src/test/resources/settlement-example");

    abstract Lab lab();

    @Test
    @Execution(CONCURRENT)
    void onTheWorkedExample() {
        lab().put("example", Map.of("input.csv", Lab.read(EXAMPLE.resolve("input.csv"))));
        assertSettles("example", "", Lab.read(EXAMPLE.resolve("expected.csv")));
    }

    @ParameterizedTest
    @ValueSource(strings = {"ordinary", "quarter-end", "storm", "dirty"})
    @Execution(CONCURRENT)
    void onEveryKindOfNight(String night) {
        assertSettles(night, "--partitions 5", lab().generate(night, "--size 16M --night " + night));
    }

    /** The example's lines, spread so that each way of cutting files into splits and lines is met. */
    @Test
    @Execution(CONCURRENT)
    void onAwkwardFiles() {
        List<String> lines = Splitter.on('\n')
                .splitToList(Lab.read(EXAMPLE.resolve("input.csv")).replaceFirst("\n\\z", ""));
        Map<String, String> files = new TreeMap<>();
        for (int index = 0; index < lines.size(); index++) {
            String line = lines.get(index);
            files.put("deep/er/bank " + index, index % 2 == 0 || line.isEmpty() ? line + "\n" : line);
        }
        files.put("empty", "");
        files.put("late at 01:00", "rejected");
        files.put(".hidden.tmp", "not read");
        files.put(".drafts/bank", "not read");
        files.put("longer than a split", "x".repeat(300_000) + "\n");
        files.put("huge", "rejected\n".repeat(100_000));
        lab().put("awkward", files);

        String expected = Pattern.compile("REJECTED,([0-9]+)")
                .matcher(Lab.read(EXAMPLE.resolve("expected.csv")))
                .replaceFirst(found -> "REJECTED," + (Long.parseLong(found.group(1)) + 100_002));
        assertSettles("awkward", "--split-size 100K" + ANY_FILE, expected);
    }

    @Test
    @Execution(CONCURRENT)
    void onOneEmptyFile() {
        lab().put("nothing", Map.of("empty", ""));
        assertSettles("nothing", "", "");
    }

    /** Not run on HDFS, where creating 2,000 files at four sites takes minutes of a machine with two cores. */
    final void assertSettlesThousandsOfTinyFiles() {
        lab().put(
                        "tiny",
                        IntStream.range(0, 2_000)
                                .boxed()
                                .collect(Collectors.toMap(index -> "f" + index, index -> index + "\n")));
        assertSettles("tiny", ANY_FILE, "REJECTED,2000\n");
    }

    final void assertSettles(String dataset, String options, String expected) {
        Finished.Status status = lab().commit(dataset, "--job settlement --input " + dataset + " " + options);
        assertThat(status.disputes()).isZero();
        assertThat(lab().result(dataset)).isEqualTo(expected);
    }
}
