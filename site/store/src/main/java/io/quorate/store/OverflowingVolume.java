package io.quorate.store;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import io.quorate.protocol.model.Digests;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.net.URI;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import org.apache.hadoop.ipc.RemoteException;
import org.apache.hadoop.util.functional.FunctionRaisingIOE;

/**
 * Lets the store's growing folders hold more entries than HDFS allows one folder, which is 1,048,576 by default.
 *
 * <p>A file goes to its usual path as long as HDFS takes it there. If the folder is full, {@code <folder>/<entry>} goes to
 * {@code quorate-overflow/<folder>/<xx>/<yy>/<entry>}, where xx and yy are the first bytes of the SHA-256 of the entry's
 * name. Callers see only the usual paths. Deletions make room again, so a job's parts may lie in both places, and so may two
 * copies of one file. Then the one at the usual path counts.
 */
final class OverflowingVolume extends HadoopVolume {
    /** They have an entry for each input file, shipped file or job. A site keeps too few datasets to fill a folder. */
    private static final List<String> GROWING = List.of(
            StorePaths.INDEXES,
            StorePaths.CHECKSUMS,
            StorePaths.REPAIRS,
            StorePaths.BLOBS,
            StorePaths.SPARED + "/" + StorePaths.BLOBS,
            StorePaths.OUTPUTS);

    /** None in an object store, which has no such limit, and where each further lookup is slow. */
    private final List<String> mayOverflow;

    OverflowingVolume(URI location, Map<String, String> settings) throws IOException {
        super(location, settings);
        mayOverflow = isObjectStore() ? List.of() : GROWING;
    }

    @Override
    public void move(String from, String to) throws IOException {
        try {
            super.move(from, to);
        } catch (RemoteException refused) {
            Optional<String> overflow = overflowOf(to);
            if (!isFullFolder(refused) || overflow.isEmpty()) {
                throw refused;
            }
            super.move(from, overflow.get());
            // A full folder does not even let a file be replaced, and the old one would hide the new.
            super.delete(to);
        }
    }

    @Override
    public Source open(String path) throws IOException {
        return inEitherPlace(path, super::open);
    }

    @Override
    public long lengthBytes(String path) throws IOException {
        return inEitherPlace(path, super::lengthBytes);
    }

    @Override
    public long presentBytes(String path) throws IOException {
        return inEitherPlace(path, super::presentBytes);
    }

    @Override
    public long modifiedEpochMillis(String path) throws IOException {
        return inEitherPlace(path, super::modifiedEpochMillis);
    }

    @Override
    public List<URI> dataNodePages(String path) throws IOException {
        return inEitherPlace(path, super::dataNodePages);
    }

    @Override
    public boolean lacksABlock(String path) throws IOException {
        Optional<String> overflow = overflowOf(path);
        return super.lacksABlock(path)
                && (overflow.isEmpty() || isAtUsualPath(path) || super.lacksABlock(overflow.get()));
    }

    @Override
    public List<StoredFile> list(String folder, FileListLimit limit) throws IOException {
        Optional<String> overflow = overflowOf(folder);
        if (overflow.isEmpty()) {
            return super.list(folder, limit);
        }
        checkArgument(!mayOverflow.contains(folder), "%s may be too large to be listed at once", folder);
        Map<String, StoredFile> files = new LinkedHashMap<>();
        for (String place : List.of(folder, overflow.get())) {
            super.list(place, limit).forEach(file -> files.putIfAbsent(file.path(), file));
        }
        return List.copyOf(files.values());
    }

    @Override
    public void forEachName(String folder, NameAction action) throws IOException {
        super.forEachName(folder, action);
        Optional<String> overflow = overflowOf(folder);
        if (overflow.isPresent()) {
            forEachNameBelow(overflow.get(), mayOverflow.contains(folder) ? 2 : 0, name -> {
                if (!isAtUsualPath(folder + "/" + name)) {
                    action.accept(name);
                }
            });
        }
    }

    @Override
    public SortedSet<String> foldersOnOneDisk(String folder) throws IOException {
        SortedSet<String> found = new TreeSet<>();
        for (String place : placesOf(folder)) {
            found.addAll(super.foldersOnOneDisk(place));
        }
        return found;
    }

    @Override
    public void delete(String path) throws IOException {
        for (String place : placesOf(path)) {
            super.delete(place);
        }
    }

    private void forEachNameBelow(String folder, int levelsOfShards, NameAction action) throws IOException {
        super.forEachName(
                folder,
                levelsOfShards == 0
                        ? action
                        : shard -> forEachNameBelow(folder + "/" + shard, levelsOfShards - 1, action));
    }

    private boolean isAtUsualPath(String path) throws IOException {
        try {
            var unused = super.lengthBytes(path);
            return true;
        } catch (FileNotFoundException missing) {
            return false;
        }
    }

    private <T> T inEitherPlace(String path, FunctionRaisingIOE<String, T> lookup) throws IOException {
        try {
            return lookup.apply(path);
        } catch (FileNotFoundException missing) {
            try {
                return lookup.apply(overflowOf(path).orElseThrow(() -> missing));
            } catch (FileNotFoundException missingThereToo) {
                // The first names the path that an operator knows.
                throw missing;
            }
        }
    }

    private List<String> placesOf(String path) {
        return overflowOf(path).map(overflow -> List.of(path, overflow)).orElse(List.of(path));
    }

    /** Empty unless the path is a growing folder, or lies in one. */
    private Optional<String> overflowOf(String path) {
        for (String folder : mayOverflow) {
            if (path.equals(folder)) {
                return Optional.of(StorePaths.overflowOf(folder));
            }
            if (path.startsWith(folder + "/")) {
                String inside = path.substring(folder.length() + 1);
                String hash = Digests.hex(Digests.sha256(ByteString.copyFromUtf8(inside.split("/", 2)[0])));
                return Optional.of(String.join(
                        "/", StorePaths.overflowOf(folder), hash.substring(0, 2), hash.substring(2, 4), inside));
            }
        }
        return Optional.empty();
    }
}
