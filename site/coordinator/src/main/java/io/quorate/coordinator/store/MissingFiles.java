package io.quorate.coordinator.store;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Multimap;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.quorate.protocol.evidence.RequestRules;
import io.quorate.protocol.model.Manifests;
import io.quorate.protocol.wire.Manifest;
import io.quorate.protocol.wire.ManifestFile;
import io.quorate.store.Outputs;
import io.quorate.store.Store;
import io.quorate.store.StorePaths;
import io.quorate.store.Upload;
import java.io.IOException;
import java.io.InputStream;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Works out which files of an upload a client must still send, so that none crosses its link twice. */
final class MissingFiles {
    private static final Logger LOG = LoggerFactory.getLogger(MissingFiles.class);

    private final Store store;
    private final ByteString manifestDigest;
    private final ManifestCache manifests;

    MissingFiles(Store store, ByteString manifestDigest, ManifestCache manifests) {
        this.store = store;
        this.manifestDigest = manifestDigest;
        this.manifests = manifests;
    }

    /** A file gets its name only when it is whole. One that was damaged since is found by the survey that follows. */
    BitSet find() throws IOException {
        return manifests.withRoom(this::find);
    }

    private BitSet find(long maxBytes) throws IOException {
        Manifest manifest = manifests.read(manifestDigest, maxBytes);
        Multimap<String, Integer> positions = ArrayListMultimap.create();
        for (int index = 0; index < manifest.getFilesCount(); index++) {
            positions.put(Manifests.rootOf(manifest.getFiles(index), StorePaths.uploadRoot(manifestDigest)), index);
        }
        checkArgument(RequestRules.fitBaseRoots(Manifests.baseRoots(manifest)), "the manifest names too many roots");
        BitSet missing = new BitSet();
        // Delivered files are neither sent by a client nor deleted by a site.
        for (String root : Sets.filter(positions.keySet(), RequestRules::isUploadRoot)) {
            Map<String, Long> lengths = new HashMap<>();
            store.inputs().list(root, maxBytes).forEach(file -> lengths.put(file.path(), file.lengthBytes()));
            for (int index : positions.get(root)) {
                ManifestFile file = manifest.getFiles(index);
                missing.set(index, lengths.getOrDefault(file.getPath(), -1L) != file.getLengthBytes());
            }
        }
        return missing;
    }

    /** The same, after copying what this site holds of the job's output. The manifest decides what is a good copy. */
    BitSet findAfterCopying(String jobId, Reserve reserve) throws IOException {
        BitSet missing = find();
        for (Outputs.Copy copy : store.outputs().list(jobId)) {
            if (missing.get(copy.index())) {
                reserve.require();
                missing.set(copy.index(), !copy(copy));
            }
        }
        return missing;
    }

    private boolean copy(Outputs.Copy copy) {
        try (InputStream in = store.outputs().open(copy);
                Upload upload = store.inputs()
                        .upload(
                                manifestDigest,
                                manifests.file(manifestDigest, copy.index()).orElseThrow())) {
            in.transferTo(upload);
            upload.finish();
            return true;
        } catch (IOException failure) {
            LOG.info("could not copy {}, so the client sends it: {}", copy.path(), failure.toString());
            return false;
        }
    }
}
