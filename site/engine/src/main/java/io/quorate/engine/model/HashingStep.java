package io.quorate.engine.model;

import com.google.protobuf.ByteString;
import io.quorate.protocol.wire.Manifest;
import io.quorate.protocol.wire.ManifestFile;
import io.quorate.store.ChunksRead;
import java.io.Serializable;
import java.util.List;
import java.util.Map;

/** The steps from a folder of the store to its stored manifest. Each may be run twice without harm. */
public sealed interface HashingStep extends Serializable {
    /** It reads no input, so the driver performs it. A Spark job would take longer than the step, and find its machine cold. */
    sealed interface Bookkeeping extends HashingStep {}

    record ListFiles(String root, boolean onlyNewFiles, ByteString derivedManifest) implements Bookkeeping {}

    /** A range that is a whole file is indexed at once. The sums of the others go to the spool with this name. */
    record Hash(String root, List<Range> ranges, String spool) implements HashingStep {}

    /** Gives no file unless the reads cover it, and agree. Only a preparation may leave the index unsynced. */
    record Index(String path, long lengthBytes, List<ChunksRead> reads, boolean syncs) implements HashingStep {}

    record DeleteSpool(String spool) implements Bookkeeping {}

    /** The stamps are by path, of the files whose digests may be remembered. */
    record StoreManifest(String root, Manifest manifest, Map<String, String> stamps) implements Bookkeeping {}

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
