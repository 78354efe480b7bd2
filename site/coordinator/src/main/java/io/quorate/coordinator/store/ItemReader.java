package io.quorate.coordinator.store;

import static io.quorate.protocol.model.Manifests.CHUNK_BYTES;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.Manifests;
import io.quorate.protocol.wire.FetchedPiece;
import io.quorate.protocol.wire.InputChunk;
import io.quorate.protocol.wire.ReadPiece;
import io.quorate.protocol.wire.StoredItem;
import io.quorate.protocol.wire.StoredPart;
import io.quorate.store.Blobs;
import io.quorate.store.DamagedInputException;
import io.quorate.store.InputFile;
import io.quorate.store.Outputs;
import io.quorate.store.Store;
import io.quorate.store.WrongBytesException;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads pieces for peers. It holds no more of an item than the piece that was asked for. No piece waits for a check of the
 * whole item, which takes as long as the item is large: the receiver verifies it. Thread-safe.
 */
final class ItemReader {
    private static final Logger LOG = LoggerFactory.getLogger(ItemReader.class);

    // Under 10 MB. With few, a peer that asks for items in turn would have each one checked again for every piece.
    private static final int MAX_FOUND_ITEMS = 8_192;

    private final Store store;
    private final ManifestCache manifests;
    private final Executor verifying;
    private final Consumer<String> onBadCopy;
    private final Cache<StoredItem, Source> found = CacheBuilder.newBuilder()
            .maximumSize(MAX_FOUND_ITEMS)
            .expireAfterAccess(Duration.ofMinutes(1))
            .build();

    private interface Pieces {
        Optional<ByteString> at(long offsetBytes) throws IOException;
    }

    /** Where an item's bytes are, never the bytes themselves. */
    private record Source(long lengthBytes, Pieces pieces) {}

    ItemReader(Store store, ManifestCache manifests, Executor verifying, Consumer<String> onBadCopy) {
        this.onBadCopy = onBadCopy;
        this.verifying = verifying;
        this.store = store;
        this.manifests = manifests;
    }

    /** Empty if there is no good copy, or no such piece. */
    Optional<FetchedPiece> read(ReadPiece command) throws IOException {
        StoredItem item = command.getItem();
        long offset = command.getOffsetBytes();
        try {
            Optional<Source> source = Optional.ofNullable(found.getIfPresent(item));
            if (source.isEmpty()) {
                source = find(item);
                source.filter(any -> item.hasBlob() || item.hasPart()).ifPresent(each -> found.put(item, each));
            }
            if (source.isEmpty()
                    || offset % CHUNK_BYTES != 0
                    || offset >= Math.max(1, source.get().lengthBytes())) {
                return Optional.empty();
            }
            long lengthBytes = source.get().lengthBytes();
            return source.get().pieces().at(offset).map(plain -> {
                Optional<ByteString> deflated = command.getDeflate() ? Deflation.deflate(plain) : Optional.empty();
                return FetchedPiece.newBuilder()
                        .setOffsetBytes(offset)
                        .setLengthBytes(lengthBytes)
                        .setData(deflated.orElse(plain))
                        .setDeflated(deflated.isPresent())
                        .build();
            });
        } catch (FileNotFoundException | DamagedInputException | WrongBytesException lost) {
            found.invalidate(item);
            return Optional.empty();
        }
    }

    private Optional<Source> find(StoredItem item) throws IOException {
        return switch (item.getKindCase()) {
            case BLOB -> findBlob(item.getBlob());
            case PART -> findPart(item.getPart());
            case CHUNK -> findChunk(item.getChunk());
            case CHUNK_DIGESTS -> findDigests(item.getChunkDigests());
            case KIND_NOT_SET -> Optional.empty();
        };
    }

    private Optional<Source> findBlob(ByteString digest) throws IOException {
        Blobs blobs = store.blobs();
        return blobs.exists(digest)
                ? Optional.of(new Source(
                        blobs.lengthBytes(digest),
                        offset -> Optional.of(blobs.readUnverified(digest, offset, CHUNK_BYTES))))
                : Optional.empty();
    }

    /** The part is checked meanwhile. If the copy is damaged, later pieces come from a good one, or are refused. */
    private Optional<Source> findPart(StoredPart part) throws IOException {
        Outputs outputs = store.outputs();
        List<Outputs.Copy> copies = outputs.find(part.getJobId(), part.getIndex(), part.getPart());
        if (copies.isEmpty()) {
            return Optional.empty();
        }
        AtomicReference<Optional<Outputs.Copy>> best = new AtomicReference<>(Optional.of(copies.get(0)));
        verifying.execute(() -> {
            try {
                best.set(outputs.findIntact(part.getJobId(), part.getIndex(), part.getPart()));
                // No later piece may be asked for: a small part is gone by now, and a storage proof takes one piece.
                if (best.get().isEmpty()) {
                    onBadCopy.accept(part.getJobId());
                }
            } catch (IOException | RuntimeException failure) {
                LOG.debug("could not check {}: {}", copies.get(0).path(), failure.toString());
            }
        });
        return Optional.of(new Source(part.getPart().getLengthBytes(), offset -> {
            Outputs.Copy copy = best.get().orElseThrow(() -> new FileNotFoundException("there is no good copy"));
            return Optional.of(outputs.readUnverified(copy, offset, CHUNK_BYTES));
        }));
    }

    private Optional<Source> findChunk(InputChunk where) throws IOException {
        long chunk = where.getChunk();
        return manifests
                .file(where.getManifestDigest(), where.getFile())
                .filter(file -> chunk >= 0 && chunk < Manifests.countChunks(file.getLengthBytes()))
                .map(file -> new Source(Manifests.chunkBytes(file.getLengthBytes(), chunk), offset -> {
                    try (InputFile input = store.inputs().open(where.getRoot(), file)) {
                        // Without the chunk's entry, the read would hash the whole file to make a new index.
                        if (input.indexedDigests(chunk, 1).isEmpty()) {
                            return Optional.empty();
                        }
                        byte[] bytes = new byte[CHUNK_BYTES];
                        int length = input.read(chunk * CHUNK_BYTES, bytes, 0, CHUNK_BYTES);
                        return Optional.of(ByteString.copyFrom(bytes, 0, length));
                    }
                }));
    }

    private Optional<Source> findDigests(InputChunk where) throws IOException {
        return manifests.file(where.getManifestDigest(), where.getFile()).map(file -> {
            long lengthBytes = Manifests.countChunks(file.getLengthBytes()) * Digests.BYTES;
            return new Source(lengthBytes, offset -> {
                try (InputFile input = store.inputs().open(where.getRoot(), file)) {
                    int pieceBytes = (int) Math.min(CHUNK_BYTES, lengthBytes - offset);
                    return input.indexedDigests(offset / Digests.BYTES, pieceBytes / Digests.BYTES);
                }
            });
        });
    }
}
