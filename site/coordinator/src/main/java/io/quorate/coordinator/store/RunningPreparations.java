package io.quorate.coordinator.store;

import io.quorate.protocol.wire.EngineEvent;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/**
 * Decides when a command to prepare is stopped. That is when its caller leaves, unless the caller has what it needs from the
 * other sites, and lets this one go on. The next call on the root then takes its place. Thread-safe.
 */
final class RunningPreparations {
    /** Leaves most places to callers that are still there. */
    static final int MOST_UNATTENDED = Preparations.MAX_COMMANDS / 4;

    record Command(long id, String root, int priority, CompletableFuture<EngineEvent> answered) {}

    private final LongConsumer engineStop;
    private final Set<Command> attended = new LinkedHashSet<>();
    private final List<Command> unattended = new ArrayList<>();

    RunningPreparations(LongConsumer engineStop) {
        this.engineStop = engineStop;
    }

    /** @param asking must not block */
    synchronized Command begin(long id, String root, int priority, Supplier<CompletableFuture<EngineEvent>> asking) {
        Command command = new Command(id, root, priority, asking.get());
        attended.add(command);
        return command;
    }

    synchronized void letGoOn(String root, int priority) {
        unattended.removeIf(command -> command.answered().isDone());
        attended.stream()
                .filter(command -> command.root().equals(root) && command.priority() == priority)
                .filter(command -> !command.answered().isDone() && unattended.size() < MOST_UNATTENDED)
                .findFirst()
                .ifPresent(command -> {
                    attended.remove(command);
                    unattended.add(command);
                });
    }

    void callerLeft(Command command) {
        boolean wasAttended;
        synchronized (this) {
            wasAttended = attended.remove(command);
        }
        if (wasAttended) {
            engineStop.accept(command.id());
        }
    }

    /** Completes once the engine has kept what they have done, so that the next call reads none of it again. */
    CompletableFuture<?> stopUnattended(String root) {
        List<Command> found;
        synchronized (this) {
            unattended.removeIf(command -> command.answered().isDone());
            found = unattended.stream()
                    .filter(command -> command.root().equals(root))
                    .toList();
        }
        found.forEach(command -> engineStop.accept(command.id()));
        return CompletableFuture.allOf(found.stream().map(Command::answered).toArray(CompletableFuture<?>[]::new))
                .handle((ended, failure) -> root);
    }
}
