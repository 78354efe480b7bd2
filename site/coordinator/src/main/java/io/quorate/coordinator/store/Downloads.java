package io.quorate.coordinator.store;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.ServerCallStreamObserver;
import io.quorate.protocol.evidence.JobOutput;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.model.PartArchive;
import io.quorate.protocol.wire.Decision;
import io.quorate.protocol.wire.Part;
import io.quorate.protocol.wire.Proposal;
import io.quorate.store.Blobs;
import io.quorate.store.Outputs;
import io.quorate.store.StoreHooks;
import io.quorate.transport.wire.DownloadPiece;
import io.quorate.transport.wire.DownloadRequest;
import io.quorate.transport.wire.FolderOfJob;
import io.quorate.transport.wire.PartOfJob;
import java.io.IOException;
import java.io.InputStream;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Opens the blob, part or folder that a client asks for. It is checked as it is sent, not before, so that the first byte does
 * not wait for the last. A damaged copy ends in an error, and the client checks every byte again. Thread-safe.
 */
final class Downloads {
    /** A thousand parts of a night's statements. */
    private static final long KEPT_ARCHIVES_BYTES = 64 << 20;

    private final StoreWorker worker;
    private final SiteFiles.Host host;
    private final Cache<String, List<Part>> results =
            CacheBuilder.newBuilder().maximumSize(16).build();

    /** When each copy last failed, by its path. It may have only seemed damaged, so it is tried last and not never. */
    private final Cache<String, Long> failedAt =
            CacheBuilder.newBuilder().maximumSize(4_096).build();

    /** By the copy's path. */
    private final Cache<String, PartArchive> archives = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumWeight(KEPT_ARCHIVES_BYTES)
            .weigher((String path, PartArchive archive) -> archive.heapBytes())
            .softValues()
            .build();

    private final AtomicLong failures = new AtomicLong();

    Downloads(StoreWorker worker, SiteFiles.Host host) {
        this.worker = worker;
        this.host = host;
    }

    DownloadCall open(DownloadRequest request, ServerCallStreamObserver<DownloadPiece> reply) throws IOException {
        return switch (request.getSourceCase()) {
            case PART -> partCall(request.getPart(), reply);
            case FOLDER_PROOF -> proofCall(request.getFolderProof(), reply);
            case FOLDER_FILE -> fileCall(request.getFolderFile(), reply);
            default -> blobCall(request.getBlob(), reply);
        };
    }

    private DownloadCall blobCall(ByteString digest, ServerCallStreamObserver<DownloadPiece> reply) throws IOException {
        Blobs blobs = worker.store().blobs();
        if (!blobs.exists(digest)) {
            throw Statuses.notFound("this site has no good copy of blob " + Digests.hex(digest));
        }
        return new DownloadCall(reply, blobs.open(digest), List.of(), () -> {});
    }

    private DownloadCall partCall(PartOfJob wanted, ServerCallStreamObserver<DownloadPiece> reply) throws IOException {
        HeldPart held = new HeldPart(wanted.getJobId(), wanted.getIndex());
        return held.send(worker.store().outputs().open(held.copy), reply);
    }

    private DownloadCall proofCall(FolderOfJob wanted, ServerCallStreamObserver<DownloadPiece> reply)
            throws IOException {
        FolderViews.check(wanted);
        HeldPart held = new HeldPart(wanted.getJobId(), wanted.getPart());
        return held.send(held.archive().prove(wanted.getFolder()).toByteString().newInput(), reply);
    }

    private DownloadCall fileCall(FolderOfJob wanted, ServerCallStreamObserver<DownloadPiece> reply)
            throws IOException {
        FolderViews.check(wanted);
        HeldPart held = new HeldPart(wanted.getJobId(), wanted.getPart());
        PartArchive.Entry file = held.archive()
                .find(wanted.getFolder())
                .orElseThrow(() -> Statuses.notFound("part " + wanted.getPart() + " has no file in that folder"));
        return held.send(worker.store().outputs().open(held.copy, file), reply);
    }

    /** This site's most promising copy of a part. */
    private final class HeldPart {
        private final String jobId;
        private final int index;
        private final Part part;
        private final Outputs.Copy copy;

        HeldPart(String jobId, int index) throws IOException {
            this.jobId = jobId;
            this.index = index;
            List<Part> parts = partsOf(jobId);
            checkArgument(index >= 0 && index < parts.size(), "job %s has %s parts", jobId, parts.size());
            part = parts.get(index);
            Optional<Outputs.Copy> best = worker.store().outputs().find(jobId, index, part).stream()
                    .min(Comparator.comparingLong(each -> failedAt.asMap().getOrDefault(each.path(), 0L)));
            if (best.isEmpty()) {
                worker.reportBadCopy(jobId);
                throw noGoodCopy();
            }
            copy = best.get();
        }

        DownloadCall send(InputStream bytes, ServerCallStreamObserver<DownloadPiece> reply) {
            return new DownloadCall(reply, bytes, StoreHooks.INSTALLED, this::reportDamage);
        }

        PartArchive archive() throws IOException {
            checkArgument(!part.getFoldersRoot().isEmpty(), "job %s has no folders", jobId);
            Optional<PartArchive> archive = Optional.ofNullable(archives.getIfPresent(copy.path()));
            try {
                if (archive.isEmpty()) {
                    archive = PartArchive.open(
                            part,
                            (position, length) -> worker.store().outputs().readUnverified(copy, position, length));
                    archive.ifPresent(opened -> archives.put(copy.path(), opened));
                }
                return archive.orElseThrow(this::noGoodCopy);
            } finally {
                if (archive.isEmpty()) {
                    reportDamage();
                }
            }
        }

        private void reportDamage() {
            archives.invalidate(copy.path());
            failedAt.put(copy.path(), failures.incrementAndGet());
            worker.reportBadCopy(jobId);
        }

        private StatusRuntimeException noGoodCopy() {
            return Statuses.notFound("this site has no good copy of part %s of job %s".formatted(index, jobId));
        }
    }

    private List<Part> partsOf(String jobId) throws InvalidProtocolBufferException {
        checkArgument(Names.isValid(jobId), "a job's ID is %s", Names.RULE);
        List<Part> cached = results.getIfPresent(jobId);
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
        List<Part> parts = new JobOutput(outcome.getCommitted()).parts();
        results.put(jobId, parts);
        return parts;
    }
}
