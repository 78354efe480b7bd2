package io.quorate.store;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import io.quorate.protocol.wire.Tidy;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Finds what a store holds beyond what is needed. It knows nothing of output, nor of delivered files.
 *
 * <p>A store may have more indexes than their names would fit the heap. So each look judges a sample of bounded size: first
 * the paths whose ages were saved, so that they go on ageing, and then others at random, so that each has its turn.
 */
public final class Leftovers {
    /** About 50,000 for each GiB of heap. With their ages, two samples then take a twentieth of it. */
    private static final int SAMPLE_PATHS =
            (int) (Math.max(1L << 30, Runtime.getRuntime().maxMemory()) / 20_000);

    private final Volume volume;
    private final StoreKey key;
    private final int samplePaths;

    Leftovers(Volume volume, StoreKey key) {
        this(volume, key, SAMPLE_PATHS);
    }

    Leftovers(Volume volume, StoreKey key, int samplePaths) {
        this.volume = volume;
        this.key = key;
        this.samplePaths = samplePaths;
    }

    /** The paths of the files and folders that the command does not keep. In a large store, only some of them. */
    public SortedSet<String> beyond(Tidy tidy) throws IOException {
        Set<String> ageing = savedAges().keySet();
        // These take the most space, so they have a sample of their own, in which no index competes.
        PathSample blobsAndRoots = new PathSample(samplePaths, ageing);
        forEachUnusedBlobOrRoot(tidy, blobsAndRoots::offer);
        SortedSet<String> paths = new TreeSet<>(blobsAndRoots.paths());
        paths.addAll(unusedIndexesAndRepairs(tidy.getKeptManifestsList(), ageing));
        return paths;
    }

    /** Spares every blob and upload that the command does not keep, however many there are. */
    public void spareAllBeyond(Tidy tidy) throws IOException {
        forEachUnusedBlobOrRoot(tidy, this::spare);
    }

    /** Takes a path from {@link #beyond}, which never gives it again unless it can be made anew. The mark is an empty file. */
    void spare(String path) throws IOException {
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

    private void forEachUnusedBlobOrRoot(Tidy tidy, Volume.NameAction action) throws IOException {
        Set<String> kept = new HashSet<>(tidy.getKeptRootsList());
        tidy.getKeptRootsList().forEach(root -> kept.add(StorePaths.hashed(root)));
        tidy.getKeptBlobsList().forEach(digest -> kept.add(StorePaths.blob(digest)));
        tidy.getKeptManifestsList().forEach(digest -> kept.add(StorePaths.blob(digest)));
        forEachEntry(List.of(StorePaths.BLOBS, StorePaths.UPLOADS, StorePaths.HASHED), path -> {
            if (!kept.contains(path) && !isSpared(path)) {
                action.accept(path);
            }
        });
    }

    private boolean isSpared(String path) throws IOException {
        try {
            var unused = volume.lengthBytes(StorePaths.SPARED + "/" + path);
            return true;
        } catch (FileNotFoundException | NoSuchFileException noMark) {
            return false;
        }
    }

    private Set<String> unusedIndexesAndRepairs(List<ByteString> manifests, Set<String> ageing) throws IOException {
        PathSample sample = new PathSample(samplePaths, ageing);
        forEachEntry(List.of(StorePaths.INDEXES, StorePaths.REPAIRS, StorePaths.CHECKSUMS), sample::offer);
        Set<String> paths = sample.paths();
        Consumer<ByteString> keep = fileDigest -> {
            paths.remove(StorePaths.index(fileDigest));
            paths.remove(StorePaths.repairs(fileDigest));
            paths.remove(StorePaths.checksum(fileDigest));
        };
        for (ByteString manifest : manifests) {
            try {
                new Blobs(volume).forEachFileDigest(manifest, keep);
            } catch (FileNotFoundException | WrongBytesException lost) {
                // Until it is fetched again, any of them may be that dataset's.
                return Set.of();
            }
        }
        HashMemory memory = new HashMemory(volume, key);
        forEachEntry(
                List.of(StorePaths.HASHED),
                path -> memory.read(path)
                        .getFilesList()
                        .forEach(each -> keep.accept(each.getFile().getDigest())));
        return paths;
    }

    /** Gives the paths of only those entries that are named by a digest, which Quorate wrote itself. */
    private void forEachEntry(List<String> folders, Volume.NameAction action) throws IOException {
        for (String folder : folders) {
            volume.forEachName(folder, name -> {
                if (StorePaths.isDigest(name)) {
                    action.accept(folder + "/" + name);
                }
            });
        }
    }
}
