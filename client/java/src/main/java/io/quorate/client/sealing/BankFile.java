package io.quorate.client.sealing;

import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.apache.commons.compress.archivers.ArchiveStreamFactory;
import org.apache.commons.compress.compressors.CompressorException;
import org.apache.commons.compress.compressors.CompressorStreamFactory;

/**
 * A file that a bank delivers, uncompressed. Any range can be read, from any thread.
 *
 * @param name the file's own, without the suffix of its compression
 * @param plain the file itself, or its decoded copy
 * @param version what shows that {@code plain} has changed
 */
public record BankFile(Path source, String name, Path plain, long lengthBytes, List<Object> version) {
    /** Each of these has a long signature and notices an early end. */
    private static final Set<String> COMPRESSIONS = Set.of(
            CompressorStreamFactory.GZIP,
            CompressorStreamFactory.BZIP2,
            CompressorStreamFactory.XZ,
            CompressorStreamFactory.ZSTANDARD,
            CompressorStreamFactory.LZ4_FRAMED);

    private static final Set<String> ARCHIVES =
            Set.of(ArchiveStreamFactory.ZIP, ArchiveStreamFactory.TAR, ArchiveStreamFactory.SEVEN_Z);

    private static final Pattern SUFFIX = Pattern.compile("(?i)\\.(gz|gzip|bz2|bzip2|xz|zst|zstd|lz4)\\z");

    /** Twice the window of xz -9. */
    private static final int DECODER_KIBIBYTES = 129 << 10;

    /** A compressed file is decoded into the folder, since its parts are read in any order, and more than once. */
    public static BankFile open(Path source, Supplier<Path> folder) throws IOException {
        if (!Files.readAttributes(source, BasicFileAttributes.class).isRegularFile()) {
            throw new IOException("it is not a regular file");
        }
        String name = source.getFileName().toString();
        try (InputStream in = new BufferedInputStream(Files.newInputStream(source))) {
            Optional<String> compression = compressionOf(in);
            if (compression.isEmpty()) {
                return of(source, name, source);
            }
            List<Object> before = versionOf(source);
            Path decoded = Files.createTempDirectory(folder.get(), "decoded").resolve("file");
            try (InputStream content = new CompressorStreamFactory(true, DECODER_KIBIBYTES)
                    .createCompressorInputStream(compression.get(), in)) {
                Files.copy(content, decoded);
            } catch (IOException failure) {
                throw new IOException(
                        "it is damaged or cut short, or its decoded copy has no room in " + folder.get() + " ("
                                + failure + ")",
                        failure);
            }
            requireSame(before, source);
            return of(source, SUFFIX.matcher(name).replaceFirst(""), decoded);
        }
    }

    /** The range must lie within the file. */
    public void read(long position, byte[] target, int length) throws IOException {
        read(position, ByteBuffer.wrap(target, 0, length));
    }

    /** Fills the buffer, from its start to its limit. */
    void read(long position, ByteBuffer buffer) throws IOException {
        // Each read has a channel of its own, since an interrupt closes one for all its readers.
        try (FileChannel channel = FileChannel.open(plain)) {
            while (buffer.hasRemaining()) {
                if (channel.read(buffer, position + buffer.position()) < 0) {
                    throw new EOFException("it has shrunk since it was opened");
                }
            }
        }
    }

    /** The kind of archive that it seems to be. Text can look like one, so this only explains a refusal. */
    public Optional<String> archiveFormat() {
        try (InputStream in = new BufferedInputStream(Files.newInputStream(plain))) {
            return Optional.of(ArchiveStreamFactory.detect(in)).filter(ARCHIVES::contains);
        } catch (IOException none) {
            return Optional.empty();
        }
    }

    /** A file that is still being written would be sealed as a shorter one. */
    public void requireUnchanged() throws IOException {
        requireSame(version, plain);
    }

    private static BankFile of(Path source, String name, Path plain) throws IOException {
        List<Object> version = versionOf(plain);
        return new BankFile(source, name, plain, Files.size(plain), version);
    }

    private static Optional<String> compressionOf(InputStream in) throws IOException {
        try {
            return Optional.of(CompressorStreamFactory.detect(in)).filter(COMPRESSIONS::contains);
        } catch (CompressorException none) {
            return Optional.empty();
        }
    }

    private static void requireSame(List<Object> version, Path file) throws IOException {
        if (!version.equals(versionOf(file))) {
            throw new IOException("it has changed while it was read; deliver it when it is whole");
        }
    }

    private static List<Object> versionOf(Path file) throws IOException {
        BasicFileAttributes now = Files.readAttributes(file, BasicFileAttributes.class);
        return List.of(now.size(), now.lastModifiedTime(), String.valueOf(now.fileKey()));
    }
}
