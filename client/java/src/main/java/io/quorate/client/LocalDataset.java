package io.quorate.client;

import com.google.protobuf.ByteString;
import io.grpc.Deadline;
import io.quorate.protocol.evidence.RequestRules;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.Hasher;
import io.quorate.protocol.model.Manifests;
import io.quorate.protocol.wire.BindDataset;
import io.quorate.protocol.wire.Manifest;
import io.quorate.protocol.wire.ManifestFile;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The files under a folder on the client's disk, hashed. A derived dataset also has files that name another root. */
record LocalDataset(Path folder, Manifest manifest, ByteString manifestDigest, FileSource source) {
    /** What Java makes of bytes in a name that it cannot decode. */
    private static final int REPLACEMENT_CHARACTER = 0xFFFD;

    interface FileSource {
        /** The file with this path in the manifest is on the disk until {@code use} returns. */
        void lend(String path, Consumer<Path> use);

        /** Whether the disk has room for many to be lent at once. */
        default boolean lendsMany() {
            return true;
        }
    }

    LocalDataset(Path folder, Manifest manifest, ByteString manifestDigest) {
        this(folder, manifest, manifestDigest, (path, use) -> use.accept(folder.resolve(path)));
    }

    static LocalDataset read(Path folder, Optional<Deadline> deadline) {
        if (!Files.isDirectory(folder)) {
            throw QuorateException.refused(folder + " is not a folder; name the folder that holds the dataset's files");
        }
        List<Path> files;
        try (Stream<Path> entries = Files.walk(folder, FileVisitOption.FOLLOW_LINKS)) {
            files = entries.filter(entry -> !Files.isDirectory(entry)).toList();
        } catch (IOException e) {
            throw QuorateException.refused("read " + folder, e);
        } catch (UncheckedIOException e) {
            throw QuorateException.refused("read " + folder, e.getCause());
        }
        if (files.isEmpty()) {
            throw QuorateException.refused(folder + " holds no file, and a dataset needs one; it may be empty");
        }
        return of(folder, files, deadline);
    }

    /** The parts that {@code get} has left in the folder. */
    static LocalDataset ofResult(Path folder, Outcome outcome, Optional<Deadline> deadline) {
        List<Path> parts = outcome.files().stream()
                .map(file -> folder.resolve(file.path()))
                .toList();
        if (parts.isEmpty()) {
            throw QuorateException.refused(
                    "job " + outcome.job().getId()
                            + " has written no file, and a dataset needs one; run it without LazyOutputFormat to get an empty one");
        }
        LocalDataset local = of(folder, parts, deadline);
        // Checked after the manifest is made, so that the receipt vouches for the bytes that it describes.
        ResultFolder.requireParts(folder, outcome, deadline);
        return local;
    }

    /** The files of a base, with those under {@code put} added or in their place, and without some. */
    static LocalDataset derive(
            BindDataset base,
            Manifest ofBase,
            Optional<Path> put,
            Collection<String> without,
            Optional<Deadline> deadline) {
        Map<String, ManifestFile> files = new HashMap<>();
        ofBase.getFilesList()
                .forEach(file -> files.put(
                        file.getPath(),
                        file.toBuilder()
                                .setRoot(Manifests.rootOf(file, base.getRoot()))
                                .build()));
        for (String path : new TreeSet<>(without)) {
            if (files.remove(path) == null) {
                throw QuorateException.refused("dataset %s has no file %s; `quorate dataset files %s` lists its files"
                        .formatted(base.getName(), Untrusted.line(path), base.getName()));
            }
        }
        for (ManifestFile file : put.map(
                        folder -> read(folder, deadline).manifest().getFilesList())
                .orElse(List.of())) {
            if (without.contains(file.getPath())) {
                throw QuorateException.refused(file.getPath() + " is both put and left out; choose one");
            }
            files.put(file.getPath(), file);
        }
        Manifest manifest = Manifests.of(files.values());
        if (files.isEmpty()) {
            throw QuorateException.refused("that would leave no file, and a dataset needs one");
        }
        if (!RequestRules.fitBaseRoots(Manifests.baseRoots(manifest))) {
            throw QuorateException.refused(
                    "the chain of corrections is too long; derive from an earlier dataset, with all files that changed since");
        }
        return new LocalDataset(put.orElse(Path.of("")), manifest, Digests.sha256(manifest.toByteString()));
    }

    private static LocalDataset of(Path folder, List<Path> files, Optional<Deadline> deadline) {
        Manifest manifest = Manifests.of(files.parallelStream()
                .map(file -> describe(folder, file, deadline))
                .toList());
        return new LocalDataset(folder, manifest, Digests.sha256(manifest.toByteString()));
    }

    String root() {
        return RequestRules.uploadRoot(manifestDigest);
    }

    long totalBytes() {
        return manifest.getFilesList().stream()
                .mapToLong(ManifestFile::getLengthBytes)
                .sum();
    }

    static ManifestFile describe(Path folder, Path file, Optional<Deadline> deadline) {
        // A link that leads nowhere may stand for a whole bank's payments.
        if (!Files.isRegularFile(file)) {
            throw QuorateException.refused(
                    file + " is neither a file nor a folder, nor a link to one; mend it or remove it");
        }
        if (folder.relativize(file).toString().indexOf(REPLACEMENT_CHARACTER) >= 0) {
            throw QuorateException.refused(
                    "the name of " + file + " is not text in this locale; rename it, or set LC_ALL");
        }
        MessageDigest whole = Hasher.newSha256();
        MessageDigest chunk = Hasher.newSha256();
        byte[] buffer = new byte[Manifests.CHUNK_BYTES];
        long length = 0;
        try (InputStream in = Files.newInputStream(file)) {
            for (int read = fill(buffer, in); read > 0; read = fill(buffer, in)) {
                chunk.update(buffer, 0, read);
                whole.update(chunk.digest());
                length += read;
                Content.requireTimeLeft(file, deadline);
            }
        } catch (IOException e) {
            throw QuorateException.refused("read " + file, e);
        }
        return ManifestFile.newBuilder()
                .setPath(folder.relativize(file).toString().replace(File.separatorChar, '/'))
                .setLengthBytes(length)
                .setDigest(ByteString.copyFrom(whole.digest()))
                .build();
    }

    private static int fill(byte[] buffer, InputStream in) throws IOException {
        return in.readNBytes(buffer, 0, buffer.length);
    }
}
