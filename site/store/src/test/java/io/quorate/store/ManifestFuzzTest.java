package io.quorate.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.protobuf.ByteString;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.Manifests;
import io.quorate.protocol.wire.Manifest;
import io.quorate.protocol.wire.ManifestFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Any bytes that a client calls a manifest are refused in words, or touch nothing but that dataset's own folder. */
public final class ManifestFuzzTest {
    private static final ByteString CONTENT = ByteString.copyFromUtf8("one line\n");
    private static final ManifestFile GENUINE = ManifestFile.newBuilder()
            .setPath("bank/payments")
            .setLengthBytes(CONTENT.size())
            .setDigest(Digests.sha256(Digests.sha256(CONTENT)))
            .build();

    public static void fuzzerTestOneInput(byte[] input) throws IOException {
        Path top = Files.createTempDirectory("manifest");
        try (Store store = Store.open(top.resolve("deep/store").toUri().toString(), Map.of(), Fixtures.KEY)) {
            ByteString bytes = asManifest(ByteString.copyFrom(input));
            ByteString digest = store.blobs().put(bytes);
            try {
                take(store, digest);
            } catch (IOException | IllegalArgumentException refused) {
                assertThat(refused.getMessage()).isNotBlank();
            }
            assertThat(store.blobs().read(digest)).isEqualTo(bytes);
            assertThat(Fixtures.filesUnder(top))
                    .allMatch(path -> path.equals("deep/store/" + StorePaths.blob(digest))
                            || path.startsWith("deep/store/" + StorePaths.uploadRoot(digest) + "/"));
        } finally {
            MoreFiles.deleteRecursively(top, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    /** The inputs that testing/scripts/fuzz has kept, one on each line. */
    @Test
    void survivesItsCorpus() throws Exception {
        assertThat(Files.readAllLines(Path.of("src/test/corpus/manifest.base64")))
                .isNotEmpty()
                .allSatisfy(line -> fuzzerTestOneInput(Base64.getDecoder().decode(line)));
    }

    /** No fuzzer guesses a digest, so inputs of odd length are laid over a genuine file's fields. */
    private static ByteString asManifest(ByteString input) {
        try {
            return input.size() % 2 == 0
                    ? input
                    : Manifest.newBuilder()
                            .addFiles(GENUINE)
                            .addFiles(GENUINE.toBuilder().mergeFrom(input))
                            .build()
                            .toByteString();
        } catch (IOException notFields) {
            return input;
        }
    }

    private static void take(Store store, ByteString digest) throws IOException {
        Manifest manifest = store.blobs().readManifest(digest);
        assertThat(Manifests.countSplits(manifest, 1)).isGreaterThanOrEqualTo(manifest.getFilesCount());
        assertThat(manifest.getFilesList()).extracting(ManifestFile::getPath).doesNotHaveDuplicates();
        for (ManifestFile file : manifest.getFilesList()) {
            store.inputs().open(StorePaths.uploadRoot(digest), file).close();
            try (Upload upload = store.inputs().upload(digest, file)) {
                CONTENT.writeTo(upload);
                upload.finish();
            }
            try (InputFile stored = store.inputs().open(StorePaths.uploadRoot(digest), file)) {
                byte[] read = new byte[CONTENT.size()];
                stored.read(0, read, 0, read.length);
                assertThat(read).isEqualTo(CONTENT.toByteArray());
            }
        }
    }
}
