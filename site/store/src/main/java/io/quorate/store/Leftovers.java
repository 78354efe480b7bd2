package io.quorate.store;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import io.quorate.protocol.wire.ManifestFile;
import io.quorate.protocol.wire.Tidy;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Finds what a store holds beyond what is needed. It knows nothing of output, nor of delivered files. */
public final class Leftovers {
    private static final Pattern DIGEST = Pattern.compile("[0-9a-f]{64}");

    private final Volume volume;
    private final StoreKey key;

    Leftovers(Volume volume, StoreKey key) {
        this.volume = volume;
        this.key = key;
    }

    /** The paths of the files and folders that the command does not keep. */
    public SortedSet<String> beyond(Tidy tidy) throws IOException {
        SortedSet<String> paths = new TreeSet<>();
        for (String folder : List.of(StorePaths.BLOBS, StorePaths.UPLOADS, StorePaths.HASHED)) {
            paths.addAll(entriesOf(folder));
        }
        Set<String> memories = entriesOf(StorePaths.HASHED);
        tidy.getKeptBlobsList().forEach(digest -> paths.remove(StorePaths.blob(digest)));
        tidy.getKeptManifestsList().forEach(digest -> paths.remove(StorePaths.blob(digest)));
        for (String root : tidy.getKeptRootsList()) {
            paths.remove(root);
            paths.remove(StorePaths.hashed(root));
        }
        paths.addAll(unusedIndexesAndRepairs(tidy.getKeptManifestsList(), memories));
        for (StoredFile mark : volume.list(StorePaths.SPARED)) {
            paths.remove(mark.path());
        }
        return paths;
    }

    /** Takes a path from {@link #beyond}, which never gives it again unless it can be made anew. The mark is an empty file. */
    public void spare(String path) throws IOException {
        if (path.startsWith(StorePaths.BLOBS + "/") || path.startsWith(StorePaths.UPLOADS + "/")) {
            Draft.write(volume, StorePaths.SPARED + "/" + path, new byte[0]);
        }
    }

    /** Takes a path from {@link #beyond}. */
    public void delete(String path) throws IOException {
        volume.delete(path);
    }

    /** What {@link #saveAges} was last given. Empty if that is lost or damaged, which only postpones deletions. */
    public Map<String, Duration> savedAges() throws IOException {
        Map<String, Duration> ages = new HashMap<>();
        for (String line : Splitter.on('\n')
                .omitEmptyStrings()
                .split(Memo.read(volume, key, StorePaths.LEFTOVER_AGES).toStringUtf8())) {
            int space = line.indexOf(' ');
            ages.put(line.substring(0, space), Duration.parse(line.substring(space + 1)));
        }
        return ages;
    }

    /** For how long each path has been a leftover, for the next coordinator to go on from. */
    public void saveAges(Map<String, Duration> ages) throws IOException {
        Memo.write(
                volume,
                key,
                StorePaths.LEFTOVER_AGES,
                ByteString.copyFromUtf8(
                        Joiner.on('\n').withKeyValueSeparator(' ').join(ages)));
    }

    private Set<String> unusedIndexesAndRepairs(List<ByteString> manifests, Set<String> memories) throws IOException {
        Set<String> paths = entriesOf(StorePaths.INDEXES);
        paths.addAll(entriesOf(StorePaths.REPAIRS));
        paths.addAll(entriesOf(StorePaths.CHECKSUMS));
        Consumer<ManifestFile> keep = file -> {
            paths.remove(StorePaths.index(file.getDigest()));
            paths.remove(StorePaths.repairs(file.getDigest()));
            paths.remove(StorePaths.checksum(file.getDigest()));
        };
        for (ByteString manifest : manifests) {
            try {
                new Blobs(volume).readManifest(manifest).getFilesList().forEach(keep);
            } catch (FileNotFoundException | WrongBytesException lost) {
                // Until it is fetched again, any of them may be that dataset's.
                return Set.of();
            }
        }
        for (String memory : memories) {
            new HashMemory(volume, key).read(memory).getFilesList().forEach(each -> keep.accept(each.getFile()));
        }
        return paths;
    }

    /** Only those named by a digest, which Quorate wrote itself. */
    private Set<String> entriesOf(String folder) throws IOException {
        return volume.list(folder).stream()
                .map(file -> file.path().replaceFirst("(?s)/.*", ""))
                .filter(DIGEST.asMatchPredicate())
                .map(name -> folder + "/" + name)
                .collect(Collectors.toCollection(HashSet::new));
    }
}
