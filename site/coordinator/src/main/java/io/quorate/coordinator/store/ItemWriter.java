package io.quorate.coordinator.store;

import com.google.protobuf.ByteString;
import io.quorate.protocol.wire.InputChunk;
import io.quorate.protocol.wire.ManifestFile;
import io.quorate.protocol.wire.StoredItem;
import io.quorate.protocol.wire.StoredPart;
import io.quorate.protocol.wire.WritePiece;
import io.quorate.store.InputFile;
import io.quorate.store.Outputs;
import io.quorate.store.Store;
import io.quorate.store.Upload;
import io.quorate.store.WrongBytesException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** Writes what peers send. An item gets its name in the store only once it is whole and has the right digest.
 * All of a transfer must come from one thread, and so must all transfers that are not of parts. */
final class ItemWriter {
    private final Store store;
    private final ManifestCache manifests;
    private final Map<Long, Arriving> transfers = new ConcurrentHashMap<>();

    private interface Finish {
        void run() throws IOException;
    }

    private record Arriving(OutputStream out, Finish finish) {}

    ItemWriter(Store store, ManifestCache manifests) {
        this.store = store;
        this.manifests = manifests;
    }

    /** False if the bytes were wrong. */
    boolean write(WritePiece piece) throws IOException {
        if (piece.hasItem()) {
            transfers.put(piece.getTransfer(), begin(piece.getItem()));
        }
        Arriving arriving = transfers.get(piece.getTransfer());
        if (arriving == null) {
            throw new IOException("an earlier piece of this transfer could not be written");
        }
        boolean goesOn = false;
        try {
            Optional<ByteString> plain = piece.getInflatedBytes() == 0
                    ? Optional.of(piece.getData())
                    : Deflation.inflate(piece.getData(), piece.getInflatedBytes());
            if (plain.isEmpty()) {
                return false;
            }
            plain.get().writeTo(arriving.out());
            if (piece.getLast()) {
                arriving.finish().run();
            }
            goesOn = !piece.getLast();
            return true;
        } catch (WrongBytesException wrong) {
            return false;
        } finally {
            if (!goesOn) {
                abandon(piece.getTransfer());
            }
        }
    }

    void abandon(long transfer) throws IOException {
        Arriving arriving = transfers.remove(transfer);
        if (arriving != null) {
            arriving.out().close();
        }
    }

    private Arriving begin(StoredItem item) throws IOException {
        ByteArrayOutputStream held = new ByteArrayOutputStream();
        return switch (item.getKindCase()) {
            case BLOB -> {
                Upload upload = store.blobs().upload(item.getBlob());
                yield new Arriving(upload, upload::finish);
            }
            case PART -> {
                StoredPart part = item.getPart();
                Outputs.PartWriter writer = store.outputs().create(part.getJobId(), part.getIndex());
                yield new Arriving(writer, () -> writer.finish(part.getPart().getSha256()));
            }
            case CHUNK -> new Arriving(held, () -> repair(item.getChunk(), ByteString.copyFrom(held.toByteArray())));
            case CHUNK_DIGESTS ->
                new Arriving(
                        held,
                        () -> store.inputs()
                                .restoreIndex(fileOf(item.getChunkDigests()), ByteString.copyFrom(held.toByteArray())));
            case KIND_NOT_SET -> throw new IllegalArgumentException("a stored item has no kind");
        };
    }

    private void repair(InputChunk chunk, ByteString bytes) throws IOException {
        ManifestFile file = fileOf(chunk);
        try (InputFile input = store.inputs().open(chunk.getRoot(), file)) {
            if (input.indexedDigests(chunk.getChunk(), 1).isEmpty()) {
                InputChecker.requireRoomForDigests(file);
            }
            input.repair(chunk.getChunk(), bytes);
        }
    }

    private ManifestFile fileOf(InputChunk chunk) throws IOException {
        return manifests.file(chunk.getManifestDigest(), chunk.getFile()).orElseThrow();
    }
}
