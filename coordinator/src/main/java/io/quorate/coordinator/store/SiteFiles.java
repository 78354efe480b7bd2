package io.quorate.coordinator.store;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.quorate.protocol.evidence.RequestRules;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.model.Signer;
import io.quorate.protocol.wire.Decision;
import io.quorate.protocol.wire.HoldingStatement;
import io.quorate.protocol.wire.JobResult;
import io.quorate.protocol.wire.Proposal;
import io.quorate.protocol.wire.SurveyFiles;
import io.quorate.protocol.wire.Surveyed;
import io.quorate.store.Blobs;
import io.quorate.store.Outputs;
import io.quorate.store.StoreHook;
import io.quorate.store.StorePaths;
import io.quorate.store.StoredFile;
import io.quorate.store.WrongBytesException;
import io.quorate.transport.wire.BlobDigests;
import io.quorate.transport.wire.DownloadPiece;
import io.quorate.transport.wire.DownloadRequest;
import io.quorate.transport.wire.FileServiceGrpc;
import io.quorate.transport.wire.MissingFilesReply;
import io.quorate.transport.wire.MissingFilesRequest;
import io.quorate.transport.wire.Nothing;
import io.quorate.transport.wire.PartOfJob;
import io.quorate.transport.wire.SurveyReply;
import io.quorate.transport.wire.SurveyRequest;
import io.quorate.transport.wire.UploadPiece;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** The calls by which clients put files into this site's store and get them out. It blocks the server's threads on the disk. */
public final class SiteFiles extends FileServiceGrpc.FileServiceImplBase {
    // A job has one jar, one manifest and a few shipped files; each asked for is read whole.
    private static final int MAX_BLOBS_ASKED = 4_096;

    private final StoreWorker worker;
    private final Signer signer;
    private final Host host;
    private final Reserve reserve;
    private final Executor syncing = StoreWorker.pool("store-upload", UploadCall.SYNCS_AT_ONCE);
    private final Map<SurveyFiles, Survey> surveys = new HashMap<>();
    private final Cache<String, JobResult> results =
            CacheBuilder.newBuilder().maximumSize(16).build();

    /** The rest of the coordinator. A future that fails with a gRPC status passes it on to the client. */
    public interface Host {
        CompletableFuture<Optional<Decision>> decision(String name);

        CompletableFuture<?> blobStored(ByteString digest);

        /** Has the engine hash the root. Completes after the core, too, was given the answer. */
        CompletableFuture<Surveyed> survey(SurveyFiles request);
    }

    private record Survey(long version, List<StoredFile> listing, CompletableFuture<Surveyed> answer) {}

    public SiteFiles(StoreWorker worker, Signer signer, Host host, long reserveBytes) {
        this.reserve = new Reserve(worker.store(), reserveBytes);
        this.worker = worker;
        this.signer = signer;
        this.host = host;
    }

