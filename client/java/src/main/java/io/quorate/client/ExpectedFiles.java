package io.quorate.client;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.quorate.protocol.model.FileNames;
import io.quorate.protocol.wire.Manifest;
import io.quorate.protocol.wire.ManifestFile;
import io.quorate.transport.Glob;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.PatternSyntaxException;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The files without which a dataset must not be bound. Each line is a path inside the dataset, a glob such as
 * {@code bank-07/*.csv} that some file must match, or a {@link ChecksumLine}. Blank lines, and those that start with #, are
 * skipped. An empty or hidden file gives a job nothing to read, so it matches no path or glob. Nor does a file with a
 * temporary name, which may be half an upload.
 */
final class ExpectedFiles {
    private static final String BYTE_ORDER_MARK = "\uFEFF";

    private final Map<String, Glob> globs = new LinkedHashMap<>();
    private final Map<String, ByteString> checksums = new LinkedHashMap<>();

    ExpectedFiles(List<String> lines) {
        for (String line : lines) {
            // Lists that were joined have a mark wherever one of them began.
            String text = line.replace(BYTE_ORDER_MARK, "").strip();
            if (!text.isEmpty() && !text.startsWith("#")) {
                ChecksumLine.parse(text).ifPresentOrElse(this::addChecksum, () -> addGlob(text));
            }
        }
        if (globs.isEmpty() && checksums.isEmpty()) {
            throw QuorateException.refused(
                    "the list of expected files is empty; write one path, glob or line of sha256sum's on each line");
        }
    }

    private void addGlob(String glob) {
        try {
            globs.put(glob, new Glob(glob));
        } catch (PatternSyntaxException e) {
            throw QuorateException.refused("the expected file '" + glob + "' is no glob: " + e.getDescription());
        }
    }

    private void addChecksum(ChecksumLine line) {
        if (!checksums.computeIfAbsent(line.path(), path -> line.sha256()).equals(line.sha256())) {
            throw QuorateException.refused("the list of expected files has two checksums for " + line.path());
        }
    }

    /** One for each line. A checksum's matches just its file. */
    List<String> asGlobs() {
        return Stream.concat(
                        globs.keySet().stream(),
                        checksums.keySet().stream().map(path -> path.replaceAll("[\\\\*?\\[{]", "\\\\$0")))
                .distinct()
                .toList();
    }

    /**
     * @param subject begins the sentence that names what is missing
     * @param sha256 gives the checksums of files, in their order
     */
    void requireAmong(Manifest manifest, String subject, Function<List<ManifestFile>, List<ByteString>> sha256) {
        Map<String, ManifestFile> all = Maps.uniqueIndex(manifest.getFilesList(), ManifestFile::getPath);
        Map<String, ManifestFile> visible = Maps.filterKeys(all, FileNames.deliveredAmong(all.keySet())::test);
        Map<String, ManifestFile> filled = Maps.filterValues(visible, file -> file.getLengthBytes() > 0);
        List<String> missing = new ArrayList<>();
        globs.forEach((glob, matcher) -> {
            if (!filled.containsKey(glob) && filled.keySet().stream().noneMatch(matcher::matches)) {
                missing.add(glob);
            }
        });
        checksums.keySet().stream().filter(path -> !visible.containsKey(path)).forEach(missing::add);
        if (!missing.isEmpty()) {
            throw QuorateException.refused(subject + " lacks " + String.join(", ", missing)
                    + " (an empty, hidden or temporary file does not count). Deliver what is missing to every site and repeat"
                    + " this, or add it to a bound dataset with `quorate dataset derive`");
        }
        requireChecksums(checksums.keySet().stream().map(visible::get).toList(), subject, sha256);
    }

    private void requireChecksums(
            List<ManifestFile> files, String subject, Function<List<ManifestFile>, List<ByteString>> sha256) {
        List<ByteString> found = sha256.apply(files);
        List<String> wrong = IntStream.range(0, files.size())
                .filter(index ->
                        !found.get(index).equals(checksums.get(files.get(index).getPath())))
                .mapToObj(files::get)
                .map(file -> file.getPath() + " (" + file.getLengthBytes() + " bytes)")
                .toList();
        if (!wrong.isEmpty()) {
            throw QuorateException.refused(subject + " has other bytes than the checksums say in "
                    + String.join(", ", wrong) + ". Such a file was cut short or changed. Deliver it to every site"
                    + " again and repeat this, or replace it in a bound dataset with `quorate dataset derive`");
        }
    }
}
