package io.quorate.engine.work;

import com.google.protobuf.ByteString;
import io.quorate.protocol.wire.ManifestFile;
import io.quorate.store.ChunkSums;
import io.quorate.store.StoredFile;
import java.io.Serializable;
import java.util.List;
import java.util.Map;

/** How an assignment ended. */
public sealed interface Report extends Serializable {
    /** Nothing was run, because it is no longer wanted. */
    record Skipped() implements Report {}

    /** The machine died or fell silent, perhaps because of this work. */
    record Lost() implements Report {}

    /** Tasks without an outcome did not get their turn. */
    record Ran(List<Outcome> outcomes, long elapsedMillis) implements Report {}

    /**
     * What the holder of a block found in it.
     *
     * @param damaged the tasks whose segments cannot be read; empty if the block is sound
     * @param altered whether bytes failed their checksum, as opposed to being out of reach
     */
    record Audited(List<Integer> damaged, boolean altered, String description) implements Report {}

    /** How a {@link Probe} ended. The description says what is wrong with the machine, and is empty if nothing is. */
    record Probed(Finding finding, String description) implements Report {
        public enum Finding {
            PASSED,
            FAILED,
            /** A new executor would not even start. */
            SCRATCH_UNWRITABLE,
            /** The executor relies on files that are gone, such as jobs' jars, so only a new one is safe. */
            SCRATCH_DELETED
        }
    }

    /** The known files, by path, need not be read again. */
    record Listed(List<StoredFile> files, long epochMillis, Map<String, ManifestFile> known) implements Report {}

    record Hashed(List<ManifestFile> files, Map<SurveyStep.Range, ChunkSums> ranges) implements Report {}

    record ManifestStored(ByteString digest) implements Report {}

    record SurveyFailed(String description) implements Report {}
}
