package io.quorate.coordinator.store;

import static io.quorate.protocol.model.Manifests.CHUNK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import io.quorate.protocol.admission.HeapBudget;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.Manifests;
import io.quorate.protocol.wire.CheckInput;
import io.quorate.protocol.wire.DamagedInput;
import io.quorate.protocol.wire.FetchedPiece;
import io.quorate.protocol.wire.InputChecked;
import io.quorate.protocol.wire.InputChunk;
import io.quorate.protocol.wire.ManifestFile;
import io.quorate.protocol.wire.ReadPiece;
import io.quorate.protocol.wire.StoredItem;
import io.quorate.store.Store;
import io.quorate.store.StoreKey;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A peer's request, or a damaged chunk, costs a site little memory, however large the file is. */
class ItemReaderTest {
    @TempDir
    Path folder;

    private Store store;
    private ItemReader reader;

    @BeforeEach
    void open() throws IOException {
        store = Store.open(folder.toString(), Map.of(), StoreKey.of(new byte[32]));
        reader = new ItemReader(
                store, new ManifestCache(store.blobs(), HeapBudget.STANDARD.manifestBytes()), Runnable::run, job -> {});
    }

    @Test
    void aPieceOfTheDigestsOfAHundredGibibytesTakesLittleMemory() throws IOException {
        long fileBytes = 100L << 30;
        byte[] random = new byte[(int) Manifests.countChunks(fileBytes) * Digests.BYTES];
        new Random(1).nextBytes(random);
        ByteString digests = ByteString.copyFrom(random);
        ManifestFile file = fileOf(fileBytes, digests);
        store.inputs().restoreIndex(file, digests);
        StoredItem.Builder item = StoredItem.newBuilder().setChunkDigests(firstChunkOf(file));

        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();
        FetchedPiece piece = read(item, 7 * CHUNK_BYTES).orElseThrow();
        long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - before;

        assertThat(piece.getLengthBytes()).isEqualTo(digests.size());
        assertThat(piece.getData()).isEqualTo(digests.substring(7 * CHUNK_BYTES, 8 * CHUNK_BYTES));
        assertThat(allocatedBytes).isLessThan(digests.size() / 4);
    }

    @Test
    void findingADamagedChunkOfAHundredGibibytesTakesLittleMemory() throws IOException {
        long chunks = Manifests.countChunks(100L << 30);
        ByteString ofZeros = Digests.sha256(ByteString.copyFrom(new byte[CHUNK_BYTES]));
        ByteString digests = ByteString.copyFrom(Collections.nCopies((int) chunks, ofZeros));
        ManifestFile file = fileOf(100L << 30, digests);
        store.inputs().restoreIndex(file, digests);
        try (RandomAccessFile sparse = new RandomAccessFile(
                Files.createDirectory(folder.resolve("night")).resolve("file").toFile(), "rw")) {
            sparse.seek(file.getLengthBytes() - 1);
            sparse.write(1);
        }
        InputChecker checker =
                new InputChecker(store, new ManifestCache(store.blobs(), HeapBudget.STANDARD.manifestBytes()));
        CheckInput check = CheckInput.newBuilder()
                .setRoot("night")
                .setManifestDigest(firstChunkOf(file).getManifestDigest())
                .addSuspects(DamagedInput.newBuilder().setChunk(chunks - 1))
                .build();

        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();
        InputChecked found = checker.check(check);

        assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(digests.size() / 4);
        assertThat(found.getDamaged(0).getChunksList()).containsExactly(chunks - 1);

        Files.delete(folder.resolve("indexes/" + Digests.hex(file.getDigest())));
        assertThatThrownBy(() -> checker.check(check)).hasMessageContaining("too large to be repaired");
    }

    @Test
    void aFileWithoutAnIndexIsNotHashedForAPeer() throws IOException {
        ByteString digest = Digests.sha256(ByteString.copyFrom(new byte[CHUNK_BYTES]));
        Files.write(Files.createDirectory(folder.resolve("night")).resolve("file"), new byte[2 * CHUNK_BYTES]);
        InputChunk chunk = firstChunkOf(fileOf(2 * CHUNK_BYTES, digest.concat(digest)));

        assertThat(read(StoredItem.newBuilder().setChunkDigests(chunk), 0)).isEmpty();
        assertThat(read(StoredItem.newBuilder().setChunk(chunk), 0)).isEmpty();
    }

    private Optional<FetchedPiece> read(StoredItem.Builder item, long offsetBytes) throws IOException {
        return reader.read(
                ReadPiece.newBuilder().setItem(item).setOffsetBytes(offsetBytes).build());
    }

    private static ManifestFile fileOf(long lengthBytes, ByteString chunkDigests) {
        return ManifestFile.newBuilder()
                .setPath("file")
                .setLengthBytes(lengthBytes)
                .setDigest(Digests.sha256(chunkDigests))
                .build();
    }

    private InputChunk firstChunkOf(ManifestFile file) throws IOException {
        ByteString manifest = store.blobs().put(Manifests.of(List.of(file)).toByteString());
        return InputChunk.newBuilder()
                .setRoot("night")
                .setManifestDigest(manifest)
                .build();
    }
}