    @Override
    public void missingBlobs(BlobDigests request, StreamObserver<BlobDigests> reply) {
        BlobDigests.Builder missing = BlobDigests.newBuilder();
        try {
            checkArgument(request.getDigestsCount() <= MAX_BLOBS_ASKED, "ask for at most %s blobs", MAX_BLOBS_ASKED);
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
            missing = missingFiles(request);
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
        ByteString digest = request.getManifestDigest();
        String root = StorePaths.uploadRoot(digest);
        worker.uploads().touch(StorePaths.blob(digest));
        worker.uploads().enter(root);
        try {
            MissingFiles files =
                    new MissingFiles(worker.store(), digest, worker.manifests().read(digest));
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
        try {
            checkArgument(
                    RequestRules.isSaneRoot(request.getRoot()),
                    "'%s' is not a path inside the store; give one relative to it, such as incoming/night-1",
                    request.getRoot());
            var unused = surveyOf(SurveyFiles.newBuilder()
                            .setRoot(StorePaths.checkRoot(request.getRoot()))
                            .setOnlyNewFiles(request.getOnlyNewFiles())
                            .build())
                    .thenApply(this::replyTo)
                    .whenComplete((answer, failure) -> {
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
            call = request.hasPart() ? partCall(request.getPart(), reply) : blobCall(request.getBlob(), reply);
        } catch (IOException | RuntimeException failure) {
            reply.onError(Statuses.of(failure));
            return;
        }
        call.start();
    }

    /**
     * A call shares the survey that is running only if the folder still lists as it did when that one began. Otherwise
     * an {@code adopt} at the close could be answered by a survey that never saw the last files.
     */
    private CompletableFuture<Surveyed> surveyOf(SurveyFiles request) throws IOException {
        String root = request.getRoot();
        List<StoredFile> listing = worker.store().inputs().listDelivered(root);
        if (listing.isEmpty()) {
            throw Statuses.notFound("this site's store has no files under " + root);
        }
        worker.uploads().touch(StorePaths.hashed(root));
        worker.uploads().enter(root);
        Survey survey;
        synchronized (surveys) {
            long version = worker.uploads().version(root);
            Survey last = surveys.get(request);
            if (last != null
                    && !last.answer().isDone()
                    && last.version() == version
                    && last.listing().equals(listing)) {
                survey = last;
            } else {
                CompletableFuture<?> before = last == null
                        ? CompletableFuture.completedFuture(root)
                        : last.answer().handle((surveyed, failure) -> root);
                survey =
                        new Survey(version, listing, before.thenComposeAsync(ignored -> host.survey(request), syncing));
                surveys.put(request, survey);
            }
        }
        return survey.answer()
                .whenCompleteAsync(
                        (surveyed, failure) -> {
                            synchronized (surveys) {
                                surveys.remove(request, survey);
                            }
                            worker.uploads().leave(root);
                        },
                        syncing);
    }

    private SurveyReply replyTo(Surveyed surveyed) {
        if (!surveyed.getError().isEmpty()) {
            throw Status.DATA_LOSS
                    .withDescription("could not hash " + surveyed.getRoot() + ": " + surveyed.getError())
                    .asRuntimeException();
        }
        worker.uploads().touch(StorePaths.blob(surveyed.getManifestDigest()));
        return SurveyReply.newBuilder()
                .setStatement(signer.sign(HoldingStatement.newBuilder()
                        .setRoot(surveyed.getRoot())
                        .setManifestDigest(surveyed.getManifestDigest())
                        .build()))
                .setFiles(surveyed.getFiles())
                .setTotalBytes(surveyed.getTotalBytes())
                .setReadBytes(surveyed.getTotalBytes() - surveyed.getRememberedBytes())
                .build();
    }

    private DownloadCall blobCall(ByteString digest, ServerCallStreamObserver<DownloadPiece> reply) throws IOException {
        Blobs blobs = worker.store().blobs();
        if (!blobs.isIntact(digest)) {
            throw Statuses.notFound("this site has no good copy of blob " + Digests.hex(digest));
        }
        return new DownloadCall(reply, blobs.open(digest), List.of(), () -> {});
    }

    private DownloadCall partCall(PartOfJob wanted, ServerCallStreamObserver<DownloadPiece> reply) throws IOException {
        String jobId = wanted.getJobId();
        JobResult result = resultOf(jobId);
        checkArgument(
                wanted.getIndex() >= 0 && wanted.getIndex() < result.getPartsCount(),
                "job %s has %s parts",
                jobId,
                result.getPartsCount());
        Outputs outputs = worker.store().outputs();
        Optional<Outputs.Copy> copy = outputs.findIntact(jobId, wanted.getIndex(), result.getParts(wanted.getIndex()));
        if (copy.isEmpty()) {
            worker.reportBadCopy(jobId);
            throw Statuses.notFound(
                    "this site has no good copy of part %s of job %s".formatted(wanted.getIndex(), jobId));
        }
        return new DownloadCall(
                reply, outputs.open(copy.get()), StoreHook.INSTALLED, () -> worker.reportBadCopy(jobId));
    }

    private JobResult resultOf(String jobId) throws InvalidProtocolBufferException {
        checkArgument(Names.isValid(jobId), "a job's ID is %s", Names.RULE);
        JobResult cached = results.getIfPresent(jobId);
        if (cached != null) {
            return cached;
        }
        Decision decision = host.decision(Names.OUTCOME + jobId)
                .join()
                .orElseThrow(() -> Status.UNAVAILABLE
                        .withDescription("this site knows of no outcome of job " + jobId)
                        .asRuntimeException());
        Proposal outcome = Proposal.parseFrom(decision.getProposal());
        if (!outcome.hasCommitted()) {
            throw Statuses.notFound("job " + jobId + " failed or was cancelled, so it has no output");
        }
        results.put(jobId, outcome.getCommitted().getResult());
        return outcome.getCommitted().getResult();
    }
}
