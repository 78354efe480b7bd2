package io.quorate.coordinator.store;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.grpc.stub.StreamObserver;
import io.quorate.protocol.custody.CustodyLimits;
import io.quorate.protocol.evidence.RequestRules;
import io.quorate.protocol.wire.ManifestFile;
import io.quorate.store.StorePaths;
import io.quorate.store.Upload;
import io.quorate.transport.wire.DatasetFile;
import io.quorate.transport.wire.Nothing;
import io.quorate.transport.wire.UploadPiece;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One client's stream of files. It writes on the call's own thread, and gRPC delivers the next piece
 * only when the last has returned, so a slow disk slows the client down.
 */
final class UploadCall implements StreamObserver<UploadPiece> {
    private static final Logger LOG = LoggerFactory.getLogger(UploadCall.class);

    // Syncs of small files that wait side by side are committed by the disk together.
    static final int SYNCS_AT_ONCE = 16;

    // What even the smallest file takes of a disk.
    private static final int LEAST_FILE_BYTES = 4_096;

    private final StoreWorker worker;
    private final SiteFiles.Host host;
    private final Reserve reserve;
    private final Executor syncing;
    private final StreamObserver<Nothing> reply;
    private final Set<String> roots = new HashSet<>();
    private final Deque<CompletableFuture<?>> unsynced = new ArrayDeque<>();
    private Optional<Incoming> current = Optional.empty();
    private long currentBytes;
    private long bytesUntilCheck;
    private boolean over;

    private record Incoming(Upload upload, Optional<ByteString> blob) {}

    UploadCall(
            StoreWorker worker, SiteFiles.Host host, Reserve reserve, Executor syncing, StreamObserver<Nothing> reply) {
        this.worker = worker;
        this.host = host;
        this.reserve = reserve;
        this.syncing = syncing;
        this.reply = reply;
    }

    @Override
    public void onNext(UploadPiece piece) {
        if (over) {
            return;
        }
        try {
            if (piece.getTargetCase() != UploadPiece.TargetCase.TARGET_NOT_SET) {
                finishCurrent();
                current = Optional.of(begin(piece));
                currentBytes = 0;
            }
            Incoming incoming = current.orElseThrow(() -> Statuses.invalid("an upload must begin by naming a file"));
            requireRoom(incoming, piece.getData().size());
            currentBytes += piece.getData().size();
            if (incoming.blob().isPresent() && currentBytes > CustodyLimits.MAX_BLOB_BYTES) {
                throw Statuses.invalid("a jar or shipped file may have at most %s MiB; put larger data in a dataset"
                        .formatted(CustodyLimits.MAX_BLOB_BYTES >> 20));
            }
            piece.getData().writeTo(incoming.upload());
        } catch (IOException | RuntimeException failure) {
            end();
            reply.onError(Statuses.of(failure));
        }
    }

    @Override
    public void onCompleted() {
        if (over) {
            return;
        }
        try {
            finishCurrent();
            awaitSyncs(0);
            worker.store().requireOwn();
        } catch (IOException | RuntimeException failure) {
            end();
            reply.onError(Statuses.of(failure));
            return;
        }
        end();
        reply.onNext(Nothing.getDefaultInstance());
        reply.onCompleted();
    }

    @Override
    public void onError(Throwable cancelled) {
        end();
    }

    private void requireRoom(Incoming incoming, int pieceBytes) throws IOException {
        bytesUntilCheck -= Math.max(pieceBytes, LEAST_FILE_BYTES);
        if (bytesUntilCheck >= 0) {
            return;
        }
        if (incoming.blob().isPresent()) {
            reserve.requireForBlob();
        } else {
            reserve.require();
        }
        bytesUntilCheck = Reserve.CHECK_EVERY_BYTES;
    }

    private Incoming begin(UploadPiece piece) throws IOException {
        worker.store().requireOwn();
        if (piece.hasBlob()) {
            worker.uploads().touch(StorePaths.blob(piece.getBlob()));
            return new Incoming(worker.store().blobs().upload(piece.getBlob()), Optional.of(piece.getBlob()));
        }
        ManifestFile file = piece.hasBoundFile()
                ? new BoundDatasets(worker, host).locate(piece.getBoundFile())
                : fileOf(piece.getDatasetFile());
        if (piece.hasBoundFile() && !RequestRules.isUploadRoot(file.getRoot())) {
            return new Incoming(worker.store().inputs().restore(file), Optional.empty());
        }
        ByteString manifestDigest = piece.hasBoundFile()
                ? StorePaths.manifestOfUpload(file.getRoot())
                : piece.getDatasetFile().getManifestDigest();
        String root = StorePaths.uploadRoot(manifestDigest);
        if (roots.add(root)) {
            worker.uploads().touch(StorePaths.blob(manifestDigest));
            worker.uploads().enter(root);
        }
        return new Incoming(worker.store().inputs().upload(manifestDigest, file), Optional.empty());
    }

    private ManifestFile fileOf(DatasetFile target) throws IOException {
        try {
            return worker.manifests()
                    .file(target.getManifestDigest(), target.getFile())
                    .orElseThrow(() -> Statuses.invalid("the manifest has no file number " + target.getFile()));
        } catch (FileNotFoundException | InvalidProtocolBufferException noManifest) {
            throw Statuses.invalid("a dataset's manifest must be uploaded before its files");
        }
    }

    private void finishCurrent() {
        if (current.isEmpty()) {
            return;
        }
        Incoming incoming = current.get();
        current = Optional.empty();
        if (incoming.blob().isPresent()) {
            // At once, because the next file may need it as its manifest.
            finish(incoming.upload());
            unsynced.add(host.blobStored(incoming.blob().get()));
        } else {
            unsynced.add(CompletableFuture.runAsync(() -> finish(incoming.upload()), syncing));
        }
        awaitSyncs(SYNCS_AT_ONCE);
    }

    private static void finish(Upload upload) {
        try (upload) {
            upload.finish();
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    private void awaitSyncs(int leaving) {
        while (unsynced.size() > leaving) {
            unsynced.remove().join();
        }
    }

    private void end() {
        over = true;
        try {
            if (current.isPresent()) {
                current.get().upload().close();
            }
        } catch (IOException failure) {
            LOG.warn("could not discard an unfinished upload: {}", failure.toString());
        }
        current = Optional.empty();
        roots.forEach(worker.uploads()::leave);
        roots.clear();
    }
}
