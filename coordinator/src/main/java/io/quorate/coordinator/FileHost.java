package io.quorate.coordinator;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.quorate.coordinator.core.CoreLoop;
import io.quorate.coordinator.store.SiteFiles;
import io.quorate.protocol.site.Event;
import io.quorate.protocol.wire.Decision;
import io.quorate.protocol.wire.EngineCommand;
import io.quorate.protocol.wire.SurveyFiles;
import io.quorate.protocol.wire.Surveyed;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/** What the clients' file service needs of the core and the engine. */
final class FileHost implements SiteFiles.Host {
    private final Map<SurveyFiles, CompletableFuture<Surveyed>> surveys = new ConcurrentHashMap<>();
    private final CoreLoop loop;
    private final Predicate<EngineCommand> engine;

    /** @param engine sends a command, and says whether the engine was attached */
    FileHost(CoreLoop loop, Predicate<EngineCommand> engine) {
        this.loop = loop;
        this.engine = engine;
    }

    @Override
    public CompletableFuture<Optional<Decision>> decision(String name) {
        return loop.callIfCaughtUp(CoreLoop.OWN_CALLS, core -> core.decision(name));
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
        CompletableFuture<Surveyed> survey = surveys.computeIfAbsent(request, unused -> new CompletableFuture<>());
        EngineCommand command = EngineCommand.newBuilder().setSurvey(request).build();
        if (!engine.test(command)) {
            fail(request, "the site's engine is not running");
        }
        return survey;
    }

    /** Passes an event of the engine's to the core, and then ends the surveys that it concerns. */
    CompletableFuture<Void> relay(Event event) {
        if (event instanceof Event.FromEngine from && from.event().hasSurveyed()) {
            Surveyed surveyed = from.event().getSurveyed();
            SurveyFiles request = SurveyFiles.newBuilder()
                    .setRoot(surveyed.getRoot())
                    .setOnlyNewFiles(surveyed.getOnlyNewFiles())
                    .build();
            return loop.postAndPerform(event)
                    .thenRun(() -> take(request).ifPresent(survey -> survey.complete(surveyed)));
        }
        if (event instanceof Event.EngineDetached detached) {
            List.copyOf(surveys.keySet()).forEach(request -> fail(request, detached.reason()));
        }
        return loop.post(event);
    }

    private void fail(SurveyFiles request, String reason) {
        take(request)
                .ifPresent(survey -> survey.completeExceptionally(
                        Status.UNAVAILABLE.withDescription(reason).asRuntimeException()));
    }

    private Optional<CompletableFuture<Surveyed>> take(SurveyFiles request) {
        return Optional.ofNullable(surveys.remove(request));
    }
}
