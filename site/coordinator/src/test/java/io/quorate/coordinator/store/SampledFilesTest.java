package io.quorate.coordinator.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableList;
import io.quorate.protocol.evidence.Limits;
import io.quorate.store.StoredFile;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SampledFilesTest {
    @Test
    void oneBanksManySmallFilesCrowdOutNoOthers() {
        List<StoredFile> large = files("bank-", 40, 100 << 20);
        List<StoredFile> all = ImmutableList.<StoredFile>builder()
                .addAll(files("crumb-", 100_000, 10_000))
                .addAll(files("empty-", 1_000, 0))
                .addAll(large)
                .build();

        assertThat(SampledFiles.among(all)).hasSize(Limits.MAX_SAMPLED_FILES).containsAll(large);
    }

    private static List<StoredFile> files(String prefix, int count, long bytes) {
        return IntStream.range(0, count)
                .mapToObj(number -> new StoredFile(prefix + number, bytes, 0, ""))
                .toList();
    }
}
