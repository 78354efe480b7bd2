package io.quorate.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.reflect.Reflection;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.Manifests;
import io.quorate.protocol.wire.Manifest;
import io.quorate.protocol.wire.ManifestFile;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.nio.ByteBuffer;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HashMemoryTest {
    @TempDir
    Path folder;

    private boolean stampsAreTrusted;
    private Volume volume;
    private Store store;
    private Path file;

    @BeforeEach
    void hashOneFile() throws IOException {
        stampsAreTrusted = Set.of("ext3", "ext4", "xfs")
                .contains(Files.getFileStore(folder).type());
        volume = stampsAreTrusted ? new LocalVolume(folder) : withIdentities(new LocalVolume(folder));
        store = new Store(volume, Fixtures.KEY);
        file = Files.writeString(
                Files.createDirectories(folder.resolve("inbox")).resolve("bank"), "100");
        StoredFile listed = store.inputs().list("inbox").get(0);
        ManifestFile hashed =
                store.inputs().index("bank", 3, List.of(store.inputs().hash("inbox", "bank", 0, 3)));
        store.hashMemory().remember("inbox", Manifests.of(List.of(hashed)), Map.of("bank", listed.stamp()));
        assertThat(recall()).containsExactly(Map.entry("bank", hashed));
    }

    /** So that the memory is tested also where temporary files lie on a file system whose stamps are not trusted. */
    private Volume withIdentities(Volume local) {
        return Reflection.newProxy(Volume.class, (proxy, method, arguments) -> {
            Object result;
            try {
                result = method.invoke(local, arguments);
            } catch (InvocationTargetException e) {
                throw e.getCause();
            }
            if (!method.getName().equals("list")) {
                return result;
            }
            List<StoredFile> files = new ArrayList<>();
            for (Object each : (List<?>) result) {
                StoredFile listed = (StoredFile) each;
                Object inode = Files.getAttribute(folder.resolve(arguments[0] + "/" + listed.path()), "unix:ino");
                files.add(new StoredFile(
                        listed.path(), listed.lengthBytes(), listed.modifiedEpochMillis(), inode + listed.stamp()));
            }
            return files;
        });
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
            assertThat(plain.hashMemory().lastSeen("inbox", listing)).containsOnlyKeys("bank");
        }
    }

    @Test
    void aWriteThroughAMemoryMapIsNoticedOnAFileSystemThatDoesNotStampIt() throws IOException {
        Path inMemory = Files.createTempDirectory(Path.of("/dev/shm"), "store");
        try {
            assertThat(recallAfterWritingThroughAMap(inMemory)).isEmpty();
        } finally {
            MoreFiles.deleteRecursively(inMemory, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    @Test
    void aWriteToAPageThatWasDirtyWhenItsRangeWasHashedIsNoticed() throws IOException {
        assertThat(recallAfterWritingThroughAMap(folder)).isEmpty();
    }

    @Test
    void aFileThatWasWrittenAfterItWasSettledIsSyncedAgain() throws Exception {
        Files.write(Files.createDirectories(folder.resolve("mapped")).resolve("bank"), new byte[1]);
        ManifestFile unhashed = ManifestFile.newBuilder()
                .setPath("bank")
                .setDigest(UnhashedFile.NO_DIGEST)
                .build();
        Store site = Store.open(folder.toString(), Map.of(), Fixtures.KEY);
        site.inputs().settle("mapped", List.of(unhashed)).get();

        assertThat(recallAfterWritingThroughAMap(folder, site)).isEmpty();
    }

    private static Map<String, ManifestFile> recallAfterWritingThroughAMap(Path top) throws IOException {
        return recallAfterWritingThroughAMap(top, Store.open(top.toString(), Map.of(), Fixtures.KEY));
    }

    /** The ranges of a file are hashed in any order. Here the second is first, and the write comes before the other. */
    private static Map<String, ManifestFile> recallAfterWritingThroughAMap(Path top, Store site) throws IOException {
        int chunk = Manifests.CHUNK_BYTES;
        Path mapped = Files.write(Files.createDirectories(top.resolve("mapped")).resolve("bank"), new byte[2 * chunk]);
        try (site;
                FileChannel channel = FileChannel.open(mapped, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            MappedByteBuffer bytes = channel.map(FileChannel.MapMode.READ_WRITE, 0, 2L * chunk);
            bytes.put(chunk, (byte) 1);
            String stamp = site.inputs().list("mapped").get(0).stamp();
            ChunkSums second = site.inputs().hash("mapped", "bank", chunk, chunk);
            bytes.put(chunk, (byte) 9);
            ChunkSums first = site.inputs().hash("mapped", "bank", 0, chunk);
            ManifestFile hashed = site.inputs().index("bank", 2L * chunk, List.of(first, second));
            site.hashMemory().remember("mapped", Manifests.of(List.of(hashed)), Map.of("bank", stamp));
            return site.hashMemory().recall("mapped", site.inputs().list("mapped"));
        }
    }

    @Test
    void aWriteThatHadBegunBeforeTheListingIsWaitedFor() throws Exception {
        int lengthBytes = 128 << 20;
        int lastChunk = lengthBytes - Manifests.CHUNK_BYTES;
        ByteBuffer correction =
                ByteBuffer.allocateDirect(lengthBytes).put(0, (byte) 9).put(lastChunk, (byte) 9);
        try (FileChannel writer = FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            writer.write(ByteBuffer.allocate(1), lengthBytes - 1);
            writer.force(true);
            MappedByteBuffer start = writer.map(FileChannel.MapMode.READ_ONLY, 0, 1);
            FutureTask<Integer> oneWrite = new FutureTask<>(() -> writer.write(correction, 0));
            new Thread(oneWrite).start();
            while (start.get(0) != 9 && !oneWrite.isDone()) {
                Thread.sleep(1);
            }

            byte[] found = new byte[1];
            try (Volume.Source source = new LocalVolume(folder).openToHash("inbox/bank")) {
                source.read(lastChunk, found, 0, 1);
                assertThat(source.stamp().isTrusted()).isEqualTo(stampsAreTrusted);
            }
            assertThat(oneWrite.get()).isEqualTo(lengthBytes);
            if (stampsAreTrusted) {
                assertThat(found).containsExactly(9);
            }
        }
    }

    /** A new thread has no buffers in the JDK's cache yet. Each larger write there frees the one before. */
    @Test
    void aThreadThatHasHashedCanStillWrite() throws Exception {
        FutureTask<Long> work = new FutureTask<>(() -> {
            store.inputs().hash("inbox", "bank", 0, 3);
            try (FileChannel spill = FileChannel.open(file, StandardOpenOption.WRITE)) {
                for (int length = 1 << 18; length <= 1 << 20; length *= 2) {
                    spill.write(ByteBuffer.allocate(length), 0);
                }
                return spill.size();
            }
        });
        new Thread(work).start();
        assertThat(work.get()).isEqualTo(1 << 20);
    }

    @Test
    void onlyTheFileThatWasListedConfirmsItsStamp() throws IOException {
        Stamp listed = Stamp.parse(store.inputs().list("inbox").get(0).stamp());
        Files.move(folder.resolve("inbox"), folder.resolve("original"));
        Files.writeString(Files.createDirectory(folder.resolve("inbox")).resolve("bank"), "900");

        try (Volume.Source correction = new LocalVolume(folder).openToHash("inbox/bank")) {
            Files.move(folder.resolve("inbox"), folder.resolve("withdrawn"));
            Files.move(folder.resolve("original"), folder.resolve("inbox"));
            assertThat(listed.isConfirmedBy(correction.stamp())).isFalse();
        }
        assertThat(listed.isConfirmedBy(store.inputs()
                        .hashWithStamp("inbox", "bank", 0, 3, BulkSha256.NONE)
                        .stamp()))
                .isEqualTo(stampsAreTrusted);
    }

    /** One machine of a site lists a file and another reads it. If their versions differed, no adoption would be signed. */
    @Test
    void aVersionHasOnlyWhatEveryMachineSeesAlike() throws IOException {
        assertThat(new LocalStamps().of(file).version())
                .isEqualTo(Files.getLastModifiedTime(file) + " " + Files.getAttribute(file, "unix:ctime"));
    }

    @Test
    void onlyDisksThatStampEveryWriteAreTrusted() {
        assertThat(LocalStamps.trustedDevicesIn(List.of(
                        "29 1 254:0 / / rw,relatime shared:1 - ext4 /dev/vda rw",
                        "30 29 259:300 / /data rw - xfs /dev/nvme0n1p1 rw",
                        "31 29 0:25 / /dev/shm rw - tmpfs ext4 rw",
                        "32 29 0:51 / /net rw shared:7 - nfs4 server:/ext4 rw",
                        "33 29 0:52 / /bucket rw - fuse.s3fs s3fs rw",
                        "34 29 0:53 / /merged rw - overlay overlay rw")))
                .containsExactlyInAnyOrder(0xfe00L, 0x11032cL);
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

        store.hashMemory()
                .remember(root, Manifests.of(recall().values()), HashMemory.stampsOf(root, listing, justWritten));
        assertThat(store.hashMemory().recall(root, listing)).isEqualTo(recall());
    }

    @Test
    void aFreshDeliveryIsRememberedOnlyUnderATrustedStamp() {
        List<StoredFile> listing = List.of(
                new StoredFile("trusted", 3, 1_000, new Stamp("inode", "now").text()),
                new StoredFile("other", 3, 1_000, new Stamp("", "now").text()));

        assertThat(HashMemory.stampsOf("inbox", listing, 1_000)).containsOnlyKeys("trusted");
    }

    @Test
    void aFreshFileThatIsWrittenAgainAsSoonAsItWasReadIsNotRecalled() throws IOException {
        for (int amount = 100; amount < 130; amount++) {
            Files.writeString(file, Integer.toString(amount));
            List<StoredFile> listing = store.inputs().list("inbox");
            ChunkSums sums = store.inputs().hash("inbox", "bank", 0, 3);
            Files.writeString(file, "900");
            Manifest stale = Manifests.of(List.of(store.inputs().index("bank", 3, List.of(sums))));
            long justWritten = listing.get(0).modifiedEpochMillis();
            store.hashMemory().remember("inbox", stale, HashMemory.stampsOf("inbox", listing, justWritten));

            assertThat(recall()).isEmpty();
        }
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
        try (Store forger = new Store(volume, StoreKey.random())) {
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
