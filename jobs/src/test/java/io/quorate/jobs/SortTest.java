package io.quorate.jobs;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.api.Bytes;
import io.quorate.api.Job;
import io.quorate.api.Parameters;
import io.quorate.api.Plan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class SortTest {
    private static final int PARTITIONS = 16;

    @Property(tries = 100)
    void joinedPartsAreTheLinesInByteOrder(@ForAll long seed) throws Exception {
        Random random = new Random(seed);
        // Without the first, a few such lines could be a text in UTF-16.
        List<String> lines = new ArrayList<>(List.of("\0\0\0\0"));
        for (int left = random.nextInt(3000); left > 0; left--) {
            StringBuilder line = new StringBuilder();
            random.ints(random.nextInt(12), 0, 4).forEach(index -> line.append("\0\ra\u00ff".charAt(index)));
            lines.add(line.toString());
        }
        Job ofBytes = none -> new Sort().plan(new Parameters(Map.of("byte.lines", "true")));
        LocalRun run = new LocalRun(ofBytes, List.of(file(lines)), 1 + random.nextInt(20), 500 + random.nextInt(9000));
        assertThat(run.result()).isEqualTo(file(lines.stream().sorted().toList()));
    }

    @Test
    void sortsAnyLineThatFitsInMemory() throws Exception {
        String line = "b".repeat(Plan.DEFAULT_LONGEST_LINE_BYTES + 1);
        LocalRun run = new LocalRun(new Sort(), List.of(file(List.of("c", line, "a"))), 2, 1 << 23);
        assertThat(Bytes.of(run.result()).compareTo(Bytes.of(file(List.of("a", line, "c")))))
                .isZero();
    }

    @Test
    void balancesEqualFilesThatAreSortedAlready() throws Exception {
        checkBalance(IntStream.range(0, 512)
                .mapToObj(file -> IntStream.range(0, 1000)
                        .mapToObj(line -> (100_000 + line) + " is a line of the file numbered " + (1000 + file))
                        .toList())
                .toList());
    }

    @Test
    void balancesLinesWithALongCommonStartInFilesOfUnequalSize() throws Exception {
        Random random = new Random(1);
        checkBalance(IntStream.of(5, 0, 40_000, 1, 3000)
                .mapToObj(count -> random.doubles(count)
                        .mapToObj(number -> "/common".repeat(50) + count + number * number)
                        .toList())
                .toList());
    }

    @Test
    void theRangesDoNotDependOnTheSplitSize() throws Exception {
        List<byte[]> files = List.of(
                file(new Random(2).longs(400_000).mapToObj(Long::toString).toList()));
        assertThat(sizes(new LocalRun(new Sort(), files, PARTITIONS, 100_000)))
                .isEqualTo(sizes(new LocalRun(new Sort(), files, PARTITIONS, 1 << 30)));
    }

    private static void checkBalance(List<List<String>> files) throws Exception {
        LocalRun run =
                new LocalRun(new Sort(), files.stream().map(SortTest::file).toList(), PARTITIONS, 1 << 20);
        byte[] expected = file(files.stream().flatMap(List::stream).sorted().toList());
        assertThat(Arrays.mismatch(run.result(), expected)).isEqualTo(-1);
        assertThat(sizes(run)).allMatch(size -> size < 1.5 * expected.length / PARTITIONS);
    }

    private static List<Integer> sizes(LocalRun run) {
        return run.parts().stream().map(part -> part.length).toList();
    }

    private static byte[] file(List<String> lines) {
        return lines.stream().map(line -> line + "\n").collect(joining()).getBytes(ISO_8859_1);
    }
}
