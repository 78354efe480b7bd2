package io.quorate.check.data;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** Made-up input on the client's disk, with its manifest digest as docs/reference/receipts.md defines it. */
public record Dataset(String name, Path folder, String manifestSha256) {
    private static final int CHUNK_BYTES = 65_536;
    private static final long CRC32C_POLYNOMIAL = 0x1_05EC_76F1L;
    private static final Pattern HIDDEN = Pattern.compile("(^|/)[._]");

    public static Dataset generate(String name, Path parent, long sizeBytes, Random random) {
        try {
            Payments.write(parent.resolve(name), sizeBytes, random);
            return of(name, parent.resolve(name));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** For a job of one map, which can be slow without taking a site's every core. */
    public static Dataset inOneFile(String name, Path parent, long sizeBytes, Random random) {
        List<String> lines =
                generate(name + "-apart", parent, sizeBytes, random).lines();
        try {
            Path folder = Files.createDirectory(parent.resolve(name));
            Files.write(folder.resolve("all.csv"), lines, ISO_8859_1);
            return of(name, folder);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Payments in which no line is rejected. */
    public static Dataset valid(String name, Path parent, long sizeBytes, Random random) {
        List<List<String>> files = generate(name + "-dirty", parent, sizeBytes, random).linesByFile().stream()
                .map(lines -> lines.stream().filter(Oracle::isValid).toList())
                .toList();
        return ofLines(name, parent, files);
    }

    static Dataset ofLines(String name, Path parent, List<List<String>> files) {
        try {
            Path folder = Files.createDirectory(parent.resolve(name));
            for (int index = 0; index < files.size(); index++) {
                Files.write(folder.resolve(index + ".csv"), files.get(index), ISO_8859_1);
            }
            return of(name, folder);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Only the first file, without its last line: a delivery that broke off. */
    public Dataset firstFileCutShort() {
        List<String> lines = linesByFile().get(0);
        return ofLines(name + "-short", folder.getParent(), List.of(lines.subList(0, lines.size() - 1)));
    }

    /** Writes what {@code sha256sum} would print of the files, and returns where. */
    public Path writeChecksums() {
        try {
            List<String> lines = new ArrayList<>();
            for (Path file : files(folder)) {
                lines.add(Hashing.sha256().hashBytes(Files.readAllBytes(file)) + "  " + folder.relativize(file));
            }
            return Files.write(folder.resolveSibling(name + ".sha256"), lines);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Each file is gzipped as two members that meet in mid-line. Hidden files hold lines that no job may read. */
    public static Dataset compressed(String name, Path parent, long sizeBytes, Random random) {
        Path folder = generate(name, parent, sizeBytes, random).folder();
        try {
            for (Path file : files(folder)) {
                byte[] bytes = Files.readAllBytes(file);
                Files.delete(file);
                ByteString.Output members = ByteString.newOutput();
                int half = bytes.length / 2;
                for (byte[] member :
                        List.of(Arrays.copyOf(bytes, half), Arrays.copyOfRange(bytes, half, bytes.length))) {
                    try (OutputStream out = new GZIPOutputStream(members)) {
                        out.write(member);
                    }
                }
                Files.write(Path.of(file + ".gz"), members.toByteString().toByteArray());
            }
            Files.writeString(folder.resolve("_RECEIPT"), "not input\n");
            Files.writeString(Files.createDirectory(folder.resolve(".drafts")).resolve("0.csv"), "not input\n");
            return of(name, folder);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Of a download, from which it deletes all but the parts. */
    public static Dataset ofParts(String name, Path download) {
        try {
            for (Path file : files(download)) {
                if (!file.getFileName().toString().startsWith("part-")) {
                    Files.delete(file);
                }
            }
            return of(name, download);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public static Dataset of(String name, Path folder) {
        return of(name, folder, file -> "");
    }

    static Dataset of(String name, Path folder, Function<Path, String> baseRoot) {
        try {
            ByteString.Output manifest = ByteString.newOutput();
            CodedOutputStream out = CodedOutputStream.newInstance(manifest);
            for (Path file : files(folder)) {
                out.writeBytes(
                        1, entry(folder.relativize(file).toString(), Files.readAllBytes(file), baseRoot.apply(file)));
            }
            out.flush();
            byte[] bytes = manifest.toByteString().toByteArray();
            return new Dataset(name, folder, Hashing.sha256().hashBytes(bytes).toString());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public Dataset named(String otherName) {
        return new Dataset(otherName, folder, manifestSha256);
    }

    /** A copy with one file altered, which is also left alone in {@code put}. The sites keep the rest in {@code root}. */
    public Dataset corrected(String otherName, String root, Path put, Random random) {
        try {
            Path copy = folder.resolveSibling(otherName);
            for (Path file : files(folder)) {
                Path target = copy.resolve(folder.relativize(file));
                Files.createDirectories(target.getParent());
                Files.copy(file, target);
            }
            Path altered = of(otherName, copy).alterManyDigits(random);
            Files.copy(altered, Files.createDirectories(put).resolve(altered.getFileName()));
            return of(otherName, copy, file -> file.equals(altered) ? "" : root);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** As {@link #alterOneDigit}, in so many places that a settlement of the former bytes cannot pass for right. */
    public Path alterManyDigits(Random random) {
        for (int count = 0; count < 30; count++) {
            alterOneDigit(random);
        }
        return alterOneDigit(random);
    }

    /** Returns the file that it changed. This dataset's digest is then out of date. */
    public Path alterOneDigit(Random random) {
        try {
            Path file = folder.resolve("0.csv");
            byte[] bytes = Files.readAllBytes(file);
            int at = random.nextInt(bytes.length);
            while (bytes[at] < '0' || bytes[at] > '9') {
                at = (at + 1) % bytes.length;
            }
            bytes[at] ^= 1;
            return Files.write(file, bytes);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /**
     * Adds CRC32C's polynomial to five bytes of the first file's first chunk, which changes no CRC32C that covers them.
     * Returns that file. A second call undoes the first.
     */
    public Path toggleKeepingCrc() {
        try {
            Path file = files(folder).get(0);
            byte[] bytes = Files.readAllBytes(file);
            for (int index = 0; index < 5; index++) {
                bytes[index] ^= (byte) (CRC32C_POLYNOMIAL >>> (8 * index));
            }
            return Files.write(file, bytes);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public List<String> lines() {
        return linesByFile().stream().flatMap(List::stream).toList();
    }

    /** Read back from the files, so that the oracle sees what the sites see. */
    List<List<String>> linesByFile() {
        try {
            List<List<String>> lines = new ArrayList<>();
            for (Path file : files(folder)) {
                if (!HIDDEN.matcher(folder.relativize(file).toString()).find()) {
                    try (InputStream stored = Files.newInputStream(file);
                            InputStream in = file.toString().endsWith(".gz") ? new GZIPInputStream(stored) : stored) {
                        lines.add(Oracle.lines(in.readAllBytes()));
                    }
                }
            }
            return lines;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static ByteString entry(String path, byte[] content, String baseRoot) throws IOException {
        Hasher chunks = Hashing.sha256().newHasher();
        for (int offset = 0; offset < content.length; offset += CHUNK_BYTES) {
            int length = Math.min(CHUNK_BYTES, content.length - offset);
            chunks.putBytes(Hashing.sha256().hashBytes(content, offset, length).asBytes());
        }
        ByteString.Output entry = ByteString.newOutput();
        CodedOutputStream out = CodedOutputStream.newInstance(entry);
        out.writeString(1, path);
        if (content.length > 0) {
            out.writeUInt64(2, content.length);
        }
        out.writeByteArray(3, chunks.hash().asBytes());
        if (!baseRoot.isEmpty()) {
            out.writeString(4, baseRoot);
        }
        out.flush();
        return entry.toByteString();
    }

    private static List<Path> files(Path folder) throws IOException {
        try (Stream<Path> walk = Files.walk(folder)) {
            return walk.filter(Files::isRegularFile)
                    .sorted(Comparator.comparing(Path::toString))
                    .toList();
        }
    }
}
