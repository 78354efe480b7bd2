package io.quorate.protocol.simulation;

import com.google.protobuf.ByteString;
import io.quorate.protocol.model.Hasher;
import io.quorate.protocol.model.Manifests;
import io.quorate.protocol.wire.BindDataset;

/** A dataset of equal files, each of them one split. */
record FakeDataset(String name, int files, ByteString manifestDigest, int sizeFactor) {
    static final int CHUNKS_PER_FILE = 64;

    /** Datasets with one name and different {@code content} race for the name. */
    static FakeDataset of(String name, String content, int files) {
        return new FakeDataset(
                name, files, new Hasher("manifest").add(content).add(files).finish(), 1);
    }

    FakeDataset enlarged(int factor) {
        return new FakeDataset(name, files, manifestDigest, factor);
    }

    long splitBytes() {
        return fileBytes() * sizeFactor;
    }

    long fileBytes() {
        return (long) CHUNKS_PER_FILE * Manifests.CHUNK_BYTES;
    }

    String root() {
        return "delivered/" + name;
    }

    BindDataset request() {
        return BindDataset.newBuilder()
                .setName(name)
                .setRoot(root())
                .setManifestDigest(manifestDigest)
                .setFiles(files)
                .setTotalBytes(files * splitBytes())
                .build();
    }
}
