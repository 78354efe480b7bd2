package io.quorate.kernel;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.api.Bytes;
import io.quorate.api.Context;
import io.quorate.api.Mapper;
import io.quorate.api.Plan;
import io.quorate.api.SplitMapper;
import io.quorate.api.StripeKey;
import java.io.ByteArrayOutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A user's job has the same parts and counters however many splits a map reads. */
class JoinedSplitsTest {
    private static final int SPLIT_BYTES = 100;

    private record Result(String parts, Map<String, Long> counters) {}

    /** Treats its first line as a header, numbers the others, and has a counter for each. */
    private static final class Remembering implements Mapper {
        private String header;
        private int lines;

        @Override
        public void start(Context context) {
            context.counter("mappers").increment();
        }

        @Override
        public void map(Bytes line, Context context) {
            header = header == null ? line.toString() : header;
            context.emit(line, Bytes.of(header + " " + lines++));
            context.counter(line.toString()).increment();
        }

        @Override
        public void finish(Context context) {
            context.emit(Bytes.of("lines"), Bytes.of("" + lines));
        }
    }

    @ParameterizedTest
    @CsvSource({"2,1", "7,3", "1000,1", "1000,3"})
    void eachSplitHasAMapperOfItsOwnWithItsOwnLimitOnCounters(int splitsPerMap, int stripes) throws Exception {
        Plan plan = Plan.map(Remembering::new).stripedBy(StripeKey.ITSELF).reduce(Tasks.copying());

        assertThat(run(plan, 1_000, splitsPerMap, stripes)).isEqualTo(run(plan, 1_000, 1, stripes));
    }

    @Test
    void aMapWithMoreCountersThanAJobMayHaveFails() {
        Plan plan = Plan.map(Remembering::new).reduce(Tasks.copying());

        assertThatThrownBy(() -> run(plan, 20_000, 10_000, 1))
                .isInstanceOf(JobFailure.class)
                .hasMessageContaining("too many counters");
    }

    @Test
    void eachSplitHasItsOwnNumberAndAFolderThatGoesBeforeTheNextBegins() throws Exception {
        List<Path> folders = new ArrayList<>();
        SplitMapper mapper = (split, context) -> {
            long left = folders.stream().filter(Files::exists).count();
            folders.add(context.folder());
            context.emit(Bytes.of("" + split.offsetBytes()), Bytes.of(context.index() + " " + left));
        };
        Plan plan = Plan.map(() -> mapper).reduce(Tasks.copying());

        assertThat(run(plan, 300, 5, 1)).isEqualTo(run(plan, 300, 1, 1));
    }

    private static Result run(Plan plan, int lines, int splitsPerMap, int stripes) throws Exception {
        String input = IntStream.range(0, lines).mapToObj(line -> line + "\n").collect(joining());
        List<Split> splits = IntStream.iterate(0, offset -> offset < input.length(), offset -> offset + SPLIT_BYTES)
                .mapToObj(offset -> new Split(0, offset, Math.min(SPLIT_BYTES, input.length() - offset)))
                .toList();
        LoadedJob job = new LoadedJob(plan, List.of(2), stripes, Map.of()).withSplitsPerMap(splitsPerMap);
        Resources resources = Tasks.resources(Tasks.ROOMY, false);
        List<Integer> scan = IntStream.range(0, stripes).boxed().toList();
        List<Piece> pieces = new ArrayList<>();
        Map<String, Long> counters = new TreeMap<>();
        for (int first = 0; first < splits.size(); first += splitsPerMap) {
            List<Split> own = splits.subList(first, Math.min(splits.size(), first + splitsPerMap));
            try (TaskOutput output = job.map(first / splitsPerMap, Tasks.dataset(input), own, scan, resources)) {
                for (Piece piece = output.next(); piece != null; piece = output.next()) {
                    pieces.add(Tasks.withBytes(piece, piece.toArray()));
                }
                output.outcomes()
                        .forEach(each -> each.counters().forEach((name, sum) -> counters.merge(name, sum, Long::sum)));
            }
        }
        Map<Integer, List<Piece>> byPartition = pieces.stream().collect(groupingBy(Piece::partition));
        ByteArrayOutputStream parts = new ByteArrayOutputStream();
        for (int partition = 0; partition < 2 * stripes; partition++) {
            job.reduceLast(partition, Tasks.source(byPartition.getOrDefault(partition, List.of())), parts, resources);
        }
        return new Result(parts.toString(ISO_8859_1), counters);
    }
}
