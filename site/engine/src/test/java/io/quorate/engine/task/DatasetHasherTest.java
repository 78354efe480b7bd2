package io.quorate.engine.task;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.engine.model.HashingResult;
import io.quorate.engine.model.HashingStep;
import io.quorate.protocol.wire.ManifestFile;
import io.quorate.store.Inputs;
import io.quorate.store.Store;
import io.quorate.store.StoreKey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DatasetHasherTest {
    @Test
    void aRememberedChecksumDoesNotVouchForAFileThatNamesItsRoot(@TempDir Path folder) throws IOException {
        Store store = Store.open(folder.toString(), Map.of(), StoreKey.of(new byte[32]));
        Path day = Files.createDirectory(folder.resolve("night")).resolve("day");
        Files.writeString(day, "paid");
        Inputs inputs = store.inputs();
        ManifestFile file = inputs.index("day", 4, List.of(inputs.hash("night", "day", 0, 4)));
        ManifestFile copy = file.toBuilder().setRoot("night").build();
        HashingStep step = new HashingStep.Checksum("night", copy);
        DatasetHasher hasher = new DatasetHasher(store);
        assertThat(hasher.perform(step)).isInstanceOf(HashingResult.Checksums.class);

        Files.writeString(day, "owed");

        assertThat(hasher.perform(step)).isInstanceOf(HashingResult.Failed.class);
    }
}
