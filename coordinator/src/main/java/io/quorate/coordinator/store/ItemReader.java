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
import java.util.Optional;

/**
 * Reads pieces for peers. It holds no more of an item than the piece that was asked for. A blob or part is verified whole
 * before its first piece and then believed for a minute, since the receiver verifies it again. Thread-safe.
 */
final class ItemReader {
    // Under 10 MB. With few, a peer that asks for items in turn would have each one verified again for every piece.
    private static final int MAX_VERIFIED_ITEMS = 8_192;

    private final Store store;
    private final ManifestCache manifests;
    private final Cache<StoredItem, Source> verified = CacheBuilder.newBuilder()
            .maximumSize(MAX_VERIFIED_ITEMS)
            .expireAfterAccess(Duration.ofMinutes(1))
            .build();

    private interface Pieces {
        Optional<ByteString> at(long offsetBytes) throws IOException;
    }

    /** Where an item's bytes are, never the bytes themselves. */
    private record Source(long lengthBytes, Pieces pieces) {}

    ItemReader(Store store, ManifestCache manifests) {
        this.store = store;
        this.manifests = manifests;
    }

    /** Empty if there is no good copy, or no such piece. */
    Optional<FetchedPiece> read(ReadPiece command) throws IOException {
        StoredItem item = command.getItem();
        long offset = command.getOffsetBytes();
        try {
            Optional<Source> source = Optional.ofNullable(verified.getIfPresent(item));
            if (source.isEmpty()) {
                source = find(item);
                source.filter(any -> item.hasBlob() || item.hasPart()).ifPresent(found -> verified.put(item, found));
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
            verified.invalidate(item);
            return Optional.empty();
        }
    }

    private Optional<Source> find(StoredItem item) throws IOException {
        return switch (item.getKindCase()) {
            case BLOB -> verifyBlob(item.getBlob());
            case PART -> verifyPart(item.getPart());
            case CHUNK -> findChunk(item.getChunk());
            case CHUNK_DIGESTS -> findDigests(item.getChunkDigests());
            case KIND_NOT_SET -> Optional.empty();
        };
    }

    private Optional<Source> verifyBlob(ByteString digest) throws IOException {
        Blobs blobs = store.blobs();
        return blobs.isIntact(digest)
                ? Optional.of(new Source(
                        blobs.lengthBytes(digest),
                        offset -> Optional.of(blobs.readUnverified(digest, offset, CHUNK_BYTES))))
                : Optional.empty();
    }

    private Optional<Source> verifyPart(StoredPart part) throws IOException {
        Outputs outputs = store.outputs();
        return outputs.findIntact(part.getJobId(), part.getIndex(), part.getPart())
                .map(copy -> new Source(
                        part.getPart().getLengthBytes(),
                        offset -> Optional.of(outputs.readUnverified(copy, offset, CHUNK_BYTES))));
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
