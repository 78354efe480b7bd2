package io.quorate.coordinator.store;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.quorate.protocol.evidence.JobOutput;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.wire.Decision;
import io.quorate.protocol.wire.Part;
import io.quorate.protocol.wire.Proposal;
import io.quorate.store.Blobs;
import io.quorate.store.Outputs;
import io.quorate.store.StoreHooks;
import io.quorate.transport.wire.DownloadPiece;
import io.quorate.transport.wire.DownloadRequest;
import io.quorate.transport.wire.PartOfJob;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Opens the blob or part that a client asks for. It is checked as it is sent, not before, so that the first byte does
 * not wait for the last. A damaged copy ends in an error, and the client checks every byte again. Thread-safe.
 */
final class Downloads {
    private final StoreWorker worker;
    private final SiteFiles.Host host;
    private final Cache<String, List<Part>> results =
            CacheBuilder.newBuilder().maximumSize(16).build();

    /** When each copy last failed, by its path. It may have only seemed damaged, so it is tried last and not never. */
    private final Cache<String, Long> failedAt =
            CacheBuilder.newBuilder().maximumSize(4_096).build();

    private final AtomicLong failures = new AtomicLong();

    Downloads(StoreWorker worker, SiteFiles.Host host) {
        this.worker = worker;
        this.host = host;
    }

    DownloadCall open(DownloadRequest request, ServerCallStreamObserver<DownloadPiece> reply) throws IOException {
        return request.hasPart() ? partCall(request.getPart(), reply) : blobCall(request.getBlob(), reply);
    }

    private DownloadCall blobCall(ByteString digest, ServerCallStreamObserver<DownloadPiece> reply) throws IOException {
        Blobs blobs = worker.store().blobs();
        if (!blobs.exists(digest)) {
            throw Statuses.notFound("this site has no good copy of blob " + Digests.hex(digest));
        }
        return new DownloadCall(reply, blobs.open(digest), List.of(), () -> {});
    }

    private DownloadCall partCall(PartOfJob wanted, ServerCallStreamObserver<DownloadPiece> reply) throws IOException {
        String jobId = wanted.getJobId();
        List<Part> parts = partsOf(jobId);
        checkArgument(
                wanted.getIndex() >= 0 && wanted.getIndex() < parts.size(), "job %s has %s parts", jobId, parts.size());
        Outputs outputs = worker.store().outputs();
        Optional<Outputs.Copy> copy = outputs.find(jobId, wanted.getIndex(), parts.get(wanted.getIndex())).stream()
                .min(Comparator.comparingLong(each -> failedAt.asMap().getOrDefault(each.path(), 0L)));
        if (copy.isEmpty()) {
            worker.reportBadCopy(jobId);
            throw Statuses.notFound(
                    "this site has no good copy of part %s of job %s".formatted(wanted.getIndex(), jobId));
        }
        return new DownloadCall(reply, outputs.open(copy.get()), StoreHooks.INSTALLED, () -> {
            failedAt.put(copy.get().path(), failures.incrementAndGet());
            worker.reportBadCopy(jobId);
        });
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
