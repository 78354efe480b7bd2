package io.quorate.coordinator.store;

import static io.quorate.protocol.model.Manifests.CHUNK_BYTES;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import io.quorate.protocol.wire.FetchedPiece;
import io.quorate.protocol.wire.InputChunk;
import io.quorate.protocol.wire.ManifestFile;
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
 * Reads pieces for peers. A blob or part is verified whole before its first piece and then believed
 * for a minute, since the receiver verifies it again. Thread-safe.
 */
final class ItemReader {
    private final Store store;
    private final ManifestCache manifests;
    private final Cache<StoredItem, Verified> verified = CacheBuilder.newBuilder()
            .maximumSize(64)
            .expireAfterAccess(Duration.ofMinutes(1))
            .build();

    private interface Pieces {
        ByteString at(long offsetBytes) throws IOException;
    }

    private record Verified(long lengthBytes, Pieces pieces) {
        static Verified of(ByteString bytes) {
            return new Verified(
                    bytes.size(),
                    offset -> bytes.substring((int) offset, (int) Math.min(bytes.size(), offset + CHUNK_BYTES)));
        }
    }

    ItemReader(Store store, ManifestCache manifests) {
        this.store = store;
        this.manifests = manifests;
    }

    /** Empty if there is no good copy, or no such piece. */
    Optional<FetchedPiece> read(ReadPiece command) throws IOException {
        StoredItem item = command.getItem();
        long offset = command.getOffsetBytes();
        try {
            Optional<Verified> source = Optional.ofNullable(verified.getIfPresent(item));
            if (source.isEmpty()) {
                source = verify(item);
                source.ifPresent(found -> verified.put(item, found));
            }
            if (source.isEmpty() || offset >= Math.max(1, source.get().lengthBytes())) {
                return Optional.empty();
            }
            ByteString plain = source.get().pieces().at(offset);
            Optional<ByteString> deflated = command.getDeflate() ? Deflation.deflate(plain) : Optional.empty();
            return Optional.of(FetchedPiece.newBuilder()
                    .setOffsetBytes(offset)
                    .setLengthBytes(source.get().lengthBytes())
                    .setData(deflated.orElse(plain))
                    .setDeflated(deflated.isPresent())
                    .build());
        } catch (FileNotFoundException | DamagedInputException | WrongBytesException lost) {
            verified.invalidate(item);
            return Optional.empty();
        }
    }

    private Optional<Verified> verify(StoredItem item) throws IOException {
        return switch (item.getKindCase()) {
            case BLOB -> verifyBlob(item.getBlob());
            case PART -> verifyPart(item.getPart());
            case CHUNK -> readInput(item.getChunk(), false).map(Verified::of);
            case CHUNK_DIGESTS -> readInput(item.getChunkDigests(), true).map(Verified::of);
            case KIND_NOT_SET -> Optional.empty();
        };
    }

    private Optional<Verified> verifyBlob(ByteString digest) throws IOException {
        Blobs blobs = store.blobs();
        return blobs.isIntact(digest)
                ? Optional.of(new Verified(
                        blobs.lengthBytes(digest), offset -> blobs.readUnverified(digest, offset, CHUNK_BYTES)))
                : Optional.empty();
    }

    private Optional<Verified> verifyPart(StoredPart part) throws IOException {
        Outputs outputs = store.outputs();
        return outputs.findIntact(part.getJobId(), part.getIndex(), part.getPart())
                .map(copy -> new Verified(
                        part.getPart().getLengthBytes(), offset -> outputs.readUnverified(copy, offset, CHUNK_BYTES)));
    }

    private Optional<ByteString> readInput(InputChunk where, boolean digests) throws IOException {
        Optional<ManifestFile> file = manifests.file(where.getManifestDigest(), where.getFile());
        if (file.isEmpty()) {
            return Optional.empty();
        }
        try (InputFile input = store.inputs().open(where.getRoot(), file.get())) {
            if (digests) {
                return input.chunkDigests();
            }
            if (where.getChunk() < 0 || where.getChunk() >= input.chunks()) {
                return Optional.empty();
            }
            byte[] chunk = new byte[CHUNK_BYTES];
            int length = input.read(where.getChunk() * CHUNK_BYTES, chunk, 0, CHUNK_BYTES);
            return Optional.of(ByteString.copyFrom(chunk, 0, length));
        }
    }
}
