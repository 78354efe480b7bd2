package io.quorate.client;

import com.google.common.collect.Maps;
import io.grpc.Deadline;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.Manifests;
import io.quorate.protocol.wire.Manifest;
import io.quorate.protocol.wire.ManifestFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Makes a dataset of a result that this machine has no room for. A part is kept only while it is used, so it is fetched
 * once for the manifest, and again for the sites that lack it.
 */
final class ResultRelay implements LocalDataset.FileSource {

    private final Path folder;
    private final SharedCopies copies;
    private final Optional<Deadline> deadline;
    private final PartFetcher fetcher;
    private final Map<String, ResultFile> partsByName;

    ResultRelay(Sites sites, Outcome outcome, Path folder, Deadline deadline) {

        this.folder = folder;
        this.deadline = Optional.of(deadline);
        copies = new SharedCopies(folder);
        fetcher = new PartFetcher(sites, outcome, this.deadline);
        partsByName = Maps.uniqueIndex(outcome.files(), ResultFile::path);
    }

    LocalDataset describe() {
        List<ManifestFile> files = new ArrayList<>();
        partsByName
                .keySet()
                .forEach(name ->
                        lend(name, file -> files.add(LocalDataset.describe(file.getParent(), file, deadline))));
        Manifest manifest = Manifests.of(files);
        return new LocalDataset(folder, manifest, Digests.sha256(manifest.toByteString()), this);
    }

    @Override
    public boolean lendsMany() {
        return false;
    }

    @Override
    public void lend(String path, Consumer<Path> use) {
        ResultFile part = partsByName.get(path);
        try {
            copies.lend(
                    path, part.lengthBytes(), file -> fetcher.fetchOne(part, file, PlacedFiles.unshared()), file -> {
                        use.accept(file);
                        // Checked afterwards, so that the receipt vouches for the bytes that were used.
                        if (!Content.of(file, deadline).equals(part.content())) {
                            throw new IOException("it has changed on this machine's disk");
                        }
                    });
        } catch (IOException e) {
            throw QuorateException.refused("keep " + path + " in " + folder, e);
        }
    }
}
