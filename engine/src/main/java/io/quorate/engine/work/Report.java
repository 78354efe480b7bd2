package io.quorate.engine.work;

import com.google.protobuf.ByteString;
import io.quorate.protocol.wire.ManifestFile;
import io.quorate.store.ChunkSums;
import io.quorate.store.StoredFile;
import java.io.Serializable;
import java.util.List;
import java.util.Map;

/** What a {@link SurveyStep} gave. */
public sealed interface Report extends Serializable {
    /** The known files, by path, need not be read again. */
    record Listed(List<StoredFile> files, long epochMillis, Map<String, ManifestFile> known) implements Report {}

    record Hashed(List<ManifestFile> files, Map<SurveyStep.Range, ChunkSums> ranges) implements Report {}

    record ManifestStored(ByteString digest) implements Report {}

    record SurveyFailed(String description) implements Report {}
}
