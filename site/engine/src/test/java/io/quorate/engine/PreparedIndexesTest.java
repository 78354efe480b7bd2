package io.quorate.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.engine.plan.PreparationJob;
import io.quorate.protocol.model.Manifests;
import io.quorate.protocol.wire.ManifestFile;
import io.quorate.store.ChunksRead;
import io.quorate.store.Store;
import io.quorate.store.StoreKey;
import io.quorate.store.UnhashedFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PreparedIndexesTest {
    @Test
    void aSlowWriteHoldsUpOnlyItsOwnFile(@TempDir Path folder) throws IOException {
        List<Runnable> writes = new ArrayList<>();
        List<String> indexed = new ArrayList<>();
        PreparedIndexes indexes = new PreparedIndexes(
                Store.open(folder.toString(), Map.of(), StoreKey.random()).inputs(),
                writes::add,
                steps -> List.of(),
                (read, file) -> indexed.add(file.orElseThrow().getPath()));

        indexes.add(List.of(empty("slow"), empty("quick")));
        writes.get(1).run();
        indexes.add(List.of());
        assertThat(indexed).containsExactly("quick");

        writes.get(0).run();
        indexes.finish();
        assertThat(indexed).containsExactly("quick", "slow");
    }

    @Test
    @ExpectedToFail(value = "the preparation ends, and drops its maps", withExceptions = IOException.class)
    void aFailedWriteCostsOnlyItsOwnFile(@TempDir Path folder) throws IOException {
        Store store = Store.open(folder.toString(), Map.of(), StoreKey.random());
        byte[] bytes = new byte[2 * Manifests.CHUNK_BYTES];
        Files.write(Files.createDirectories(folder.resolve("in")).resolve("large"), bytes);
        ManifestFile large = ManifestFile.newBuilder()
                .setPath("large")
                .setLengthBytes(bytes.length)
                .build();
        ChunksRead read = new ChunksRead();
        try (UnhashedFile file = store.inputs().openUnhashed("in", large, store.readAheads(), Optional.empty())) {
            file.read(0, bytes, 0, bytes.length, Optional.of(read));
        }
        read.finish();
        // No index can be written now. An empty file needs none.
        Files.createFile(folder.resolve("indexes"));
        List<String> indexed = new ArrayList<>();
        PreparedIndexes indexes = new PreparedIndexes(
                store.inputs(),
                Runnable::run,
                steps -> List.of(),
                (hashed, file) -> file.ifPresent(whole -> indexed.add(whole.getPath())));

        indexes.add(List.of(new PreparationJob.Hashed(1, "large", bytes.length, List.of(read)), empty("quick")));
        indexes.finish();

        assertThat(indexed).containsExactly("quick");
    }

    private static PreparationJob.Hashed empty(String path) {
        return new PreparationJob.Hashed(0, path, 0, List.of());
    }
}
