package io.quorate.kernel;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorInputStream;
import org.apache.commons.compress.compressors.gzip.ExtraField;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.compress.compressors.gzip.GzipParameters;
import org.tukaani.xz.BasicArrayCache;
import org.tukaani.xz.XZInputStream;

/**
 * Reads the content of a compressed file from its start, through every layer of compression and every concatenated
 * member. A file that is cut short, fails a checksum, passes the bounds of {@link BoundedLayer} or has other bytes after its end throws
 * {@link UnreadableInputException}. Whatever else goes wrong is noted in {@link Blame} as the machine's trouble.
 */
final class DecodedFile implements AutoCloseable {
    /** A transfer may compress a compressed file again. There has to be a limit, since a file can decode to itself. */
    private static final int MAX_LAYERS = 3;

    /** A window of 128 MiB, as for zstd, and a mebibyte for the rest. It is fixed, so that all sites refuse alike. */
    private static final int MAX_XZ_KIBIBYTES = 129 * 1024;

    private final String path;
    private final Blame blame;
    private InputStream content;
    private FileFormat compression;
    private FileFormat format;

    DecodedFile(String path, FileFormat storedFormat, InputStream stored, long storedBytes, Blame blame) {
        this.path = path;
        this.blame = blame;
        content = new BufferedInputStream(stored);
        compression = storedFormat;
        format = storedFormat;
        try {
            String name = path;
            for (int layer = 0; format.isDecoded(); layer++) {
                if (layer == MAX_LAYERS) {
                    throw new IOException("it is compressed more than " + MAX_LAYERS + " times over");
                }
                compression = format;
                BoundedLayer decoded = new BoundedLayer(decoder(compression, content), storedBytes, blame);
                content = new BufferedInputStream(decoded);
                content.mark(FileFormat.HEAD_BYTES);
                name = FileFormat.withoutCompressionSuffix(name);
                format = FileFormat.of(name, content.readNBytes(FileFormat.HEAD_BYTES));
                content.reset();
                if (format.isDecoded()) {
                    decoded.feedsAnotherDecoder();
                }
            }
        } catch (Throwable thrown) {
            close();
            throw classify(thrown);
        }
    }

    /** The format of the content, inside all compression. */
    FileFormat format() {
        return format;
    }

    /** Returns less than {@code length} only at the end, which has then been checked. */
    int read(byte[] target, int offset, int length) {
        blame.reportProgress();
        try {
            return content.readNBytes(target, offset, length);
        } catch (Throwable thrown) {
            throw classify(thrown);
        }
    }

    /** Frees the decoders' native memory. */
    @Override
    public void close() {
        try {
            content.close();
        } catch (IOException harmless) {
            // Nothing was written, and closing checks nothing.
        }
    }

    private static InputStream decoder(FileFormat compression, InputStream in) throws IOException {
        return switch (compression) {
            // The JDK's reader takes a damaged or cut header of a later member for the end of the file.
            case GZIP ->
                GzipCompressorInputStream.builder()
                        .setInputStream(in)
                        .setDecompressConcatenated(true)
                        .setOnMemberStart(member -> checkHeader(member.getMetaData()))
                        .get();
            case BZIP2 -> new BZip2CompressorInputStream(in, true);
            case ZSTD -> new ZstdFrames(in);
            // Without the cache, every block of a few bytes could have a window of 128 MiB cleared.
            case XZ -> new XZInputStream(in, MAX_XZ_KIBIBYTES, new BasicArrayCache());
            default -> throw new IllegalStateException("there is no decoder for " + compression);
        };
    }

    private static void checkHeader(GzipParameters header) throws IOException {
        SkippedBytes skipped = new SkippedBytes();
        for (String text : Arrays.asList(header.getFileName(), header.getComment())) {
            if (text != null) {
                skipped.check(text.getBytes(ISO_8859_1), text.length());
            }
        }
        if (header.getExtraField() != null) {
            for (ExtraField.SubField field : header.getExtraField()) {
                skipped.check(field.getPayload(), field.getPayload().length);
            }
        }
    }

    private RuntimeException classify(Throwable thrown) {
        // The store's trouble was noted before it passed through the decoder, which may have wrapped it.
        blame.refuseAfterTrouble();
        if (thrown instanceof Error) {
            return blame.onMachine(thrown);
        }
        return new UnreadableInputException(
                path,
                "cannot be decoded as " + compression + " ("
                        + (thrown.getMessage() == null ? "it ends too early" : thrown.getMessage())
                        + "). Have it delivered again, complete and rightly named, and make a new dataset");
    }
}
