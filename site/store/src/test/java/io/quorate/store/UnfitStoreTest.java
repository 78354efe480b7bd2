package io.quorate.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.RawLocalFileSystem;
import org.apache.hadoop.fs.permission.FsPermission;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A file system is judged by what it does, whatever its class and scheme. */
class UnfitStoreTest {
    @TempDir
    java.nio.file.Path folder;

    @BeforeEach
    void deliver() throws IOException {
        Files.writeString(Files.createDirectories(folder.resolve("night")).resolve("bank"), "whole");
    }

    @Test
    void oneThatListsTooFewBytesBindsAndStoresNothing() throws IOException {
        try (Store store = open("other://" + folder, LaggingLengths.class, Map.of())) {
            assertThatIOException()
                    .isThrownBy(() -> store.inputs().listDelivered("night"))
                    .withMessageContaining("lists an open file without its last bytes");
            assertThatIOException().isThrownBy(store::probe).withMessageContaining("cannot be a store");
        }
    }

    @Test
    void oneThatCannotSyncAcknowledgesNothing() throws IOException {
        try (Store store = open("other://" + folder, NoSync.class, Map.of())) {
            assertThatIOException().isThrownBy(store::probe).withMessageContaining("cannot sync a file");
        }
    }

    @Test
    void oneThatShowsAFileOnlyOnceItIsWholeNeedsNoSync() throws IOException {
        try (Store store = open("other://" + folder, WholeObjects.class, Map.of())) {
            store.probe();
            assertThat(store.inputs().listDelivered("night")).hasSize(1);
        }
    }

    @Test
    void aListingOfLengthsRefusesWhatAFullOneDoes() throws IOException {
        try (Store store = open("other://" + folder, WholeObjects.class, Map.of())) {
            assertThat(store.inputs().listLengths("night", Long.MAX_VALUE))
                    .map(file -> file.path() + " " + file.lengthBytes())
                    .containsExactly("bank 5");
            assertThatThrownBy(() -> store.inputs().listLengths("night", 1)).isInstanceOf(TooManyFilesException.class);
        }
        try (Store store = open("other://" + folder, LaggingLengths.class, Map.of())) {
            assertThatIOException().isThrownBy(() -> store.inputs().listLengths("night", Long.MAX_VALUE));
        }
    }

    @Test
    void aViewIsLookedThrough() throws IOException {
        Map<String, String> mounts = Map.of("fs.viewfs.mounttable.default.link./data", "other://" + folder);
        try (HadoopVolume volume = new HadoopVolume(URI.create("viewfs:///data/night"), with(Other.class, mounts))) {
            assertThat(volume.toString()).startsWith("other:").endsWith(folder + "/night");
            assertThat(volume.read("bank", 0, 9).toStringUtf8()).isEqualTo("whole");
        }
    }

    @Test
    void aViewOpensWhileItsHdfsIsAway() throws IOException {
        Map<String, String> mounts = Map.of("fs.viewfs.mounttable.default.link./data", "hdfs://127.0.0.1:1/top");
        try (HadoopVolume volume = new HadoopVolume(URI.create("viewfs:///data/store"), mounts)) {
            assertThat(volume).hasToString("hdfs://127.0.0.1:1/top/store");
        }
    }

    /** The file system beneath would not show that bank's files. */
    @Test
    void aViewWithAnotherMountInsideTheStoreIsRefused() {
        Map<String, String> mounts = Map.of(
                "fs.viewfs.mounttable.default.link./data",
                "other://" + folder,
                "fs.viewfs.mounttable.default.link./data/night/late",
                "other://" + folder.resolve("elsewhere"));
        assertThatIOException()
                .isThrownBy(() -> open("viewfs:///data", Other.class, mounts))
                .withMessageContaining("another is mounted at /data/night/late");
    }

    @Test
    void aRenameThatFailsAfterItTookEffectDeletesNothing() throws IOException {
        try (Volume volume = new HadoopVolume(URI.create("other://" + folder), with(LostAnswer.class, Map.of()))) {
            assertThatIOException().isThrownBy(() -> volume.move("night/bank", "night/named"));
        }
        assertThat(folder.resolve("night/named")).hasContent("whole");
    }

    private static Store open(String uri, Class<?> fileSystem, Map<String, String> more) throws IOException {
        return Store.open(uri, with(fileSystem, more), Fixtures.KEY);
    }

    private static Map<String, String> with(Class<?> fileSystem, Map<String, String> more) {
        Map<String, String> settings = new HashMap<>(more);
        settings.put("fs.other.impl", fileSystem.getName());
        settings.put("fs.other.impl.disable.cache", "true");
        return settings;
    }

    public static class Other extends RawLocalFileSystem {
        @Override
        public URI getUri() {
            return URI.create("other:///");
        }

        @Override
        public void setPermission(Path path, FsPermission permission) {}

        @Override
        public FileStatus[] listStatus(Path path) throws IOException {
            return Stream.of(super.listStatus(path))
                    .map(real -> new FileStatus(listedBytes(real), real.isDirectory(), 1, 1, 0, real.getPath()))
                    .toArray(FileStatus[]::new);
        }

        long listedBytes(FileStatus real) {
            return real.getLen();
        }
    }

    /** As HDFS behind a wrapper that hides which files are open. */
    public static final class LaggingLengths extends Other {
        @Override
        long listedBytes(FileStatus real) {
            return Math.min(1, real.getLen());
        }
    }

    public static final class NoSync extends Other {
        @Override
        public FSDataOutputStream create(Path path, boolean overwrite) throws IOException {
            Files.createDirectories(pathToFile(path).toPath().getParent());
            return new FSDataOutputStream(Files.newOutputStream(pathToFile(path).toPath()), null);
        }
    }

    public static final class WholeObjects extends Other {
        @Override
        public FSDataOutputStream create(Path path, boolean overwrite) {
            return new FSDataOutputStream(
                    new ByteArrayOutputStream() {
                        @Override
                        public void close() throws IOException {
                            Files.createDirectories(pathToFile(path).toPath().getParent());
                            Files.write(pathToFile(path).toPath(), toByteArray());
                        }
                    },
                    null);
        }
    }

    public static final class LostAnswer extends Other {
        @Override
        public boolean rename(Path from, Path to) throws IOException {
            super.rename(from, to);
            throw new IOException("the connection was reset");
        }
    }
}
