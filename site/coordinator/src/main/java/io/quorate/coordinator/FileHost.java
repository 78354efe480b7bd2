package io.quorate.coordinator;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.quorate.coordinator.core.CoreLoop;
import io.quorate.coordinator.store.SiteFiles;
import io.quorate.protocol.model.ClientRole;
import io.quorate.protocol.model.Corrections;
import io.quorate.protocol.model.Layouts;
import io.quorate.protocol.site.Event;
import io.quorate.protocol.wire.ChecksumFiles;
import io.quorate.protocol.wire.Decision;
import io.quorate.protocol.wire.EngineCommand;
import io.quorate.protocol.wire.EngineEvent;
import io.quorate.protocol.wire.Kept;
import io.quorate.protocol.wire.KnownFile;
import io.quorate.protocol.wire.PreparationProgress;
import io.quorate.protocol.wire.Prepared;
import io.quorate.protocol.wire.StoreEvent;
import io.quorate.protocol.wire.SurveyFiles;
import io.quorate.protocol.wire.Surveyed;
import io.quorate.transport.Caller;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Predicate;

/** What the clients' file service needs of the core and the engine. */
final class FileHost implements SiteFiles.Host {
    private static final String NO_ENGINE = "the site's engine is not running";

    private final Map<Long, CompletableFuture<Surveyed>> surveys = new ConcurrentHashMap<>();
    private final Map<Long, CompletableFuture<EngineEvent>> preparations = new ConcurrentHashMap<>();
    /** The engine outlives a coordinator, and may still answer the last one's surveys. */
    private final AtomicLong surveyNumbers = new AtomicLong(new SecureRandom().nextLong());

    private final CoreLoop loop;
    private final Predicate<EngineCommand> engine;
    private final Function<String, List<KnownFile>> knownUnder;
    private volatile Kept kept = Kept.getDefaultInstance();
    private volatile PreparationProgress preparing = PreparationProgress.getDefaultInstance();

    /** @param engine sends a command, and says whether the engine was attached */
    FileHost(CoreLoop loop, Predicate<EngineCommand> engine, Function<String, List<KnownFile>> knownUnder) {
        this.knownUnder = knownUnder;
        this.loop = loop;
        this.engine = engine;
    }

    @Override
    public CompletableFuture<Optional<Decision>> decision(String name) {
        return loop.readIfCaughtUp(CoreLoop.OWN_CALLS, core -> core.decision(name));
    }

    @Override
    public CompletableFuture<Corrections.Standing> standingOf(String jobId) {
        return loop.readIfCaughtUp(CoreLoop.OWN_CALLS, core -> core.standingOf(jobId));
    }

    @Override
    public CompletableFuture<Boolean> hasDatasetUnder(String root) {
        return loop.readIfCaughtUp(CoreLoop.OWN_CALLS, core -> core.hasDatasetUnder(root));
    }

    @Override
    public ClientRole callerRole() {
        return Caller.currentRole();
    }

    @Override
    public CompletableFuture<?> blobStored(ByteString digest) {
        return loop.call(core -> {
            core.blobStored(digest);
            return digest;
        });
    }

    @Override
    public CompletableFuture<Surveyed> survey(SurveyFiles request) {
        long number = surveyNumbers.incrementAndGet();
        CompletableFuture<Surveyed> survey = new CompletableFuture<>();
        surveys.put(number, survey);
        EngineCommand command = EngineCommand.newBuilder()
                .setSurvey(request.toBuilder().setRequest(number))
                .addAllKnownFiles(knownUnder.apply(request.getRoot()))
                .build();
        if (!engine.test(command)) {
            fail(surveys, number, NO_ENGINE);
        }
        return survey;
    }

