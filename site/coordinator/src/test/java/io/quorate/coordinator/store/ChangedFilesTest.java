package io.quorate.coordinator.store;

import static io.quorate.protocol.model.Manifests.CHUNK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.quorate.protocol.admission.HeapBudget;
import io.quorate.protocol.model.Manifests;
import io.quorate.protocol.wire.CheckInput;
import io.quorate.protocol.wire.Manifest;
import io.quorate.protocol.wire.ManifestFile;
import io.quorate.store.Inputs;
import io.quorate.store.Store;
import io.quorate.store.StoreKey;
import java.io.IOException;
import java.net.URI;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.RawLocalFileSystem;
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

    @Test
    void damageThatAChecksumMetCountsUntilItIsMended() throws IOException {
        ManifestFile bound = store.blobs().readManifest(manifest).getFiles(0);
        deliver("b" + BOUND.substring(1));
        assertThatThrownBy(() -> store.inputs().sha256("night", bound)).hasMessageContaining("was changed");
        assertThat(changedPath()).isEqualTo("file");

        deliver(BOUND);
        assertThat(changedPath()).isEmpty();
    }

    @Test
    void aChecksumThatWasAskedForWithAWrongDigestCostsNoCopy() throws IOException {
        ManifestFile invented = store.blobs().readManifest(manifest).getFiles(0).toBuilder()
                .setDigest(manifest)
                .build();
        assertThatThrownBy(() -> store.inputs().sha256("night", invented)).hasMessageContaining("is damaged");
        assertThat(changedPath()).isEmpty();
    }

    @Test
    void theCheckAtAJobsStartFailsIfTheSiteMayNoLongerReadAFile() throws IOException {
        CheckInput check = CheckInput.newBuilder()
                .setRoot("night")
                .setManifestDigest(manifest)
                .build();
        try (Store closed = Store.open(
                "closed://" + folder,
                Map.of("fs.closed.impl", ClosedFile.class.getName()),
                StoreKey.of(new byte[32]))) {
            InputChecker checker = new InputChecker(closed, new ManifestCache(closed.blobs(), 64L << 20));
            assertThatThrownBy(() -> checker.check(check)).isInstanceOf(AccessDeniedException.class);
        }
    }

    /** Tests may run as root, whom no mode keeps out. */
    public static final class ClosedFile extends RawLocalFileSystem {
        @Override
        public URI getUri() {
            return URI.create("closed:///");
        }

        @Override
        public FSDataInputStream open(org.apache.hadoop.fs.Path path, int bufferBytes) throws IOException {
            if (path.getName().equals("file")) {
                throw new AccessDeniedException(path.toString());
            }
            return super.open(path, bufferBytes);
        }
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
