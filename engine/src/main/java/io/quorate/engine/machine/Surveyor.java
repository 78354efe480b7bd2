package io.quorate.engine.machine;

import io.quorate.engine.work.Report;
import io.quorate.engine.work.SurveyStep;
import io.quorate.engine.work.SurveyStep.Range;
import io.quorate.protocol.wire.ManifestFile;
import io.quorate.store.ChunkSums;
import io.quorate.store.Store;
import io.quorate.store.StoredFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Performs the steps of a survey. */
final class Surveyor {
    private final Store store;

    Surveyor(Store store) {
        this.store = store;
    }

    Report perform(SurveyStep step) {
        try {
            if (step instanceof SurveyStep.ListFiles list) {
                long epochMillis = System.currentTimeMillis();
                List<StoredFile> files = store.inputs().listDelivered(list.root());
                return new Report.Listed(
                        files,
                        epochMillis,
                        list.onlyNewFiles() ? store.hashMemory().recall(list.root(), files) : Map.of());
            }
            if (step instanceof SurveyStep.Hash hash) {
                return hash(hash);
            }
            if (step instanceof SurveyStep.Index index) {
                ManifestFile file = store.inputs().index(index.path(), index.lengthBytes(), index.ranges());
                return new Report.Hashed(List.of(file), Map.of());
            }
            SurveyStep.StoreManifest last = (SurveyStep.StoreManifest) step;
            store.hashMemory().remember(last.root(), last.manifest(), last.stamps());
            return new Report.ManifestStored(store.blobs().put(last.manifest().toByteString()));
        } catch (IllegalArgumentException e) {
            return new Report.SurveyFailed(String.valueOf(e.getMessage()));
        } catch (IOException | RuntimeException e) {
            return new Report.SurveyFailed(e.toString());
        }
    }

    private Report hash(SurveyStep.Hash step) throws IOException {
        List<ManifestFile> files = new ArrayList<>();
        Map<Range, ChunkSums> ranges = new HashMap<>();
        for (Range range : step.ranges()) {
            ChunkSums sums = store.inputs().hash(step.root(), range.path(), range.offsetBytes(), range.lengthBytes());
            if (range.isWholeFile()) {
                files.add(store.inputs().index(range.path(), range.fileBytes(), List.of(sums)));
            } else {
                ranges.put(range, sums);
            }
        }
        return new Report.Hashed(files, ranges);
    }
}
