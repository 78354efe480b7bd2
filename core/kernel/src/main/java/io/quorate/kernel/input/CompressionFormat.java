package io.quorate.kernel.input;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorInputStream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.compress.compressors.lz4.FramedLZ4CompressorInputStream;
import org.tukaani.xz.BasicArrayCache;
import org.tukaani.xz.LZMAInputStream;
import org.tukaani.xz.XZInputStream;

/**
 * The compressions that are decoded. Each is known by its whole header, with every field that has few values, since a
 * line of text may well start with the few bytes of a signature.
 */
enum CompressionFormat {
    GZIP("gzip", "gz|gzip|tgz", "\\x1f\\x8b\\x08[\\x00-\\x1f].{4}[\\x00\\x02\\x04][\\x00-\\x13\\xff]"),
    BZIP2("bzip2", "bz2|bzip2|tbz2", "BZh[1-9](1AY&SY.{4}[\\x00-\\x06]|\\x17rE8P\\x90)"),
    /** After the signature: each descriptor with the window and size that it announces, then a block of at most 128 KiB. Or the start of pzstd. */
    ZSTD(
            "zstd",
            "zst|zstd",
            "\\x28\\xb5\\x2f\\xfd(([\\x00\\x04][\\x00-\\xaf]|[\\x20\\x24].)|([\\x40\\x44][\\x00-\\xaf]|[\\x60\\x64]).{2}"
                    + "|([\\x80\\x84][\\x00-\\xaf]|[\\xa0\\xa4]).{4}|([\\xc0\\xc4][\\x00-\\xaf]|[\\xe0\\xe4]).{6}\\x00{2})"
                    + ".(.[\\x00-\\x0f]|\\x00\\x10)|P\\*M\\x18\\x04\\x00{3}.{4}\\x28\\xb5\\x2f\\xfd"),
    XZ("xz", "xz|txz", "\\xfd7zXZ\\x00\\x00[\\x00\\x01\\x04\\x0a]"),
    LZ4("LZ4", "lz4", "\\x04\"M\\x18[\\x40-\\x7f][\\x40\\x50\\x60\\x70]"),
    /** Of {@code xz -F lzma}. It has no signature: these are its usual settings, a window, a size and its first byte of data. */
    LZMA("LZMA", "lzma", "\\x5d\\x00\\x00(?!\\x00{2}).[\\x00-\\x08](\\xff{8}|.{5}\\x00{3})\\x00"),
    LEGACY_LZ4("legacy LZ4", "lz4", "\\x02!L\\x18..[\\x00-\\x80]\\x00"),
    ZIP("zip", "zip", "PK(\\x03\\x04.{5}\\x00|\\x05\\x06\\x00{4})"),
    /** Its header is two bytes, with which a row of Hive's starts too. See {@link #isDeflate}. */
    DEFLATE("deflate", "deflate|zlib|zz", "(?!)");

    /** No header is longer. */
    static final int HEADER_BYTES = 17;

    /** A window of 128 MiB, twice that of xz -9, and a mebibyte for the rest. It is fixed, so that all sites refuse alike. */
    static final int MAX_XZ_KIBIBYTES = 129 * 1024;

    /** A frame of under 16 MiB that zstd and LZ4 skip. {@link CompressedMembers} finds out which of the two follows. */
    private static final Pattern SKIPPABLE_FRAME = Pattern.compile("[P-_]\\*M\\x18.{3}\\x00", Pattern.DOTALL);

    private final String label;
    private final Pattern suffix;
    private final Pattern header;

    CompressionFormat(String label, String suffixes, String header) {
        this.label = label;
        this.suffix = Pattern.compile("(?i)\\.(" + suffixes + ")\\z");
        this.header = Pattern.compile(header, Pattern.DOTALL);
    }

