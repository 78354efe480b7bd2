package io.quorate.coordinator.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.grpc.stub.StreamObserver;
import io.quorate.powercut.PowerCuts;
import io.quorate.protocol.admission.HeapBudget;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.Manifests;
import io.quorate.protocol.wire.ManifestFile;
import io.quorate.store.Store;
import io.quorate.store.StoreKey;
import io.quorate.store.StorePaths;
import io.quorate.transport.wire.DatasetFile;
import io.quorate.transport.wire.Nothing;
import io.quorate.transport.wire.UploadPiece;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UploadPowerCutTest {
    private static final ByteString BYTES = ByteString.copyFromUtf8("payments\n");
    private static final ByteString MANIFEST = Manifests.of(List.of(ManifestFile.newBuilder()
                    .setPath("bank")
                    .setLengthBytes(BYTES.size())
                    .setDigest(Digests.sha256(Digests.sha256(BYTES)))
                    .build()))
            .toByteString();

    @Test
    void anUploadIsAnsweredOnlyOnceItWouldSurviveAPowerCut(@TempDir Path scratch) throws Exception {
        PowerCuts.check(scratch, PowerCuts.Names.WHEN_THEIR_FOLDER_IS_SYNCED, this::examine, Uploader.class);
    }

    private void examine(Path disk, List<String> acknowledged) {
        if (!acknowledged.isEmpty()) {
            assertThat(disk.resolve(StorePaths.uploadRoot(Digests.sha256(MANIFEST)) + "/bank"))
                    .hasBinaryContent(BYTES.toByteArray());
        }
    }

    /** Uploads one file to a site whose syncs start late, and acknowledges the site's answer. */
    static final class Uploader implements StreamObserver<Nothing> {
        public static void main(String[] arguments) throws IOException {
            Store store = Store.open(arguments[0], Map.of(), StoreKey.random());
            ByteString manifestDigest = store.blobs().put(MANIFEST);
            Executor late = work -> new Thread(() -> {
                        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(300));
                        work.run();
                    })
                    .start();
            UploadCall call = new UploadCall(
                    new StoreWorker(store, HeapBudget.STANDARD, event -> {}),
                    null,
                    new Reserve(store, 0),
                    late,
                    new Uploader());
            call.onNext(UploadPiece.newBuilder()
                    .setDatasetFile(DatasetFile.newBuilder().setManifestDigest(manifestDigest))
                    .setData(BYTES)
                    .build());
            call.onCompleted();
        }

        @Override
        public void onNext(Nothing answer) {
            PowerCuts.acknowledge("upload");
        }

        @Override
        public void onError(Throwable failure) {
            throw new AssertionError(failure);
        }

        @Override
        public void onCompleted() {}
    }
}
