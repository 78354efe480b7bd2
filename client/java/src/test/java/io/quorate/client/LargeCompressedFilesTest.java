package io.quorate.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.transport.wire.FileSample;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LargeCompressedFilesTest {
    private static final long GB = 1_000_000_000;

    @Test
    void theLargestIsNamedWithItsTime() {
        FileSample night = sample(Map.of("a.csv", 900 * GB, "b.csv.gz", 72 * GB, "c.zst", 9 * GB));

        assertThat(LargeCompressedFiles.warningAbout(List.of(night, night), 2))
                .hasValueSatisfying(text ->
                        assertThat(text).startsWith("b.csv.gz has 72 GB").contains("about 20 min"));
    }

    @Test
    void aQuickOneIsNotAndNeitherIsOneThatOnlyALiarHas() {
        FileSample night = sample(Map.of("a.csv", 900 * GB, "b.csv.gz", GB));
        FileSample lie = sample(Map.of("a.csv", 900 * GB, "b.csv.gz", 72 * GB));

        assertThat(LargeCompressedFiles.warningAbout(List.of(lie, night), 2)).isEmpty();
    }

    private static FileSample sample(Map<String, Long> lengths) {
        FileSample.Builder sample = FileSample.newBuilder();
        lengths.forEach((path, bytes) -> sample.addFilesBuilder().setPath(path).setLengthBytes(bytes));
        return sample.build();
    }
}
