package io.quorate.client;

import io.quorate.protocol.wire.BindDataset;
import io.quorate.protocol.wire.Manifest;
import io.quorate.protocol.wire.Specification;
import java.util.List;

/** The datasets that a job is to read, and the manifest of each. */
record JoinedInput(List<BindDataset> datasets, List<Manifest> manifests) {
    long totalBytes() {
        return datasets.stream().mapToLong(BindDataset::getTotalBytes).sum();
    }

    /** In the order in which the job's maps read them. */
    Manifest files() {
        Manifest.Builder joined = Manifest.newBuilder();
        manifests.forEach(joined::mergeFrom);
        return joined.build();
    }

    Specification.Builder namedIn(Specification layout) {
        Specification.Builder job = layout.toBuilder()
                .setDataset(datasets.get(0).getName())
                .setManifestDigest(datasets.get(0).getManifestDigest())
                .clearMoreInputs();
        int files = 0;
        for (int index = 1; index < datasets.size(); index++) {
            files += manifests.get(index - 1).getFilesCount();
            job.addMoreInputsBuilder()
                    .setDataset(datasets.get(index).getName())
                    .setManifestDigest(datasets.get(index).getManifestDigest())
                    .setFirstFile(files);
        }
        return job;
    }
}
