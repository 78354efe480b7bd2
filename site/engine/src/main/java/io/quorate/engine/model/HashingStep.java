package io.quorate.engine.model;

import com.google.protobuf.ByteString;
import io.quorate.protocol.wire.Manifest;
import io.quorate.protocol.wire.ManifestFile;
import io.quorate.store.ChunkSums;
import java.io.Serializable;
import java.util.List;
import java.util.Map;

/** The steps from a folder of the store to its stored manifest. Each may be run twice without harm. */
public sealed interface HashingStep extends Serializable {
    record ListFiles(String root, boolean onlyNewFiles, ByteString derivedManifest) implements HashingStep {}

    /** A range that is a whole file is indexed at once. */
    record Hash(String root, List<Range> ranges) implements HashingStep {}

    record Index(String path, long lengthBytes, List<ChunkSums> ranges) implements HashingStep {}

    /** The stamps are by path, of the files whose digests may be remembered. */
    record StoreManifest(String root, Manifest manifest, Map<String, String> stamps) implements HashingStep {}

    /** Needs no other step. Its result is remembered. */
    record Checksum(String root, ManifestFile file) implements HashingStep {
        /** A file that itself names the root stands for this very copy, which must be read. */
        public boolean mayBeRecalled() {
            return !file.getRoot().equals(root);
        }
    }

    record RecallChecksums(List<ManifestFile> files) implements HashingStep {}

    record Range(String path, long fileBytes, long offsetBytes, long lengthBytes) implements Serializable {
        public boolean isWholeFile() {
            return lengthBytes == fileBytes;
        }
    }
}
