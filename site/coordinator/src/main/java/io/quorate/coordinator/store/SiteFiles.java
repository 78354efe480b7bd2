package io.quorate.coordinator.store;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.quorate.protocol.model.ClientRole;
import io.quorate.protocol.model.Corrections;
import io.quorate.protocol.model.Priority;
import io.quorate.protocol.model.Signer;
import io.quorate.protocol.wire.ChecksumFiles;
import io.quorate.protocol.wire.Checksummed;
import io.quorate.protocol.wire.CutStripes;
import io.quorate.protocol.wire.Decision;
import io.quorate.protocol.wire.EngineCommand;
import io.quorate.protocol.wire.EngineEvent;
import io.quorate.protocol.wire.PrepareFiles;
import io.quorate.protocol.wire.StripesCut;
import io.quorate.protocol.wire.SurveyFiles;
import io.quorate.protocol.wire.Surveyed;
import io.quorate.store.Blobs;
import io.quorate.store.StorePaths;
import io.quorate.store.WrongBytesException;
import io.quorate.transport.wire.BlobDigests;
import io.quorate.transport.wire.DownloadPiece;
import io.quorate.transport.wire.DownloadRequest;
import io.quorate.transport.wire.FileSample;
import io.quorate.transport.wire.FileServiceGrpc;
import io.quorate.transport.wire.FolderOfJob;
import io.quorate.transport.wire.FolderView;
import io.quorate.transport.wire.MissingFilesReply;
import io.quorate.transport.wire.MissingFilesRequest;
import io.quorate.transport.wire.Nothing;
import io.quorate.transport.wire.SurveyReply;
import io.quorate.transport.wire.SurveyRequest;
import io.quorate.transport.wire.UploadPiece;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.BitSet;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** The calls by which clients put files into this site's store and get them out. It blocks the server's threads on the disk. */
public final class SiteFiles extends FileServiceGrpc.FileServiceImplBase {
    // A job has one jar, one manifest and a few shipped files; each asked for is read whole.
    private static final int MAX_BLOBS_ASKED = 4_096;

    private final StoreWorker worker;
    private final Host host;
    private final Reserve reserve;
    private final Executor syncing = StoreWorker.pool("store-upload", UploadCall.SYNCS_AT_ONCE);
    private final DatasetHashing surveys;
    private final DerivedSurveys derivedSurveys;
    private final FileChecksums checksums;
    private final Preparations preparations;
    private final Downloads downloads;
    private final BoundDatasets boundDatasets;

    /** The rest of the coordinator. A future that fails with a gRPC status passes it on to the client. */
    public interface Host {
        CompletableFuture<Optional<Decision>> decision(String name);

        CompletableFuture<Corrections.Standing> standingOf(String jobId);

        CompletableFuture<Boolean> hasDatasetUnder(String root);

        /** Of the client whose call is being handled on this thread. */
        ClientRole callerRole();

        CompletableFuture<?> blobStored(ByteString digest);

        /** Has the engine hash the root. Completes after the core, too, was given the answer. */
        CompletableFuture<Surveyed> survey(SurveyFiles request);

        /** Sends the engine a command that carries this number, and completes with the event that echoes it. */
        CompletableFuture<EngineEvent> ask(long request, EngineCommand command);

        /** Has the engine end that command soon. It is still answered. */
        void stop(long request);
    }

    public SiteFiles(StoreWorker worker, Signer signer, Host host, long reserveBytes) {
        this.reserve = new Reserve(worker.store(), reserveBytes);
        this.worker = worker;
        this.host = host;
        this.surveys = new DatasetHashing(worker, signer, host, syncing);
        this.checksums = new FileChecksums(host, surveys);
        this.derivedSurveys = new DerivedSurveys(worker, signer, surveys, checksums);
        this.preparations = new Preparations(worker, host, surveys, syncing);
        this.downloads = new Downloads(worker, host);
        this.boundDatasets = new BoundDatasets(worker, host);
    }

    @Override
    public void missingBlobs(BlobDigests request, StreamObserver<BlobDigests> reply) {
        BlobDigests.Builder missing = BlobDigests.newBuilder();
        try {
            checkArgument(request.getDigestsCount() <= MAX_BLOBS_ASKED, "ask for at most %s blobs", MAX_BLOBS_ASKED);
            worker.store().requireOwn();
            for (ByteString digest : request.getDigestsList()) {
                if (!hasAndKeeps(digest)) {
                    missing.addDigests(digest);
                }
            }
        } catch (IOException | RuntimeException failure) {
            reply.onError(Statuses.of(failure));
            return;
        }
        reply.onNext(missing.build());
        reply.onCompleted();
    }

    @Override
    public void missingFiles(MissingFilesRequest request, StreamObserver<MissingFilesReply> reply) {
        BitSet missing;
        try {
            missing = request.getAdoptedIn().isEmpty()
                    ? missingFiles(request)
                    : boundDatasets.absentAdopted(request.getAdoptedIn());
        } catch (IOException | RuntimeException failure) {
            reply.onError(Statuses.of(failure));
            return;
        }
        reply.onNext(MissingFilesReply.newBuilder()
                .setFiles(ByteString.copyFrom(missing.toByteArray()))
                .build());
        reply.onCompleted();
    }