    @Override
    public CompletableFuture<EngineEvent> ask(long request, EngineCommand command) {
        CompletableFuture<EngineEvent> answer = new CompletableFuture<>();
        preparations.put(request, answer);
        String listed = command.hasPrepare()
                ? command.getPrepare().getRoot()
                : command.getCutStripes().getRoot();
        if (!engine.test(
                command.toBuilder().addAllKnownFiles(knownUnder.apply(listed)).build())) {
            fail(preparations, request, NO_ENGINE);
        }
        return command.hasChecksum()
                ? answer.thenCompose(event -> reportReading(command.getChecksum(), event))
                : answer;
    }

    /** The site's own view must agree with what the client is told. Only a file that names its root is sure to have been read. */
    private CompletableFuture<EngineEvent> reportReading(ChecksumFiles request, EngineEvent answer) {
        if (answer.getChecksummed().getError().isEmpty()
                && request.getFilesList().stream()
                        .noneMatch(file -> file.getRoot().equals(request.getRoot()))) {
            return CompletableFuture.completedFuture(answer);
        }
        StoreEvent reread =
                StoreEvent.newBuilder().setRereadRoot(request.getRoot()).build();
        return loop.post(new Event.FromStore(reread)).thenApply(posted -> answer);
    }

    @Override
    public void stop(long request) {
        if (preparations.containsKey(request)) {
            boolean unused = engine.test(
                    EngineCommand.newBuilder().setStopPreparing(request).build());
        }
    }

    /** Only saves time, so it may be lost. */
    void expectJob(String id) {
        boolean unused = engine.test(EngineCommand.newBuilder().setExpectJob(id).build());
    }

    /** What the engine last said that it keeps, and is preparing. */
    Kept kept() {
        return kept.toBuilder().setPreparing(preparing).build();
    }

    /** Passes an event of the engine's to the core, and then ends the calls that it concerns. */
    CompletableFuture<Void> relay(Event event) {
        if (event instanceof Event.FromEngine from && from.event().hasSurveyed()) {
            Surveyed surveyed = from.event().getSurveyed();
            return loop.postAndPerform(event)
                    .thenRun(() -> take(surveys, surveyed.getRequest()).ifPresent(survey -> survey.complete(surveyed)));
        }
        if (event instanceof Event.FromEngine from && from.event().hasPrepared()) {
            Prepared prepared = from.event().getPrepared();
            EngineEvent surveyed =
                    EngineEvent.newBuilder().setSurveyed(prepared.getSurveyed()).build();
            return loop.postAndPerform(new Event.FromEngine(surveyed))
                    .thenRun(() ->
                            take(preparations, prepared.getRequest()).ifPresent(call -> call.complete(from.event())));
        }
        if (event instanceof Event.FromEngine from && from.event().hasStripesCut()) {
            take(preparations, from.event().getStripesCut().getRequest())
                    .ifPresent(call -> call.complete(from.event()));
        }
        if (event instanceof Event.FromEngine from && from.event().hasChecksummed()) {
            take(preparations, from.event().getChecksummed().getRequest())
                    .ifPresent(call -> call.complete(from.event()));
        }
        if (event instanceof Event.FromEngine from && from.event().hasKept()) {
            kept = Layouts.brief(from.event().getKept());
        }
        if (event instanceof Event.FromEngine from && from.event().hasPreparationProgress()) {
            preparing = from.event().getPreparationProgress();
        }
        if (event instanceof Event.EngineDetached detached) {
            preparing = PreparationProgress.getDefaultInstance();
            List.copyOf(surveys.keySet()).forEach(request -> fail(surveys, request, detached.reason()));
            List.copyOf(preparations.keySet()).forEach(request -> fail(preparations, request, detached.reason()));
            kept = Kept.getDefaultInstance();
        }
        return loop.post(event);
    }

    private static <K, T> void fail(Map<K, CompletableFuture<T>> calls, K request, String reason) {
        take(calls, request)
                .ifPresent(survey -> survey.completeExceptionally(
                        Status.UNAVAILABLE.withDescription(reason).asRuntimeException()));
    }

    private static <K, T> Optional<T> take(Map<K, T> calls, K request) {
        return Optional.ofNullable(calls.remove(request));
    }
}
