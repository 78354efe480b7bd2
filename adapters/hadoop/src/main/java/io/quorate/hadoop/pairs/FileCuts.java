package io.quorate.hadoop.pairs;

import io.quorate.api.AdapterContext;
import io.quorate.api.RawSplit;
import java.io.Serializable;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Cuts a file into maps as Hadoop does: at every multiple of the size, except that the last map may be a tenth longer.
 * The size is at least that of the job's splits. Each map runs in the split where it starts, and other splits do nothing.
 */
public record FileCuts(long fileBytes, long mapBytes) implements Serializable {
    /** The names of the files that the kernel decodes. Hadoop, too, goes by the name when it makes its splits. */
    private static final Pattern COMPRESSED =
            Pattern.compile("(?i)\\.(gz|gzip|bz2|bzip2|zst|zstd|xz|lzma|lz4|zip|deflate)\\z");

    /** Every map reads 64 KiB of each file that it asks about, which must stay little beside its own split. */
    private static final int MOST_FILES_ASKED = 16;

    /** What one map reads. The number counts within the file, from 0. */
    public record Stretch(int number, long offsetBytes, long lengthBytes) {}

    public static FileCuts of(String path, long fileBytes, long mapBytes) {
        return new FileCuts(fileBytes, COMPRESSED.matcher(path).find() ? Long.MAX_VALUE : mapBytes);
    }

    /**
     * The paths of the files that would be cut, but are compressed though their names do not say so. If many files would be
     * cut, it asks about none, and such a file keeps all of its maps, as in Hadoop: the first reads its content, and the others nothing.
     *
     * @param isRead says which of the dataset's files the job reads, by their paths
     */
    public static Set<String> compressedWithoutSuffix(AdapterContext context, Predicate<String> isRead, long mapBytes) {
        List<AdapterContext.InputFile> files = context.inputFiles();
        List<Integer> cut = IntStream.range(0, files.size())
                .filter(file -> files.get(file).lengthBytes() > mapBytes
                        && isRead.test(files.get(file).path()))
                .filter(file -> of(files.get(file).path(), files.get(file).lengthBytes(), mapBytes)
                                .maps()
                        > 1)
                .limit(MOST_FILES_ASKED + 1)
                .boxed()
                .toList();
        return cut.size() > MOST_FILES_ASKED
                ? Set.of()
                : cut.stream()
                        .filter(context::isCompressed)
                        .map(file -> files.get(file).path())
                        .collect(Collectors.toSet());
    }

    public int maps() {
        long slackBytes = mapBytes / 10;
        return Math.toIntExact(Math.max(0, fileBytes - slackBytes - 1) / mapBytes + 1);
    }

    public Stretch stretch(int number) {
        long offsetBytes = number * mapBytes;
        return new Stretch(number, offsetBytes, number == maps() - 1 ? fileBytes - offsetBytes : mapBytes);
    }

    /** For a job that gets only the first split of a compressed file: the map that starts in the split, and any empty ones of that file. */
    public List<Stretch> runningIn(RawSplit split) {
        Stream<Stretch> empty = IntStream.range(1, isWhole(split) ? maps() : 1)
                .mapToObj(number -> new Stretch(number, split.lengthBytes(), 0));
        return Stream.concat(startingIn(split).stream(), empty).toList();
    }

    private static boolean isWhole(RawSplit split) {
        return split.offsetBytes() == 0 && split.lengthBytes() == split.fileLengthBytes();
    }

    /** The map that starts in this split of the file, if any does. A decoded split spans all of the content. */
    public Optional<Stretch> startingIn(RawSplit split) {
        if (isWhole(split)) {
            return Optional.of(new Stretch(0, 0, split.lengthBytes()));
        }
        if (split.offsetBytes() == 0) {
            return Optional.of(stretch(0));
        }
        long next = (split.offsetBytes() - 1) / mapBytes + 1;
        return next < maps() && next * mapBytes < split.offsetBytes() + split.lengthBytes()
                ? Optional.of(stretch((int) next))
                : Optional.empty();
    }
}
