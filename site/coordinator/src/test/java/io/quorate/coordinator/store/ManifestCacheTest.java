package io.quorate.coordinator.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.quorate.protocol.admission.HeapBudget;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.wire.Manifest;
import io.quorate.store.Store;
import io.quorate.store.StoreKey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ManifestCacheTest {
    private static final long LARGE_BYTES = 4 << 20;

    @TempDir
    private Path folder;

    private Store store;
    private ManifestCache manifests;

    @BeforeEach
    void openStore() throws IOException {
        store = Store.open(folder.toString(), Map.of(), StoreKey.of(new byte[32]));
        manifests = new ManifestCache(store.blobs(), LARGE_BYTES);
    }

    @Test
    void aManifestThatTheHeapHasNoRoomForIsRefusedWithAdvice() throws IOException {
        assertThat(manifests.file(manifestOf(10_000), 9_999)).isPresent();

        ByteString tooLarge = manifestOf(20_000);
        assertThatThrownBy(() -> manifests.file(tooLarge, 0))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining("larger heap");
    }

    /** Both the room and the files are a hundredth. The serial collector keeps a thirtieth of -Xmx16g back. */
    @Test
    void aHeapOfSixteenGigabytesHasRoomForTheFilesOfTenNights() throws IOException {
        manifests = new ManifestCache(
                store.blobs(), HeapBudget.of((16L << 30) / 30 * 29, 4, 1).manifestBytes() / 100);

        assertThat(manifests.file(manifestOf(9_000), 8_999)).isPresent();
    }

    /** Likewise a hundredth. */
    @Test
    void aHeapOfFourGigabytesHasRoomForTheBoundFilesOfTenNights() throws IOException {
        HeapBudget heap = HeapBudget.of((4L << 30) / 30 * 29, 4, 1);
        manifests = new ManifestCache(store.blobs(), heap.manifestBytes() / 100, heap.boundManifestBytes() / 100);

        assertThat(manifests.file(manifestOf(9_000), 8_999)).isPresent();
        assertThat(HeapBudget.of(1L << 30, 4, 1).boundManifestBytes()).isEqualTo(64 << 20);
    }

    @Test
    void onlyOneCallAtATimeHoldsALongListing() throws Exception {
        Path root = Files.createDirectories(folder.resolve("incoming"));
        for (int file = 0; file < 2_000; file++) {
            Files.createFile(root.resolve("file-" + file));
        }
        AtomicInteger holders = new AtomicInteger();
        Callable<Integer> call = () -> manifests.withRoom(maxBytes -> {
            assertThat(store.inputs().listDelivered("incoming", maxBytes)).hasSize(2_000);
            int together = holders.incrementAndGet();
            assertThat(store.inputs().list("incoming", maxBytes)).hasSize(2_000);
            holders.decrementAndGet();
            return together;
        });

        ExecutorService threads = Executors.newFixedThreadPool(8);
        try {
            for (Future<Integer> together :
                    threads.invokeAll(Stream.generate(() -> call).limit(8).toList())) {
                assertThat(together.get()).isEqualTo(1);
            }
        } finally {
            threads.shutdown();
        }
    }

    private ByteString manifestOf(int files) throws IOException {
        Manifest.Builder manifest = Manifest.newBuilder();
        for (int file = 0; file < files; file++) {
            manifest.addFilesBuilder().setPath("file-" + file).setDigest(Digests.sha256(ByteString.EMPTY));
        }
        return store.blobs().put(manifest.build().toByteString());
    }
}
