package io.quorate.coordinator.store;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import io.quorate.protocol.wire.Manifest;
import io.quorate.protocol.wire.ManifestFile;
import io.quorate.store.Blobs;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Semaphore;

/** The manifests in use, so that each piece or uploaded file does not read and hash a long one again. Thread-safe. */
final class ManifestCache {
    // Room for the largest manifest.
    private static final int MAX_CACHED_BYTES = 256 << 20;
    // About what a file's objects take beyond its line in the manifest.
    private static final int FILE_BYTES = 128;
    // Of blobs being parsed at once, each of which takes several times its size meanwhile. A larger one is parsed
    // alone.
    private static final int MAX_PARSED_BYTES = 32 << 20;

    private final Semaphore parsing = new Semaphore(MAX_PARSED_BYTES, true);

    private final Blobs blobs;
    private final Cache<ByteString, Manifest> cache = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumWeight(MAX_CACHED_BYTES)
            .<ByteString, Manifest>weigher(
                    (digest, manifest) -> manifest.getSerializedSize() + FILE_BYTES * manifest.getFilesCount())
            .expireAfterWrite(Duration.ofMinutes(1))
            .build();

    ManifestCache(Blobs blobs) {
        this.blobs = blobs;
    }

    /** From the store itself, so that a manifest which was lost there is noticed. */
    Manifest read(ByteString digest) throws IOException {
        int bytes = blobs.exists(digest) ? (int) Math.min(MAX_PARSED_BYTES, blobs.lengthBytes(digest)) : 0;
        parsing.acquireUninterruptibly(bytes);
        try {
            Manifest manifest = blobs.readManifest(digest);
            cache.put(digest, manifest);
            return manifest;
        } finally {
            parsing.release(bytes);
        }
    }

    /** Empty if the manifest has no file at this position. */
    Optional<ManifestFile> file(ByteString digest, int position) throws IOException {
        Manifest cached = cache.getIfPresent(digest);
        Manifest manifest = cached != null ? cached : read(digest);
        return position >= 0 && position < manifest.getFilesCount()
                ? Optional.of(manifest.getFiles(position))
                : Optional.empty();
    }
}
