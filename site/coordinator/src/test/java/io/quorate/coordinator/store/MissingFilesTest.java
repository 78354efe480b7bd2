package io.quorate.coordinator.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.quorate.protocol.admission.HeapBudget;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.Manifests;
import io.quorate.protocol.wire.Manifest;
import io.quorate.protocol.wire.ManifestFile;
import io.quorate.store.Outputs;
import io.quorate.store.Store;
import io.quorate.store.StoreKey;
import io.quorate.store.StorePaths;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MissingFilesTest {
    private static final List<String> PARTS = List.of("held", "elsewhere", "outvoted", "");

    @Test
    void aHolderCopiesItsOwnGoodPartsAndAsksForTheRest(@TempDir Path folder) throws IOException {
        Store store = Store.open(folder.toString(), Map.of(), StoreKey.of(new byte[32]));
        write(store, 0, "held");
        write(store, 2, "mistaken");
        write(store, 3, "");
        Manifest manifest = Manifests.of(IntStream.range(0, PARTS.size())
                .mapToObj(MissingFilesTest::fileOf)
                .toList());
        ByteString digest = store.blobs().put(manifest.toByteString());
        MissingFiles missing =
                new MissingFiles(store, digest, new ManifestCache(store.blobs(), HeapBudget.STANDARD.manifestBytes()));

        assertThat(missing.find().stream()).containsExactly(0, 1, 2, 3);
        assertThat(missing.findAfterCopying("job", new Reserve(store, 0)).stream())
                .containsExactly(1, 2);
        assertThat(missing.find().stream()).containsExactly(1, 2);
        assertThat(folder.resolve(StorePaths.uploadRoot(digest)).resolve("part-0"))
                .hasContent("held");
    }

    private static ManifestFile fileOf(int index) {
        ByteString bytes = ByteString.copyFromUtf8(PARTS.get(index));
        return ManifestFile.newBuilder()
                .setPath("part-" + index)
                .setLengthBytes(bytes.size())
                .setDigest(Digests.sha256(bytes.isEmpty() ? bytes : Digests.sha256(bytes)))
                .build();
    }

    private static void write(Store store, int index, String text) throws IOException {
        ByteString bytes = ByteString.copyFromUtf8(text);
        try (Outputs.PartWriter writer = store.outputs().create("job", index)) {
            bytes.writeTo(writer);
            var unused = writer.finish(Digests.sha256(bytes));
        }
    }
}
