package io.quorate.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.quorate.protocol.wire.ManifestFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BoundInputTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void tooManyFilesBesideADatasetHideNoneOfItsOwn(boolean throughHadoop, @TempDir Path folder) throws IOException {
        Path root = Files.createDirectories(folder.resolve("night"));
        Files.writeString(root.resolve("bank"), "paid\n");
        Files.createDirectory(root.resolve("folder"));
        for (int late = 0; late < 100; late++) {
            Files.createFile(root.resolve("late-" + late));
        }
        List<ManifestFile> files = Stream.of("bank", "gone", "folder")
                .map(path -> ManifestFile.newBuilder()
                        .setPath(path)
                        .setLengthBytes(5)
                        .build())
                .toList();
        try (Store store = throughHadoop
                ? NoRenameFileSystem.storeAt(folder)
                : Store.open(folder.toString(), Map.of(), Fixtures.KEY)) {
            assertThatThrownBy(() -> store.inputs().listBound("night", files, 2_000, true))
                    .isInstanceOf(TooManyFilesException.class);
            assertThat(store.inputs().listBound("night", files, 2_000, false))
                    .extracting(StoredFile::path, StoredFile::lengthBytes)
                    .containsExactly(tuple("bank", 5L));
        }
    }
}
