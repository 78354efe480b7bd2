package io.quorate.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.quorate.protocol.model.Manifests;
import io.quorate.protocol.wire.ManifestFile;
import io.quorate.protocol.wire.Tidy;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.RawLocalFileSystem;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LeftoversTest {
    private static final int SAMPLE_PATHS = 8;

    /** A store whose clock is a week behind. */
    public static final class LateClock extends RawLocalFileSystem {
        @Override
        public URI getUri() {
            return URI.create("late:///");
        }

        @Override
        public FileStatus getFileStatus(org.apache.hadoop.fs.Path path) throws IOException {
            FileStatus real = super.getFileStatus(path);
            long modified = real.getModificationTime() - Duration.ofDays(7).toMillis();
            return new FileStatus(real.getLen(), real.isDirectory(), 1, 1, modified, real.getPath());
        }
    }

    @TempDir
    Path folder;

    private Volume volume;
    private Leftovers leftovers;

    @BeforeEach
    void open() {
        volume = new LocalVolume(folder);
        leftovers = new Leftovers(volume, Fixtures.KEY, SAMPLE_PATHS);
    }

    @Test
    void eachLookIsBoundedAndTogetherTheyFindAllThatIsUnusedAndNothingElse() throws IOException {
        List<ManifestFile> needed = new ArrayList<>();
        for (int number = 0; number < 60; number++) {
            touch(StorePaths.index(digest(number)));
            if (number % 2 == 0) {
                needed.add(ManifestFile.newBuilder()
                        .setPath("bank-" + number)
                        .setDigest(digest(number))
                        .build());
            }
        }
        Tidy tidy = keeping(needed);

        for (int look = 0; look < 1_000 && volume.namesIn(StorePaths.INDEXES).size() > needed.size(); look++) {
            Set<String> found = leftovers.beyond(tidy);
            assertThat(found).hasSizeLessThanOrEqualTo(SAMPLE_PATHS);
            leftovers.saveAges(Maps.asMap(found, path -> Duration.ZERO));
            assertThat(found).isSubsetOf(leftovers.beyond(tidy));
            for (String path : found) {
                leftovers.delete(path);
            }
        }

        assertThat(volume.namesIn(StorePaths.INDEXES)).hasSameSizeAs(needed);
        assertThat(needed).allMatch(file -> Files.exists(folder.resolve(StorePaths.index(file.getDigest()))));
    }

    @Test
    void sparingCoversMoreThanOneLookWould() throws IOException {
        for (int number = 0; number < 2 * SAMPLE_PATHS; number++) {
            touch(StorePaths.uploadRoot(digest(number)) + "/bank");
        }
        leftovers.spareAllBeyond(Tidy.getDefaultInstance());
        assertThat(leftovers.beyond(Tidy.getDefaultInstance())).isEmpty();
    }

    @Test
    void noIndexIsALeftoverWhileAnyByteOfAManifestIsDamaged() throws IOException {
        touch(StorePaths.index(digest(1)));
        Tidy tidy = keeping(List.of(
                ManifestFile.newBuilder().setPath("bank").setDigest(digest(1)).build()));
        Path manifest = folder.resolve(StorePaths.blob(tidy.getKeptManifests(0)));
        for (long position = 0; position < Files.size(manifest); position++) {
            Fixtures.flipBit(manifest, position);
            assertThat(leftovers.beyond(tidy)).isEmpty();
            Fixtures.flipBit(manifest, position);
        }
    }

    @Test
    void aLiveDraftStaysThoughTheStoresClockIsBehind() throws IOException {
        byte[] bytes = {1};
        try (Store store = Store.open(
                        "late://" + folder, Map.of("fs.late.impl", LateClock.class.getName()), Fixtures.KEY);
                Upload upload = store.blobs().upload(Fixtures.sha256(bytes))) {
            upload.write(bytes, 0, 1);
            store.deleteAbandonedDrafts();
            upload.finish();
            assertThat(store.blobs().isIntact(Fixtures.sha256(bytes))).isTrue();
        }
    }

    private Tidy keeping(List<ManifestFile> files) throws IOException {
        return Tidy.newBuilder()
                .addKeptManifests(new Blobs(volume).put(Manifests.of(files).toByteString()))
                .build();
    }

    private static ByteString digest(int number) {
        return Fixtures.sha256(new byte[] {(byte) number});
    }

    private void touch(String path) throws IOException {
        volume.create(path).close();
    }
}
