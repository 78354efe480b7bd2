package io.quorate.protocol.model;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.Parser;
import com.google.protobuf.WireFormat;
import io.quorate.protocol.wire.Manifest;
import io.quorate.protocol.wire.ManifestFile;
import java.io.IOException;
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

    /** Each takes a map, and a job has at most so many tasks. */
    private static final int MAX_FILES = 1 << 20;

    private static final int FILE_TAG = Manifest.FILES_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;

    /** Sees each file as it is parsed, and throws to end the parsing. */
    public interface FileCheck {
        void accept(ManifestFile file) throws IOException;
    }

    private Manifests() {}

    /**
     * For bytes from outside. It goes file by file, because two bytes can stand for an empty one, and a blob of those would
     * fill the heap. Anything but a bounded list of files is an {@link IllegalArgumentException}.
     */
    public static Manifest parse(ByteString bytes, FileCheck check) throws IOException {
        Manifest.Builder manifest = Manifest.newBuilder();
        forEachFile(bytes.newCodedInput(), file -> {
            check.accept(file);
            manifest.addFiles(file);
        });
        return manifest.build();
    }

    /** As {@link #parse}, but it keeps none of the files. */
    public static void forEachFile(CodedInputStream in, FileCheck check) throws IOException {
        Parser<ManifestFile> parser = DiscardUnknownFieldsParser.wrap(ManifestFile.parser());
        for (int files = 0; !in.isAtEnd(); files++) {
            checkArgument(in.readTag() == FILE_TAG, "the manifest holds something other than files");
            checkArgument(files < MAX_FILES, "the manifest lists more files than a job can read");
            check.accept(parser.parseFrom(in.readBytes()));
        }
    }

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
