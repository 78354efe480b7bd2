package io.quorate.hadoop.task;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.api.AdapterContext;
import io.quorate.api.RawSplit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.hadoop.io.BytesWritable;
import org.junit.jupiter.api.Test;

class MapNumbersTest {
    private static final Description.Source FILE = new Description.Source(
            "a", "quorate", new Description.Shown(Description.WORKING_FOLDER, "a"), "format", "mapper", false);

    @Test
    void eachSplitOfAFormatsOwnRunsOnceWhereverItStartsAndHoweverTheKernelCutsTheFile() {
        for (long fileBytes = 0; fileBytes <= 12; fileBytes++) {
            List<Description.OwnSplit> own = LongStream.rangeClosed(-1, fileBytes + 1)
                    .mapToObj(start -> new Description.OwnSplit(List.of(FILE), start, 1, "type", new BytesWritable()))
                    .toList();
            for (long splitBytes = 1; splitBytes <= 13; splitBytes++) {
                MapNumbers numbers = new MapNumbers(
                        new Description(new TreeMap<>(), "quorate", List.of(), own, List.of(), List.of(), List.of()),
                        new Places(Map.of(Description.WORKING_FOLDER, "/")),
                        List.of(new AdapterContext.InputFile("a", fileBytes)),
                        Set.of(),
                        splitBytes);
                List<Integer> run = new ArrayList<>();
                for (long offset = 0; offset == 0 || offset < fileBytes; offset += splitBytes) {
                    numbers.ownMapsIn(new Unread("a", fileBytes, offset, Math.min(splitBytes, fileBytes - offset)))
                            .forEach(map -> run.add(map.number()));
                }
                assertThat(run)
                        .as("%d bytes in splits of %d", fileBytes, splitBytes)
                        .containsExactlyInAnyOrderElementsOf(
                                IntStream.range(0, own.size()).boxed().toList());
            }
        }
    }

    private record Unread(String path, long fileLengthBytes, long offsetBytes, long lengthBytes) implements RawSplit {
        @Override
        public int read(long positionBytes, byte[] target, int offset, int length) {
            return -1;
        }

        @Override
        public Optional<RawSplit> decoded() {
            return Optional.of(this);
        }

        @Override
        public void requireText() {}
    }
}
