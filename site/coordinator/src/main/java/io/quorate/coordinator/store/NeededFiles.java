package io.quorate.coordinator.store;

import io.quorate.protocol.evidence.RequestRules;
import io.quorate.protocol.model.FileNames;
import io.quorate.protocol.model.Manifests;
import io.quorate.protocol.wire.Manifest;
import io.quorate.protocol.wire.ManifestFile;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Says which of a dataset's files a site must have in order to hold it. Delivered files with hidden names are not among
 * them: no job reads those, and their owners' tools rename and remove them. Uploaded files are all in the site's own care.
 */
final class NeededFiles {
    private NeededFiles() {}

    /** A root without such a file is left out. */
    static SortedMap<String, List<ManifestFile>> byRoot(Manifest manifest, String ownRoot) {
        SortedMap<String, List<ManifestFile>> needed = new TreeMap<>(Manifests.byRoot(manifest, ownRoot));
        needed.replaceAll((root, files) -> RequestRules.isUploadRoot(root)
                ? files
                : files.stream()
                        .filter(file -> !FileNames.isHidden(file.getPath()))
                        .toList());
        needed.values().removeIf(List::isEmpty);
        return needed;
    }
}