    /** Only a blob that exists is noted, so that asking for others takes no memory. It may have gone just before. */
    private boolean hasAndKeeps(ByteString digest) throws IOException {
        Blobs blobs = worker.store().blobs();
        if (!blobs.isIntact(digest)) {
            return false;
        }
        worker.uploads().touch(StorePaths.blob(digest));
        return blobs.exists(digest);
    }

    private BitSet missingFiles(MissingFilesRequest request) throws IOException {
        worker.store().requireOwn();
        ByteString digest = request.getManifestDigest();
        String root = StorePaths.uploadRoot(digest);
        worker.uploads().touch(StorePaths.blob(digest));
        worker.uploads().enter(root);
        try {
            // A dataset with too many files is refused before they are sent.
            surveys.withRoomFor(
                    root, maxBytes -> worker.manifests().read(digest, maxBytes).getFilesCount());
            MissingFiles files = new MissingFiles(worker.store(), digest, worker.manifests());
            return request.getJobId().isEmpty() ? files.find() : files.findAfterCopying(request.getJobId(), reserve);
        } catch (FileNotFoundException | WrongBytesException | InvalidProtocolBufferException noManifest) {
            throw Statuses.notFound("this site has no good copy of the dataset's manifest");
        } finally {
            worker.uploads().leave(root);
        }
    }

    @Override
    public StreamObserver<UploadPiece> upload(StreamObserver<Nothing> reply) {
        return new UploadCall(worker, host, reserve, syncing, reply);
    }

    @Override
    public void survey(SurveyRequest request, StreamObserver<SurveyReply> reply) {
        answerAt(
                request.getPriority(),
                reply,
                () -> request.getDerived() ? derivedSurveys.answer(request) : surveys.answer(request));
    }

    @Override
    public void sampleFiles(SurveyRequest request, StreamObserver<FileSample> reply) {
        answer(reply, () -> CompletableFuture.completedFuture(preparations.sample(request.getRoot())));
    }

    @Override
    public void checksum(ChecksumFiles request, StreamObserver<Checksummed> reply) {
        answerAt(request.getPriority(), reply, () -> checksums.answerClient(request));
    }

    @Override
    public void cut(CutStripes request, StreamObserver<StripesCut> reply) {
        answerAt(request.getPriority(), reply, () -> preparations.cut(request));
    }

    @Override
    public void prepare(PrepareFiles request, StreamObserver<SurveyReply> reply) {
        answerAt(request.getPriority(), reply, () -> preparations.prepare(request));
    }

    @Override
    public void describeFolder(FolderOfJob request, StreamObserver<FolderView> reply) {
        answer(reply, () -> CompletableFuture.completedFuture(new FolderViews(host).describe(request)));
    }

    private interface Work<T> {
        CompletableFuture<T> start() throws IOException;
    }

    /** For work that makes that of a lower priority pause. It writes to the store, and its answer vouches for files there. */
    private <T> void answerAt(int priority, StreamObserver<T> reply, Work<T> work) {
        answer(reply, () -> {
            if (Priority.of(priority) == Priority.HIGH && !host.callerRole().includes(Priority.HIGH.role())) {
                throw Status.PERMISSION_DENIED
                        .withDescription(
                                "not authorised: a high priority takes the role '" + Priority.HIGH.role() + "'")
                        .asRuntimeException();
            }
            worker.store().requireOwn();
            return work.start().thenComposeAsync(this::ifStoreIsStillOwn, syncing);
        });
    }

    private <T> CompletableFuture<T> ifStoreIsStillOwn(T answer) {
        try {
            worker.store().requireOwn();
            return CompletableFuture.completedFuture(answer);
        } catch (IOException refusal) {
            return CompletableFuture.failedFuture(refusal);
        }
    }

    private static <T> void answer(StreamObserver<T> reply, Work<T> work) {
        try {
            var unused = work.start().whenComplete((answer, failure) -> {
                if (failure == null) {
                    reply.onNext(answer);
                    reply.onCompleted();
                } else {
                    reply.onError(Statuses.of(failure));
                }
            });
        } catch (IOException | RuntimeException failure) {
            reply.onError(Statuses.of(failure));
        }
    }

    @Override
    public void download(DownloadRequest request, StreamObserver<DownloadPiece> observer) {
        var reply = (ServerCallStreamObserver<DownloadPiece>) observer;
        DownloadCall call;
        try {
            call = request.hasBoundFile()
                    ? boundDatasets.download(request.getBoundFile(), reply)
                    : downloads.open(request, reply);
        } catch (IOException | RuntimeException failure) {
            reply.onError(Statuses.of(failure));
            return;
        }
        call.start();
    }
}
