package io.quorate.store;

import static io.quorate.store.Fixtures.filesUnder;
import static io.quorate.store.Fixtures.randomBytes;
import static io.quorate.store.Fixtures.sha256;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.google.protobuf.ByteString;
import io.quorate.protocol.model.Manifests;
import io.quorate.protocol.wire.ManifestFile;
import io.quorate.protocol.wire.Part;
import io.quorate.protocol.wire.Tidy;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.RawLocalFileSystem;
import org.apache.hadoop.ipc.RemoteException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HdfsFoldersTest {
    private static final int MAX_ENTRIES = 12;
    private static final Map<String, String> SETTINGS = Map.of("fs.small.impl", SmallFolders.class.getName());

    /** As in HDFS, a folder takes only so many entries, and a rename replaces nothing. */
    public static final class SmallFolders extends RawLocalFileSystem {
        @Override
        public URI getUri() {
            return URI.create("small:///");
        }

        @Override
        public boolean rename(Path from, Path to) throws IOException {
            requireRoom(pathToFile(to));
            return !exists(to) && super.rename(from, to);
        }

        @Override
        public boolean mkdirs(Path folder) throws IOException {
            requireRoom(pathToFile(folder));
            return super.mkdirs(folder);
        }

        @Override
        public FSDataOutputStream create(Path file, boolean overwrite) throws IOException {
            requireRoom(pathToFile(file));
            return super.create(file, overwrite);
        }

        private static void requireRoom(File entry) throws RemoteException {
            String[] others = entry.getParentFile().list();
            if (!entry.isDirectory() && others != null && others.length >= MAX_ENTRIES) {
                throw new RemoteException(
                        "org.apache.hadoop.hdfs.protocol.FSLimitException$MaxDirectoryItemsExceededException", "full");
            }
        }
    }

    @TempDir
    java.nio.file.Path folder;

    private Store store;

    @BeforeEach
    void open() throws IOException {
        store = Store.open("small://" + folder, SETTINGS, Fixtures.KEY);
    }

    @AfterEach
    void close() throws IOException {
        store.close();
    }

    @Test
    void theRepairsOfOneDatasetAreFoundAmongMoreThanAFolderTakes() throws IOException {
        for (int seed = 0; seed <= MAX_ENTRIES; seed++) {
            ManifestFile file = deliverAndIndex(seed);
            try (Volume volume = new OverflowingVolume(URI.create("small://" + folder), SETTINGS)) {
                Draft.write(volume, StorePaths.repair(file.getDigest(), 0), new byte[5]);
                Draft.write(volume, StorePaths.repair(file.getDigest(), 1), new byte[1]);
            }
            assertThat(store.inputs().repairedFiles(Manifests.of(List.of(file))))
                    .containsExactly(file.getDigest());
            assertThat(store.inputs().repairedBytes(file, 0))
                    .as("the first is cut short")
                    .isEqualTo(1);
        }
    }

    @Test
    void aStoreTakesMoreIndexesChecksumsAndBlobsThanAFolderDoes() throws IOException {
        int count = MAX_ENTRIES + 3;
        for (int seed = 0; seed < count; seed++) {
            ManifestFile file = deliverAndIndex(seed);
            try (InputFile input = store.inputs().open("inbox", file)) {
                assertThat(input.indexedDigests(0, 2)).isPresent();
            }
            ByteString checksum = store.inputs().sha256("inbox", file);
            assertThat(store.inputs().recallSha256(file)).contains(checksum);
            assertThat(store.blobs().read(store.blobs().put(checksum))).isEqualTo(checksum);
        }
        Leftovers leftovers = store.leftovers();
        assertThat(leftovers.beyond(Tidy.getDefaultInstance())).hasSize(3 * count);

        leftovers.spareAllBeyond(Tidy.getDefaultInstance());
        for (String path : leftovers.beyond(Tidy.getDefaultInstance())) {
            leftovers.delete(path);
        }
        assertThat(filesUnder(folder))
                .as("the delivery, the blobs and their marks")
                .hasSize(1 + 2 * count);
    }

    @Test
    void aStoreTakesTheOutputOfMoreJobsThanAFolderDoes() throws IOException {
        for (int job = 0; job < MAX_ENTRIES; job++) {
            var unused = writePart("job-" + job, 0);
        }
        Part first = writePart("late", 0);
        assertThat(store.outputs().jobs()).hasSize(MAX_ENTRIES + 1);
        // This makes room, so the job's parts lie in two places.
        store.outputs().deleteAll("job-0");
        Part second = writePart("late", 1);

        assertThat(store.outputs().jobs()).hasSize(MAX_ENTRIES).containsOnlyOnce("late");
        assertThat(store.outputs().findIntact("late", 0, first)).isPresent();
        assertThat(store.outputs().findIntact("late", 1, second)).isPresent();
        store.outputs().deleteAll("late");
        assertThat(filesUnder(folder)).hasSize(MAX_ENTRIES - 1);
    }

    @Test
    void theTrialFileIsFoundWhenTheOutputsFolderIsFull() throws IOException {
        for (int job = 0; job < MAX_ENTRIES; job++) {
            var unused = writePart("job-" + job, 0);
        }
        assertThatCode(store::someDataNodePages).doesNotThrowAnyException();
    }

    @Test
    void aDamagedFileInAFullFolderIsReplaced() throws IOException {
        for (int seed = 0; seed < MAX_ENTRIES; seed++) {
            store.blobs().put(ByteString.copyFrom(randomBytes(9, seed)));
        }
        Fixtures.flipBit(folder.resolve(StorePaths.blob(sha256(randomBytes(9, 0)))), 0);

        assertThat(store.blobs().isIntact(store.blobs().put(ByteString.copyFrom(randomBytes(9, 0)))))
                .isTrue();
    }

    /** HDFS takes a replaced file from under whoever is reading it. */
    @Test
    void anEqualFileLeavesTheIndexThatIsThereAlone() throws IOException {
        java.nio.file.Path index =
                folder.resolve(StorePaths.index(deliverAndIndex(0).getDigest()));
        java.nio.file.Path original = Files.createLink(folder.resolve("original"), index);

        var unused = deliverAndIndex(0);

        assertThat(Files.isSameFile(index, original)).isTrue();
        assertThat(folder.resolve(StorePaths.DRAFTS)).isEmptyDirectory();
    }

    private ManifestFile deliverAndIndex(int seed) throws IOException {
        byte[] bytes = randomBytes(Manifests.CHUNK_BYTES + 1, seed);
        Files.write(Files.createDirectories(folder.resolve("inbox")).resolve("bank"), bytes);
        return store.inputs()
                .index("bank", bytes.length, List.of(store.inputs().hash("inbox", "bank", 0, bytes.length)));
    }

    private Part writePart(String jobId, int index) throws IOException {
        try (Outputs.PartWriter writer = store.outputs().create(jobId, index)) {
            writer.write(index);
            return writer.finish(sha256(new byte[] {(byte) index}));
        }
    }
}
