package io.quorate.store;

import com.google.protobuf.ByteString;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.wire.HashedFile;
import io.quorate.protocol.wire.HashedFiles;
import io.quorate.protocol.wire.Manifest;
import io.quorate.protocol.wire.ManifestFile;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Remembers the digests of a delivered folder's files, so that each is hashed once. A file is known by its path,
 * length and stamp. Should it change without any of them, its digest is that of the old bytes, and a task that reads
 * the new ones finds them damaged: the memory can cost time, never a result.
 *
 * <pre>hashed/&lt;SHA-256 of the root&gt;:  | SHA-256 of the rest (32) | HashedFiles |</pre>
 */
public final class HashMemory {
    // A second write within one tick of the file system's clock keeps the stamp. The coarsest tick is 2 s.
    private static final long SETTLED_AFTER_MILLIS = 2_000;

    private final Volume volume;

    HashMemory(Volume volume) {
        this.volume = volume;
    }

    /** Whether a listing made at this time can tell any later change of the file. */
    public static boolean isSettled(StoredFile file, long listedEpochMillis) {
        return Math.abs(listedEpochMillis - file.modifiedEpochMillis()) > SETTLED_AFTER_MILLIS;
    }

    /** Those of the listed files that have not changed since they were hashed, by path. */
    public Map<String, ManifestFile> recall(String root, List<StoredFile> listing) throws IOException {
        Map<String, HashedFile> remembered = new HashMap<>();
        read(StorePaths.hashed(root))
                .getFilesList()
                .forEach(each -> remembered.put(each.getFile().getPath(), each));
        Map<String, ManifestFile> unchanged = new HashMap<>();
        for (StoredFile file : listing) {
            HashedFile then = remembered.get(file.path());
            if (then != null
                    && then.getStamp().equals(file.stamp())
                    && then.getFile().getLengthBytes() == file.lengthBytes()) {
                unchanged.put(file.path(), then.getFile());
            }
        }
        return unchanged;
    }

    /**
     * Replaces what is remembered of the root.
     *
     * @param stamps by path, as listed before the files were read; a file without one is not remembered
     */
    public void remember(String root, Manifest manifest, Map<String, String> stamps) throws IOException {
        if (root.startsWith(StorePaths.UPLOADS + "/")) {
            return;
        }
        HashedFiles.Builder files = HashedFiles.newBuilder();
        for (ManifestFile file : manifest.getFilesList()) {
            if (stamps.containsKey(file.getPath())) {
                files.addFilesBuilder().setFile(file).setStamp(stamps.get(file.getPath()));
            }
        }
        ByteString bytes = files.build().toByteString();
        Draft.write(
                volume,
                StorePaths.hashed(root),
                Digests.sha256(bytes).concat(bytes).toByteArray());
    }

    /** Empty if it is missing or damaged. */
    HashedFiles read(String path) throws IOException {
        try {
            ByteString all = volume.read(path, 0, Math.toIntExact(volume.lengthBytes(path)));
            ByteString bytes = all.substring(Math.min(Digests.BYTES, all.size()));
            return all.startsWith(Digests.sha256(bytes))
                    ? HashedFiles.parseFrom(bytes)
                    : HashedFiles.getDefaultInstance();
        } catch (FileNotFoundException | NoSuchFileException | Volume.UnreadableException lost) {
            return HashedFiles.getDefaultInstance();
        }
    }
}
