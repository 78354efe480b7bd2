package io.quorate.coordinator.store;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import io.quorate.protocol.wire.Manifest;
import io.quorate.protocol.wire.ManifestFile;
import io.quorate.store.Blobs;
import io.quorate.store.TooManyFilesException;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;

/**
 * The manifests in use, so that each piece or uploaded file does not read and hash a long one again. It also bounds the
 * heap that manifests and listings take while they are worked on. Thread-safe.
 */
final class ManifestCache {
    // About 750 files. It is half of what the transport charges a client's call for.
    private static final long SMALL_BYTES = 256 << 10;
    // About what a file's objects take beyond its line in the manifest.
    private static final int FILE_BYTES = 128;

    private final Lock largeWork = new ReentrantLock(true);

    private final Blobs blobs;
    private final long newBytes;
    private final long largeBytes;
    private final Cache<ByteString, Manifest> cache;

    ManifestCache(Blobs blobs, long largeBytes) {
        this(blobs, largeBytes, largeBytes);
    }

    /**
     * @param newBytes the most for the manifest or listing of files that are not bound yet
     * @param largeBytes the most for any other, and for the cache
     */
    ManifestCache(Blobs blobs, long newBytes, long largeBytes) {
        this.newBytes = newBytes;
        this.blobs = blobs;
        this.largeBytes = largeBytes;
        cache = CacheBuilder.newBuilder()
                .concurrencyLevel(1)
                .maximumWeight(largeBytes)
                .<ByteString, Manifest>weigher(
                        (digest, manifest) -> manifest.getSerializedSize() + FILE_BYTES * manifest.getFilesCount())
                .expireAfterWrite(Duration.ofMinutes(1))
                .build();
    }

    /** Reads manifests and lists folders, with this limit for each. It may be run twice, and must return neither. */
    interface Work<T> {
        T run(long maxBytes) throws IOException;
    }

    /** Work on few files runs at once. Work on many waits, since only one such runs at a time. */
    <T> T withRoom(Work<T> work) throws IOException {
        try {
            return work.run(SMALL_BYTES);
        } catch (TooManyFilesException large) {
            largeWork.lock();
            try {
                return work.run(largeBytes);
            } finally {
                largeWork.unlock();
            }
        }
    }

    /** For work that may lead to a new dataset. It has the lower limit, unless the files are bound already. */
    <T> T withRoomToAccept(BooleanSupplier isBound, Work<T> work) throws IOException {
        try {
            return withRoom(maxBytes -> work.run(Math.min(maxBytes, newBytes)));
        } catch (TooManyFilesException tooMany) {
            if (!isBound.getAsBoolean()) {
                throw tooMany;
            }
            return withRoom(work);
        }
    }

    /** For {@link Work}: whether it has been found to have many files. */
    static boolean isForMany(long maxBytes) {
        return maxBytes > SMALL_BYTES;
    }

    /** For {@link Work}: whether it would be run again with a higher limit. */
    boolean hasMoreRoomThan(long maxBytes) {
        return maxBytes < largeBytes;
    }

    /** For {@link Work}. From the store itself, so that a manifest which was lost there is noticed. */
    Manifest read(ByteString digest, long maxBytes) throws IOException {
        Manifest manifest = blobs.readManifest(digest, maxBytes);
        cache.put(digest, manifest);
        return manifest;
    }

    /** Empty if the manifest has no file at this position. */
    Optional<ManifestFile> file(ByteString digest, int position) throws IOException {
        Manifest cached = cache.getIfPresent(digest);
        return cached != null
                ? fileOf(cached, position)
                : withRoom(maxBytes -> {
                    // Another thread may have read it while this one waited.
                    Manifest fresh = cache.getIfPresent(digest);
                    return fileOf(fresh != null ? fresh : read(digest, maxBytes), position);
                });
    }

    private static Optional<ManifestFile> fileOf(Manifest manifest, int position) {
        return position >= 0 && position < manifest.getFilesCount()
                ? Optional.of(manifest.getFiles(position))
                : Optional.empty();
    }
}
