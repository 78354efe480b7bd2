package io.quorate.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.quorate.protocol.wire.Specification;
import io.quorate.store.Store;
import io.quorate.store.StoreKey;
import io.quorate.store.StorePaths;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SmallBlobsTest {
    private static final ByteString JAR = ByteString.copyFromUtf8("a jar");

    @Test
    void itHoldsOnlyWhatIsSmallAndWasInTheStoreWhenItsJobBegan(@TempDir Path folder) throws IOException {
        Store store = Store.open(folder.toString(), Map.of(), StoreKey.random());
        Specification job = Specification.newBuilder()
                .setCodeDigest(store.blobs().put(JAR))
                .setManifestDigest(store.blobs().put(ByteString.copyFrom(new byte[SmallBlobs.MOST_BYTES + 1])))
                .build();
        SmallBlobs blobs = new SmallBlobs(store::blobs);
        assertThat(blobs.find(job.getCodeDigest()).join()).isEmpty();

        blobs.fetch(job);
        assertThat(blobs.find(job.getCodeDigest()).join()).contains(JAR);
        assertThat(blobs.find(job.getManifestDigest()).join()).isEmpty();

        Files.writeString(folder.resolve(StorePaths.blob(job.getCodeDigest())), "damaged");
        blobs.fetch(job);
        assertThat(blobs.find(job.getCodeDigest()).join()).isEmpty();
    }
}
