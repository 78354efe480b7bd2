package io.quorate.client;

import io.quorate.protocol.wire.ManifestFile;
import io.quorate.transport.wire.FileSample;
import java.util.Collection;
import java.util.Comparator;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;

/** One core decodes a whole file, so a large one sets a night's time. A preparation says so at its start, while there is time. */
final class LargeCompressedFiles {
    /** Tasks go by a file's content. A client sees only its name. */
    private static final Pattern NAME = Pattern.compile("(?i)\\.(gz|bz2|xz|lzma|zst|lz4|zip|deflate)$");

    /** A map decodes gzip to 190 MB of lines a second, and lines shrink to about a third. */
    private static final long STORED_BYTES_PER_MINUTE = 60 * 60_000_000L;

    private LargeCompressedFiles() {}

    /** Of the largest that takes a minute or more. A sample favours large files. */
    static Optional<String> warningAbout(Collection<FileSample> samples, int witnesses) {
        return Preparation.commonFiles(samples, witnesses).stream()
                .filter(file -> file.getLengthBytes() >= STORED_BYTES_PER_MINUTE)
                .filter(file -> NAME.matcher(file.getPath()).find())
                .max(Comparator.comparingLong(ManifestFile::getLengthBytes))
                .map(file -> String.format(
                        Locale.ROOT,
                        "%s has %,d GB, which one core must decode: about %,d min at gzip's speed, unless it is mapped already."
                                + " To share that work, deliver it uncompressed, in parts, or with `quorate deliver`",
                        Untrusted.line(file.getPath()),
                        Math.round(file.getLengthBytes() / 1e9),
                        Math.round((double) file.getLengthBytes() / STORED_BYTES_PER_MINUTE)));
    }
}
