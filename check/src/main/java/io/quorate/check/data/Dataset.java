package io.quorate.check.data;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** Made-up input on the client's disk, with its manifest digest as docs/receipts.md defines it. */
public record Dataset(String name, Path folder, String manifestSha256) {
    private static final int CHUNK_BYTES = 65_536;

    public static Dataset generate(String name, Path parent, long sizeBytes, Random random) throws IOException {
        Path folder = parent.resolve(name);
        Payments.write(folder, sizeBytes, random);
        ByteString.Output manifest = ByteString.newOutput();
        CodedOutputStream out = CodedOutputStream.newInstance(manifest);
        for (Path file : files(folder)) {
            out.writeBytes(1, entry(folder.relativize(file).toString(), Files.readAllBytes(file)));
        }
        out.flush();
        return new Dataset(
                name,
                folder,
                Hashing.sha256()
                        .hashBytes(manifest.toByteString().toByteArray())
                        .toString());
    }

    /** Read back from the files, so that the oracle sees what the sites see. */
    List<String> lines() {
        try {
            List<String> lines = new ArrayList<>();
            for (Path file : files(folder)) {
                lines.addAll(Oracle.lines(Files.readAllBytes(file)));
            }
            return lines;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static ByteString entry(String path, byte[] content) throws IOException {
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