    /** The name counts only if the head shows neither a compression nor text, so that a damaged header is reported. */
    static Optional<CompressionFormat> of(String name, byte[] head) {
        if (SKIPPABLE_FRAME
                .matcher(new String(head, 0, Math.min(head.length, HEADER_BYTES), ISO_8859_1))
                .lookingAt()) {
            return Optional.of(ZSTD);
        }
        return startingAt(head, 0, head.length)
                .or(() -> isDeflate(head) ? Optional.of(DEFLATE) : Optional.empty())
                .or(() -> Arrays.stream(values())
                        .filter(format -> format.isCutShort(head)
                                || (format.suffix.matcher(name).find() && !TextCheck.startsAsText(head)))
                        .findFirst());
    }

    /** The format whose header starts at this place. */
    static Optional<CompressionFormat> startingAt(byte[] bytes, int start, int limit) {
        String text = new String(bytes, start, Math.min(HEADER_BYTES, limit - start), ISO_8859_1);
        return Arrays.stream(values())
                .filter(format -> format.header.matcher(text).lookingAt())
                .findFirst();
    }

    /** The name that the content would have, such as {@code a.csv} for {@code a.csv.gz}. */
    String withoutSuffix(String name) {
        return suffix.matcher(name).replaceFirst("");
    }

    /** Decodes at least one member, and leaves the stream, which must support marks, at the byte after the last. */
    InputStream openMember(InputStream in, ReadingTask task) throws IOException {
        return switch (this) {
            // The JDK's reader takes a damaged or cut header of a later member for the end of the file.
            case GZIP ->
                GzipCompressorInputStream.builder()
                        .setInputStream(in)
                        .setOnMemberStart(member -> SkippedBytes.check(member.getMetaData()))
                        .get();
            case BZIP2 -> new BZip2CompressorInputStream(in, true);
            case ZSTD -> new ZstdFrames(in, task);
            // Without the cache, every block of a few bytes could have a window of 128 MiB cleared.
            case XZ -> new XZInputStream(in, MAX_XZ_KIBIBYTES, new BasicArrayCache());
            case LZ4 -> new FramedLZ4CompressorInputStream(in);
            // This one must have no cache: it would take a byte of the last window for its own.
            case LZMA -> new LZMAInputStream(in, MAX_XZ_KIBIBYTES);
            case LEGACY_LZ4 -> new LegacyLz4Frame(in);
            case ZIP -> ZippedFile.open(in);
            case DEFLATE -> new ZlibStream(in);
        };
    }

    /** Whether the file ends inside the header, after the four bytes of a signature and before any line's end. */
    private boolean isCutShort(byte[] head) {
        if (head.length < 4 || head.length >= HEADER_BYTES) {
            return false;
        }
        String text = new String(head, ISO_8859_1);
        Matcher matcher = header.matcher(text);
        return !text.contains("\n") && !matcher.lookingAt() && matcher.hitEnd();
    }

    /**
     * Whether the head inflates, or has zlib's header and is not text either. Damage in a file of a whole chunk is left to
     * {@link TextCheck}, which then has enough bytes to tell.
     */
    private static boolean isDeflate(byte[] head) {
        if (head.length < 2 || head[0] != 'x' || "\1^\u009c\u00da".indexOf(head[1] & 0xFF) < 0) {
            return false;
        }
        boolean isUtf8 = new String(head, UTF_8).indexOf('\ufffd') < 0;
        boolean isWholeLines = head[1] > 0 && head[head.length - 1] == '\n' && !TextCheck.has(head, '\0');
        return inflates(head) || (head.length < DatasetFile.CHUNK_BYTES && !isUtf8 && !isWholeLines);
    }

    /** Whether the head gives half a chunk of content, or less with the right checksum. */
    private static boolean inflates(byte[] head) {
        try (InputStream content = new ZlibStream(new ByteArrayInputStream(head))) {
            content.readNBytes(DatasetFile.CHUNK_BYTES / 2);
            return true;
        } catch (IOException notDeflate) {
            return false;
        }
    }

    @Override
    public String toString() {
        return label;
    }
}
