package io.quorate.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.protobuf.ByteString;
import io.quorate.protocol.model.Digests;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OwnedVolumeTest {
    private static final ByteString FEDERATION = Digests.sha256(ByteString.EMPTY);
    private static final ByteString BYTES = ByteString.copyFromUtf8("bytes");

    @TempDir
    Path folder;

    private Store store;

    @BeforeEach
    void open() throws IOException {
        store = Store.open(folder.toString(), Map.of(), StoreKey.random()).writtenOnlyIfOwnedBy(FEDERATION, "a");
    }

    @AfterEach
    void close() throws IOException {
        store.close();
    }

    @Test
    void aStoreThatIsNobodysOrTheSitesOwnIsWritten() throws IOException {
        store.probe();
        store.owner().mark(FEDERATION, "a");

        assertThat(store.blobs().open(store.blobs().put(BYTES))).hasContent("bytes");
    }

    @Test
    void anotherSitesGetsNoFileNotEvenOneThatWasBegunEarlier() throws IOException {
        try (Outputs.PartWriter begun = store.outputs().createForTask("job", 0)) {
            BYTES.writeTo(begun);
            Store.open(folder.toString(), Map.of(), StoreKey.random()).owner().mark(FEDERATION, "b");

            assertThatIOException()
                    .isThrownBy(() -> begun.finish(Digests.sha256(BYTES)))
                    .withMessageContaining("belongs to site b");
        }
        assertThatIOException().isThrownBy(() -> store.blobs().put(BYTES)).withMessageContaining("belongs to site b");
        assertThatIOException().isThrownBy(store::probe).withMessageContaining("belongs to site b");
        assertThat(store.outputs().jobs()).isEmpty();
    }
}
