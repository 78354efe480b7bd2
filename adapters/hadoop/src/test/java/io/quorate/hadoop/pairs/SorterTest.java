package io.quorate.hadoop.pairs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.api.AdapterContext;
import io.quorate.api.Bytes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SorterTest {
    private static final KeyOrder LONGEST_FIRST =
            (left, leftStart, leftLength, right, rightStart, rightLength) -> rightLength - leftLength;

    @TempDir
    Path folder;

    private record Pair(String key, String value) {}

    @ParameterizedTest
    @CsvSource({
        "0, 1, 100",
        "5000, 20, 1",
        "5000, 20, 3000",
        "300000, 50, 100000000",
        "300000, 1000000, 100000000",
        "300000, 1000000, 400000"
    })
    void theOrderIsTheJobsWithTiesBrokenByBytesWhereverSpillsFall(int count, int range, long batchBytes) {
        Random random = new Random(count + range);
        List<Pair> pairs = IntStream.range(0, count)
                .mapToObj(unused -> new Pair(text(random.nextInt(range)), text(random.nextInt(range))))
                .toList();
        List<Pair> sorted = new ArrayList<>();
        try (Sorter sorter = new Sorter(context(), LONGEST_FIRST, batchBytes)) {
            pairs.forEach(pair -> sorter.add(Bytes.of(pair.key()), Bytes.of(pair.value())));
            for (Pairs next = sorter.sorted(); next.next(); ) {
                sorted.add(new Pair(next.key().toString(), next.value().toString()));
            }
        }
        Comparator<Pair> order = Comparator.<Pair>comparingInt(
                        pair -> -pair.key().length())
                .thenComparing(Pair::key)
                .thenComparing(Pair::value);
        assertThat(sorted).isEqualTo(pairs.stream().sorted(order).toList());
    }

    @Test
    void aDamagedSpillIsTheMachinesTrouble() throws IOException {
        try (Sorter sorter = new Sorter(context(), KeyOrder.BYTES, 1)) {
            sorter.add(Bytes.of("key"), Bytes.of("value"));
            Path spill = folder.toFile().listFiles()[0].toPath();
            byte[] bytes = Files.readAllBytes(spill);
            bytes[bytes.length - 1] ^= 1;
            Files.write(spill, bytes);
            assertThatThrownBy(sorter::sorted)
                    .isInstanceOf(UncheckedIOException.class)
                    .hasMessageContaining("checksum");
        }
    }

    private static String text(int number) {
        return number == 0 ? "" : Integer.toString(number);
    }

    private AdapterContext context() {
        return (AdapterContext) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {AdapterContext.class},
                (proxy, method, arguments) -> switch (method.getName()) {
                    case "spillFolder" -> folder;
                    case "machineTrouble" -> new UncheckedIOException((IOException) arguments[0]);
                    default -> null;
                });
    }
}
