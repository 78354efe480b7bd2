package io.quorate.coordinator.store;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.grpc.Context;
import io.grpc.Status;
import io.quorate.protocol.evidence.Limits;
import io.quorate.protocol.evidence.RequestRules;
import io.quorate.protocol.job.BoundStripe;
import io.quorate.protocol.wire.CutStripes;
import io.quorate.protocol.wire.EngineCommand;
import io.quorate.protocol.wire.EngineEvent;
import io.quorate.protocol.wire.PrepareFiles;
import io.quorate.protocol.wire.Specification;
import io.quorate.protocol.wire.StripesCut;
import io.quorate.store.StorePaths;
import io.quorate.store.StoredFile;
import io.quorate.transport.wire.FileSample;
import io.quorate.transport.wire.SurveyReply;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;

/** Checks what a client wants mapped ahead of a job, and passes it to the engine. Thread-safe. */
final class Preparations {
    /** Each command has a thread in the engine, until that has answered it. */
    static final int MAX_COMMANDS = 8;

    /** Room for the order of the largest federation's sites. */
    private static final int MAX_NOTE_BYTES = 8 << 10;

    private final StoreWorker worker;
    private final SiteFiles.Host host;
    private final DatasetHashing surveys;
    private final Executor syncing;
    private final Semaphore places = new Semaphore(MAX_COMMANDS);
    /** The roots that a sample has just found to have files, and not too many. A client asks for one before it prepares. */
    private final Cache<String, Boolean> justListed = CacheBuilder.newBuilder()
            .maximumSize(MAX_COMMANDS)
            .expireAfterWrite(Duration.ofSeconds(10))
            .build();

    /** The engine outlives a coordinator, and may still answer the last one's requests. */
    private final AtomicLong requests = new AtomicLong(new SecureRandom().nextLong());

    Preparations(StoreWorker worker, SiteFiles.Host host, DatasetHashing surveys, Executor syncing) {
        this.worker = worker;
        this.host = host;
        this.surveys = surveys;
        this.syncing = syncing;
    }

    FileSample sample(String path) throws IOException {
        String root = DatasetHashing.checkRoot(path);
        surveys.expectWorkUnder(root);
        return surveys.withRoomFor(root, maxBytes -> {
            List<StoredFile> files = surveys.lengthsUnder(root, maxBytes);
            justListed.put(root, true);
            FileSample.Builder sample = FileSample.newBuilder()
                    .setTotalBytes(
                            files.stream().mapToLong(StoredFile::lengthBytes).sum());
            SampledFiles.among(files)
                    .forEach(file ->
                            sample.addFilesBuilder().setPath(file.path()).setLengthBytes(file.lengthBytes()));
            return sample.build();
        });
    }

    CompletableFuture<StripesCut> cut(CutStripes request) throws IOException {
        checkArgument(
                request.getFilesCount() <= Limits.MAX_SAMPLED_FILES
                        && request.getFilesList().stream().allMatch(file -> file.getLengthBytes() >= 0),
                "the files to sample are malformed, or too many");
        request.getFilesList().forEach(file -> StorePaths.checkRelative(file.getPath()));
        return run(
                        request.getRoot(),
                        request.getSpecification(),
                        request.getPriority(),
                        id -> EngineCommand.newBuilder()
                                .setCutStripes(request.toBuilder().setRequest(id)))
                .thenApply(EngineEvent::getStripesCut);
    }

    CompletableFuture<SurveyReply> prepare(PrepareFiles request) throws IOException {
        checkArgument(
                request.getNote().size() <= MAX_NOTE_BYTES
                        && Set.copyOf(request.getStripesList()).size() == request.getStripesCount(),
                "the note is too long, or a stripe is named twice");
        String root = DatasetHashing.checkRoot(request.getRoot());
        if (request.getLetGoOn()) {
            surveys.preparations().letGoOn(root, request.getPriority());
            return CompletableFuture.completedFuture(SurveyReply.getDefaultInstance());
        }
        if (justListed.asMap().remove(root) == null) {
            surveys.withRoomFor(
                    root, maxBytes -> surveys.lengthsUnder(root, maxBytes).size());
        }
        CompletableFuture<EngineEvent> preparing = run(
                root,
                request.getSpecification(),
                request.getPriority(),
                id -> EngineCommand.newBuilder().setPrepare(request.toBuilder().setRequest(id)));
        return surveys.ifDurable(root, preparing).thenApply(event -> {
            SurveyReply reply = surveys.replyTo(event.getPrepared().getSurveyed(), ByteString.EMPTY);
            surveys.notePrepared(root);
            return reply.toBuilder().setPrepared(event.getPrepared()).build();
        });
    }

    /** Until the engine answers, neither the job's blobs nor what is known of the root's files is tidied away. */
    private CompletableFuture<EngineEvent> run(
            String path, Specification layout, int priority, LongFunction<EngineCommand.Builder> command)
            throws IOException {
        String root = DatasetHashing.checkRoot(path);
        RequestRules.objectionToLayout(layout).ifPresent(reason -> {
            throw new IllegalArgumentException(reason);
        });
        for (ByteString blob : BoundStripe.codeOf(layout)) {
            if (!worker.store().blobs().exists(blob)) {
                throw Status.UNAVAILABLE
                        .withDescription("the job's code is not at this site yet")
                        .asRuntimeException();
            }
        }
        if (!places.tryAcquire()) {
            throw Status.UNAVAILABLE
                    .withDescription("this site is still at work on " + MAX_COMMANDS + " earlier calls to prepare")
                    .asRuntimeException();
        }
        List<String> used = new ArrayList<>(Lists.transform(BoundStripe.codeOf(layout), StorePaths::blob));
        used.addAll(List.of(root, StorePaths.hashed(root)));
        used.forEach(worker.uploads()::enter);
        long id = requests.incrementAndGet();
        RunningPreparations running = surveys.preparations();
        var unused = running.stopUnattended(root);
        RunningPreparations.Command asked = running.begin(
                id, root, priority, () -> host.ask(id, command.apply(id).build()));
        // The call's context ends when its client hangs up or runs out of time.
        Context.current().addListener(ended -> running.callerLeft(asked), syncing);
        return asked.answered()
                .whenCompleteAsync(
                        (answer, failure) -> {
                            used.forEach(worker.uploads()::leave);
                            places.release();
                        },
                        syncing);
    }
}
