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

/** The manifests in use, so that each piece or uploaded file does not read and hash a long one again. Thread-safe. */
final class ManifestCache {
    // About 200 MB of heap.
    private static final int MAX_FILES = 1 << 20;

    private final Blobs blobs;
    private final Cache<ByteString, Manifest> cache = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumWeight(MAX_FILES)
            .<ByteString, Manifest>weigher((digest, manifest) -> manifest.getFilesCount())
            .expireAfterWrite(Duration.ofMinutes(1))
            .build();

    ManifestCache(Blobs blobs) {
        this.blobs = blobs;
    }

    /** From the store itself, so that a manifest which was lost there is noticed. */
    Manifest read(ByteString digest) throws IOException {
        Manifest manifest = blobs.readManifest(digest);
        cache.put(digest, manifest);
        return manifest;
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
