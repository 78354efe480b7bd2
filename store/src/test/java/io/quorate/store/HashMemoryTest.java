package io.quorate.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.Manifests;
import io.quorate.protocol.wire.Manifest;
import io.quorate.protocol.wire.ManifestFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HashMemoryTest {
    @TempDir
    Path folder;

    private Store store;
    private Path file;

    @BeforeEach
    void hashOneFile() throws IOException {
        store = Store.open(folder.toString(), Map.of(), Fixtures.KEY);
        file = Files.writeString(
                Files.createDirectories(folder.resolve("inbox")).resolve("bank"), "100");
        StoredFile listed = store.inputs().list("inbox").get(0);
        ManifestFile hashed =
                store.inputs().index("bank", 3, List.of(store.inputs().hash("inbox", "bank", 0, 3)));
        store.hashMemory().remember("inbox", Manifests.of(List.of(hashed)), Map.of("bank", listed.stamp()));
        assertThat(recall()).containsExactly(Map.entry("bank", hashed));
    }

    @Test
    void aFileThatIsReplacedWithItsLengthAndTimeKeptIsHashedAgain() throws IOException {
        Path corrected = Files.writeString(folder.resolve("corrected"), "900");
        Files.setLastModifiedTime(corrected, Files.getLastModifiedTime(file));
        Files.move(corrected, file, StandardCopyOption.REPLACE_EXISTING);
        assertThat(recall()).isEmpty();
    }

    @Test
    void nothingIsTakenForUnchangedOnAFileSystemThatShowsOnlyLengthAndTime() throws IOException {
        Manifest hashed = Manifests.of(List.copyOf(recall().values()));
        try (Store plain = NoRenameFileSystem.storeAt(folder)) {
            List<StoredFile> listing = plain.inputs().list("inbox");
            plain.hashMemory()
                    .remember("inbox", hashed, Map.of("bank", listing.get(0).stamp()));
            assertThat(plain.hashMemory().recall("inbox", listing)).isEmpty();
        }
    }

    @Test
    void aChangeThatTheMemoryMissesIsFoundWhenTheFileIsRead() throws IOException {
        ManifestFile stale = recall().get("bank");
        Files.writeString(file, "900");
        try (InputFile input = store.inputs().open("inbox", stale)) {
            assertThat(input.isIntact(0)).isFalse();
        }
    }

    @Test
    void anUploadIsRememberedAtOnceSoThatACorrectionDoesNotReadItAgain() throws IOException {
        String root = StorePaths.uploadRoot(recall().get("bank").getDigest());
        Files.copy(file, Files.createDirectories(folder.resolve(root)).resolve("bank"));
        List<StoredFile> listing = store.inputs().list(root);
        long justWritten = listing.get(0).modifiedEpochMillis();
        assertThat(HashMemory.stampsOf("inbox", listing, justWritten)).isEmpty();

        store.hashMemory()
                .remember(root, Manifests.of(recall().values()), HashMemory.stampsOf(root, listing, justWritten));
        assertThat(store.hashMemory().recall(root, listing)).isEqualTo(recall());
    }

    @Test
    void aDamagedMemoryIsNone() throws IOException {
        Path memory = folder.resolve(StorePaths.hashed("inbox"));
        byte[] bytes = Files.readAllBytes(memory);
        bytes[Digests.BYTES + 20] ^= 1;
        Files.write(memory, bytes);
        assertThat(recall()).isEmpty();
    }

    @Test
    void aMemoryThatAnyoneButTheSiteWroteCannotPassACorrectedFileOffAsTheOldOne() throws IOException {
        Manifest old = Manifests.of(List.copyOf(recall().values()));
        Files.writeString(file, "900");
        try (Store forger = Store.open(folder.toString(), Map.of(), StoreKey.random())) {
            String stamp = forger.inputs().list("inbox").get(0).stamp();
            forger.hashMemory().remember("inbox", old, Map.of("bank", stamp));
        }
        assertThat(recall()).isEmpty();
    }

    @Test
    void aFileThatWasWrittenAMomentAgoMayYetChangeUnseen() throws IOException {
        StoredFile listed = store.inputs().list("inbox").get(0);
        assertThat(HashMemory.isSettled(listed, listed.modifiedEpochMillis() + 1_000))
                .isFalse();
        assertThat(HashMemory.isSettled(listed, listed.modifiedEpochMillis() + 60_000))
                .isTrue();
    }

    private Map<String, ManifestFile> recall() throws IOException {
        return store.hashMemory().recall("inbox", store.inputs().list("inbox"));
    }

    @Test
    void aTimeOfChangeInWholeSecondsIsNoStampUntilThatSecondIsOver() {
        Instant changed = Instant.ofEpochSecond(1_000);

        assertThat(HashMemory.mayRepeat(changed, changed.plusMillis(900))).isTrue();
        assertThat(HashMemory.mayRepeat(changed, changed.plusSeconds(3))).isFalse();
    }
}
