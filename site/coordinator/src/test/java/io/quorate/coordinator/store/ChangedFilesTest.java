package io.quorate.coordinator.store;

import static io.quorate.protocol.model.Manifests.CHUNK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.quorate.protocol.admission.HeapBudget;
import io.quorate.protocol.model.Manifests;
import io.quorate.protocol.wire.CheckInput;
import io.quorate.protocol.wire.Manifest;
import io.quorate.store.Inputs;
import io.quorate.store.Store;
import io.quorate.store.StoreKey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChangedFilesTest {
    private static final String BOUND = "a".repeat(3 * CHUNK_BYTES + 7);

    @TempDir
    Path folder;

    private Store store;
    private ByteString manifest;
    private long deliveries;

    @BeforeEach
    void bind() throws IOException {
        store = Store.open(folder.toString(), Map.of(), StoreKey.of(new byte[32]));
        Files.createDirectory(folder.resolve("night"));
        deliver(BOUND);
        manifest = store.blobs().put(hash().toByteString());
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "a late line"})
    void aFileThatWasHashedWithOtherBytesCountsAsChangedUntilItIsRight(String appended) throws IOException {
        String wrong = "b" + BOUND.substring(1) + appended;
        deliver(wrong);
        hash();
        assertThat(changedPath()).isEqualTo("file");

        deliver(wrong);
        assertThat(changedPath()).isEqualTo("file");

        deliver(BOUND + appended);
        assertThat(changedPath()).isEmpty();
    }

    @Test
    void aFileThatHasOnlyGrownDoesNot() throws IOException {
        deliver(BOUND + BOUND);
        hash();

        assertThat(changedPath()).isEmpty();
    }

    private void deliver(String text) throws IOException {
        Files.setLastModifiedTime(
                Files.writeString(folder.resolve("night/file"), text), FileTime.fromMillis(10_000 * ++deliveries));
    }

    private Manifest hash() throws IOException {
        Inputs inputs = store.inputs();
        long length = Files.size(folder.resolve("night/file"));
        Manifest found =
                Manifests.of(List.of(inputs.index("file", length, List.of(inputs.hash("night", "file", 0, length)))));
        store.hashMemory()
                .remember(
                        "night",
                        found,
                        Map.of("file", inputs.list("night").get(0).stamp()));
        return found;
    }

    private String changedPath() throws IOException {
        return new InputChecker(store, new ManifestCache(store.blobs(), HeapBudget.STANDARD.manifestBytes()))
                .check(CheckInput.newBuilder()
                        .setRoot("night")
                        .setManifestDigest(manifest)
                        .setProve(true)
                        .build())
                .getChangedPath();
    }
}
