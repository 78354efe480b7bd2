package io.quorate.coordinator.console;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import io.quorate.protocol.model.Hasher;
import io.quorate.protocol.wire.ManifestFile;
import io.quorate.store.Store;
import io.quorate.store.StoredFile;
import java.io.IOException;
import java.security.MessageDigest;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Tells whether a delivered file has the bytes that a dataset has bound. Its time cannot tell that, since the sender sets it.
 * The store remembers the digests of most files. The others are read here, a little in each look. For one look at a time.
 */
final class DeliveredBytes {
    /** For each root. Under a second of a disk's time. */
    static final long BYTES_PER_LOOK = 256 << 20;

    /** Reads are whole multiples of this, and so of the store's chunks. A small file is charged as much. */
    private static final long STEP_BYTES = 1 << 20;

    /** Some 500 bytes each. */
    private static final int MAX_DIGESTS = 10_000;

    /** A look leaves at most one file of each root half read. */
    private static final int MAX_HALF_READ = 64;

    private record Version(String root, StoredFile file) {}

    private record Progress(MessageDigest ofChunks, long bytes) {}

    private final Store store;
    private final long bytesPerLook;
    private final Cache<Version, ByteString> digests =
            CacheBuilder.newBuilder().maximumSize(MAX_DIGESTS).build();
    private final Cache<Version, Progress> halfRead =
            CacheBuilder.newBuilder().maximumSize(MAX_HALF_READ).build();

    DeliveredBytes(Store store, long bytesPerLook) {
        this.store = store;
        this.bytesPerLook = bytesPerLook;
    }

    Look lookAt(String root, List<StoredFile> listing) throws IOException {
        return new Look(root, store.hashMemory().lastSeen(root, listing));
    }

    final class Look {
        private final String root;
        private final Map<String, ManifestFile> remembered;
        private long stepsLeft = bytesPerLook / STEP_BYTES;

        private Look(String root, Map<String, ManifestFile> remembered) {
            this.root = root;
            this.remembered = remembered;
        }

        /** Until the file has been read to its end, its time is all there is to go by. */
        boolean isAsBound(StoredFile file, ManifestFile bound, Instant boundAt) {
            return file.lengthBytes() == bound.getLengthBytes()
                    && digestOf(new Version(root, file))
                            .map(bound.getDigest()::equals)
                            .orElse(file.modifiedEpochMillis() <= boundAt.toEpochMilli());
        }

        private Optional<ByteString> digestOf(Version version) {
            return Optional.ofNullable(remembered.get(version.file().path()))
                    .map(ManifestFile::getDigest)
                    .or(() -> Optional.ofNullable(digests.getIfPresent(version)))
                    .or(() -> stepsLeft > 0 ? readOn(version) : Optional.empty());
        }

        private Optional<ByteString> readOn(Version version) {
            StoredFile file = version.file();
            Progress done = Optional.ofNullable(halfRead.asMap().remove(version))
                    .orElseGet(() -> new Progress(Hasher.newSha256(), 0));
            long bytes = Math.min(file.lengthBytes() - done.bytes(), stepsLeft * STEP_BYTES);
            stepsLeft -= bytes / STEP_BYTES + 1;
            try {
                done.ofChunks()
                        .update(store.inputs()
                                .hash(root, file.path(), done.bytes(), bytes)
                                .joinedDigests()
                                .asReadOnlyByteBuffer());
            } catch (IOException changingOrUnreadable) {
                // One such file must not hide the state of all others. The next look tries again.
                return Optional.empty();
            }
            if (done.bytes() + bytes < file.lengthBytes()) {
                halfRead.put(version, new Progress(done.ofChunks(), done.bytes() + bytes));
                return Optional.empty();
            }
            ByteString digest = ByteString.copyFrom(done.ofChunks().digest());
            digests.put(version, digest);
            return Optional.of(digest);
        }
    }
}
