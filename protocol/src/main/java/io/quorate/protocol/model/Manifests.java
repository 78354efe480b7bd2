package io.quorate.protocol.model;

import com.google.protobuf.ByteString;
import io.quorate.protocol.wire.Manifest;
import io.quorate.protocol.wire.ManifestFile;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** What follows from a dataset's files alone, and so is the same at every site. */
public final class Manifests {
    /** The unit of checking and repair: small enough to fit a modest job's traffic budget. */
    public static final int CHUNK_BYTES = 64 * 1024;

    /** The lines that start within these bytes of one of the manifest's files. */
    public record Split(int file, long offsetBytes, long lengthBytes) {}

    private Manifests() {}

    /**
     * Sorts the files. The result's {@code toByteString()} is the manifest's blob: it has no maps or
     * unknown fields, so protobuf writes it one way only, which a test pins.
     */
    public static Manifest of(Collection<ManifestFile> files) {
        List<ManifestFile> sorted = new ArrayList<>(files);
        sorted.sort(Comparator.comparing(ManifestFile::getPathBytes, ByteString.unsignedLexicographicalComparator()));
        return Manifest.newBuilder().addAllFiles(sorted).build();
    }

    /** The folder under which the file lies, in a dataset with this root. */
    public static String rootOf(ManifestFile file, String datasetRoot) {
        return file.getRoot().isEmpty() ? datasetRoot : file.getRoot();
    }

    public static SortedMap<String, List<ManifestFile>> byRoot(Manifest manifest, String datasetRoot) {
        return manifest.getFilesList().stream()
                .collect(Collectors.groupingBy(file -> rootOf(file, datasetRoot), TreeMap::new, Collectors.toList()));
    }

    /** The roots of the files that a derived dataset shares with its ancestors, in order. */
    public static List<String> baseRoots(Manifest manifest) {
        return manifest.getFilesList().stream()
                .map(ManifestFile::getRoot)
                .filter(root -> !root.isEmpty())
                .distinct()
                .sorted()
                .toList();
    }

    /** An empty file has none. */
    public static long countChunks(long fileBytes) {
        return (fileBytes + CHUNK_BYTES - 1) / CHUNK_BYTES;
    }

    /** Only a file's last chunk is shorter than {@link #CHUNK_BYTES}. */
    public static long chunkBytes(long fileBytes, long chunk) {
        return Math.min(CHUNK_BYTES, fileBytes - chunk * CHUNK_BYTES);
    }

    public static long countSplits(Manifest manifest, long splitBytes) {
        return manifest.getFilesList().stream()
                .mapToLong(file -> countSplits(file, splitBytes))
                .sum();
    }

    /** One for each map, in task order. */
    public static List<Split> splits(Manifest manifest, long splitBytes) {
        List<Split> splits = new ArrayList<>();
        for (int index = 0; index < manifest.getFilesCount(); index++) {
            ManifestFile file = manifest.getFiles(index);
            for (long split = 0; split < countSplits(file, splitBytes); split++) {
                long offset = split * splitBytes;
                splits.add(new Split(index, offset, Math.min(splitBytes, file.getLengthBytes() - offset)));
            }
        }
        return splits;
    }

    /** An empty file has one too, so that every job has a map. */
    private static long countSplits(ManifestFile file, long splitBytes) {
        return Math.max(0, file.getLengthBytes() - 1) / splitBytes + 1;
    }
}
