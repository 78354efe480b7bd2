package io.quorate.store;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.io.ByteStreams;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.Hasher;
import io.quorate.protocol.model.Manifests;
import io.quorate.protocol.wire.Manifest;
import io.quorate.protocol.wire.ManifestFile;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.security.MessageDigest;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;

/** Jars, shipped files and manifests, each under its SHA-256 and verified on every read. */
public final class Blobs {
    /** An exbibyte: more than any store holds, and little enough that no sum of lengths overflows. */
    private static final long MAX_DATASET_BYTES = 1L << 60;

    /** A million files with paths of 80 bytes. */
    private static final long MAX_MANIFEST_BYTES = 128 << 20;

    private final Volume volume;

    Blobs(Volume volume) {
        this.volume = volume;
    }

    /** Reads the whole blob to find out. */
    public boolean isIntact(ByteString digest) throws IOException {
        return VerifiedStream.isIntact(volume, StorePaths.blob(digest), digest);
    }

    /** Trust nothing that was read until the stream has ended: a damaged blob throws in place of its end. */
    public InputStream open(ByteString digest) throws IOException {
        return new VerifiedStream(volume, StorePaths.blob(digest), digest);
    }

    public ByteString read(ByteString digest) throws IOException {
        try (InputStream in = open(digest)) {
            return ByteString.readFrom(in);
        }
    }

    public boolean exists(ByteString digest) throws IOException {
        try {
            volume.open(StorePaths.blob(digest)).close();
            return true;
        } catch (FileNotFoundException missing) {
            return false;
        }
    }

    public long lengthBytes(ByteString digest) throws IOException {
        return volume.lengthBytes(StorePaths.blob(digest));
    }

    /** Only for a receiver that verifies the whole blob itself. */
    public ByteString readUnverified(ByteString digest, long position, int length) throws IOException {
        return volume.read(StorePaths.blob(digest), position, length);
    }

    /** A client may call any bytes a manifest. One that makes no sense is an {@link IllegalArgumentException}. */
    public Manifest readManifest(ByteString digest) throws IOException {
        return readManifest(digest, Long.MAX_VALUE);
    }

    /** Throws {@link TooManyFilesException} rather than return more bytes of heap than this. */
    public Manifest readManifest(ByteString digest, long maxBytes) throws IOException {
        return checked(parseManifest(digest, new FileListLimit("the manifest", maxBytes)));
    }

    /** The same for a short blob that the caller has verified. */
    public static Manifest manifestIn(ByteString bytes) throws IOException {
        return checked(Manifests.parse(bytes, file -> {}));
    }

    private static Manifest checked(Manifest manifest) {
        Set<String> paths = new HashSet<>();
        long totalBytes = 0;
        for (ManifestFile file : manifest.getFilesList()) {
            String path = StorePaths.checkRelative(file.getPath());
            checkArgument(paths.add(path), "the manifest lists '%s' twice, so its lines would count twice", path);
            checkArgument(
                    file.getLengthBytes() >= 0 && file.getLengthBytes() <= MAX_DATASET_BYTES - totalBytes,
                    "the manifest gives '%s' an impossible length",
                    path);
            checkArgument(file.getDigest().size() == Digests.BYTES, "the manifest gives '%s' no digest", path);
            totalBytes += file.getLengthBytes();
        }
        return manifest;
    }

    /** Gives the digest of each of the manifest's files, and takes no more memory for a long manifest than for a short one. */
    public void forEachFileDigest(ByteString manifestDigest, Consumer<ByteString> action) throws IOException {
        try (InputStream blob = open(manifestDigest)) {
            try {
                Manifests.forEachFile(CodedInputStream.newInstance(blob), file -> action.accept(file.getDigest()));
            } catch (InvalidProtocolBufferException | IllegalArgumentException senseless) {
                // If damage is the reason, the stream says so at its end.
                ByteStreams.exhaust(blob);
                throw senseless;
            }
        }
    }

    private Manifest parseManifest(ByteString digest, FileListLimit limit) throws IOException {
        ByteString bytes;
        try (InputStream blob = open(digest)) {
            checkArgument(
                    lengthBytes(digest) <= MAX_MANIFEST_BYTES,
                    "a manifest takes at most %s MiB; put the files in several datasets",
                    MAX_MANIFEST_BYTES >> 20);
            limit.requireRoomFor(lengthBytes(digest));
            bytes = ByteString.readFrom(blob);
        }
        return Manifests.parse(
                bytes,
                file -> limit.addFile(file.getPath().length() + file.getRoot().length()));
    }

    /** Returns the blob's digest, once it is synced. */
    public ByteString put(ByteString bytes) throws IOException {
        ByteString digest = Digests.sha256(bytes);
        if (syncIfIntact(digest)) {
            return digest;
        }
        try (Upload upload = upload(digest)) {
            bytes.writeTo(upload);
            upload.finish();
        }
        return digest;
    }

    /** Its writer may have been killed before it had synced. */
    private boolean syncIfIntact(ByteString digest) throws IOException {
        if (!isIntact(digest)) {
            return false;
        }
        try (Volume.Source existing = volume.open(StorePaths.blob(digest))) {
            existing.sync();
        }
        return true;
    }

    public Upload upload(ByteString digest) throws IOException {
        String path = StorePaths.blob(digest);
        MessageDigest sha256 = Hasher.newSha256();
        Draft draft = new Draft(volume, path);
        return new Upload() {
            @Override
            public void write(byte[] bytes, int offset, int length) throws IOException {
                sha256.update(bytes, offset, length);
                draft.write(bytes, offset, length);
            }

            @Override
            public void finish() throws IOException {
                if (!digest.equals(ByteString.copyFrom(sha256.digest()))) {
                    throw new WrongBytesException("the bytes sent for " + path + " have another digest");
                }
                // Not every file system replaces a file in one step, so a good copy is left alone.
                if (!syncIfIntact(digest)) {
                    draft.name(path);
                }
            }

            @Override
            public void close() throws IOException {
                draft.close();
            }
        };
    }
}
