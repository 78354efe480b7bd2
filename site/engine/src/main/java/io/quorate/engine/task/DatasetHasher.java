package io.quorate.engine.task;

import com.google.protobuf.ByteString;
import io.quorate.engine.model.HashingResult;
import io.quorate.engine.model.HashingStep;
import io.quorate.engine.model.HashingStep.Range;
import io.quorate.protocol.wire.ManifestFile;
import io.quorate.store.ChunkSums;
import io.quorate.store.Inputs;
import io.quorate.store.Stamp;
import io.quorate.store.Store;
import io.quorate.store.StoredFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Performs the steps of hashing a dataset. */
final class DatasetHasher {
    private final Store store;

    DatasetHasher(Store store) {
        this.store = store;
    }

    HashingResult perform(HashingStep step) {
        try {
            if (step instanceof HashingStep.ListFiles list) {
                long epochMillis = System.currentTimeMillis();
                List<StoredFile> files = list.derivedManifest().isEmpty()
                        ? store.inputs().listDelivered(list.root())
                        : store.inputs()
                                .listInherited(
                                        list.root(),
                                        store.blobs().readManifest(list.derivedManifest()),
                                        Long.MAX_VALUE);
                return new HashingResult.Listed(
                        files,
                        epochMillis,
                        list.onlyNewFiles() ? store.inputs().recallAndSync(list.root(), files) : Map.of());
            }
            if (step instanceof HashingStep.Hash hash) {
                return hash(hash);
            }
            if (step instanceof HashingStep.Index index) {
                ManifestFile file = store.inputs().index(index.path(), index.lengthBytes(), index.ranges());
                return new HashingResult.Hashed(List.of(file), Map.of(), Map.of());
            }
            if (step instanceof HashingStep.Checksum checksum) {
                // A step is repeated after a pause, even if it had ended.
                Optional<ByteString> known =
                        checksum.mayBeRecalled() ? store.inputs().recallSha256(checksum.file()) : Optional.empty();
                ByteString sha256 =
                        known.isPresent() ? known.get() : store.inputs().sha256(checksum.root(), checksum.file());
                return new HashingResult.Checksums(Map.of(checksum.file(), sha256));
            }
            if (step instanceof HashingStep.RecallChecksums recall) {
                Map<ManifestFile, ByteString> known = new HashMap<>();
                for (ManifestFile file : recall.files()) {
                    store.inputs().recallSha256(file).ifPresent(sha256 -> known.put(file, sha256));
                }
                return new HashingResult.Checksums(known);
            }
            HashingStep.StoreManifest last = (HashingStep.StoreManifest) step;
            store.hashMemory().remember(last.root(), last.manifest(), last.stamps());
            return new HashingResult.ManifestStored(
                    store.blobs().put(last.manifest().toByteString()));
        } catch (IllegalArgumentException e) {
            return new HashingResult.Failed(String.valueOf(e.getMessage()));
        } catch (IOException | RuntimeException e) {
            return new HashingResult.Failed(e.toString());
        }
    }

    private HashingResult hash(HashingStep.Hash step) throws IOException {
        List<ManifestFile> files = new ArrayList<>();
        Map<Range, ChunkSums> ranges = new HashMap<>();
        Map<String, Stamp> stamps = new HashMap<>();
        for (Range range : step.ranges()) {
            Inputs.Stamped read = store.inputs()
                    .hashWithStamp(
                            step.root(), range.path(), range.offsetBytes(), range.lengthBytes(), new VectorHashing());
            // A step has at most one range of each file.
            stamps.put(range.path(), read.stamp());
            if (range.isWholeFile()) {
                files.add(store.inputs().index(range.path(), range.fileBytes(), List.of(read.sums())));
            } else {
                ranges.put(range, read.sums());
            }
        }
        return new HashingResult.Hashed(files, ranges, stamps);
    }
}
