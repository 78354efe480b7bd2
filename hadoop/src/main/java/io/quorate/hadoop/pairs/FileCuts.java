package io.quorate.hadoop.pairs;

import io.quorate.api.RawSplit;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * Cuts a file into maps as Hadoop does: at every multiple of the size, except that the last map may be a tenth longer.
 * The size is at least that of the job's splits. Each map runs in the split where it starts, and other splits do nothing.
 */
public record FileCuts(long fileBytes, long mapBytes) {
    /** The names of the files that the kernel decodes. Hadoop, too, goes by the name when it makes its splits. */
    private static final Pattern COMPRESSED = Pattern.compile("(?i)\\.(gz|gzip|bz2|bzip2|zst|zstd|xz)\\z");

    /** What one map reads. The number counts within the file, from 0. */
    public record Stretch(int number, long offsetBytes, long lengthBytes) {}

    public static FileCuts of(String path, long fileBytes, long mapBytes) {
        return new FileCuts(fileBytes, COMPRESSED.matcher(path).find() ? Long.MAX_VALUE : mapBytes);
    }

    public int maps() {
        long slackBytes = mapBytes / 10;
        return Math.toIntExact(Math.max(0, fileBytes - slackBytes - 1) / mapBytes + 1);
    }

    public Stretch stretch(int number) {
        long offsetBytes = number * mapBytes;
        return new Stretch(number, offsetBytes, number == maps() - 1 ? fileBytes - offsetBytes : mapBytes);
    }

    /** The map that starts in this split of the file, if any does. A decoded split spans all of the content. */
    public Optional<Stretch> startingIn(RawSplit split) {
        if (split.offsetBytes() == 0) {
            return Optional.of(
                    split.lengthBytes() == split.fileLengthBytes()
                            ? new Stretch(0, 0, split.lengthBytes())
                            : stretch(0));
        }
        long next = (split.offsetBytes() - 1) / mapBytes + 1;
        return next < maps() && next * mapBytes < split.offsetBytes() + split.lengthBytes()
                ? Optional.of(stretch((int) next))
                : Optional.empty();
    }
}
