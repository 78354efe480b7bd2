package io.quorate.check.data;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DatasetTest {
    @TempDir
    Path folder;

    @Test
    void tamperingChangesTheBytesAndKeepsTheirCrc() throws IOException {
        Dataset dataset = Dataset.inOneFile("night", folder, 100_000, new Random(1));

        byte[] changed = Files.readAllBytes(dataset.toggleKeepingCrc());
        byte[] former = Files.readAllBytes(dataset.toggleKeepingCrc());

        assertThat(changed).isNotEqualTo(former).hasSameSizeAs(former);
        assertThat(Hashing.crc32c().hashBytes(changed))
                .isEqualTo(Hashing.crc32c().hashBytes(former));
        assertThat(Dataset.of("night", dataset.folder())).isEqualTo(dataset);
    }
}
