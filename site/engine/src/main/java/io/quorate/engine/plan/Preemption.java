package io.quorate.engine.plan;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import io.quorate.protocol.model.Priority;
import io.quorate.protocol.wire.EngineEvent;
import java.util.Comparator;
import java.util.Optional;

/**
 * Which priorities must leave the cores to a higher one. The coordinator decides that for jobs, since only it can tell
 * whether one is stalled. The engine adds its own work, which is the hashing and preparing of input. Not thread-safe.
 */
public final class Preemption {
    private final Multiset<Priority> ownWork = EnumMultiset.create(Priority.class);
    private Priority ofJobs = Priority.LOW;
    private Priority announced = Priority.LOW;

    public void pauseBelow(Priority priority) {
        ofJobs = priority;
    }

    public void workBegan(Priority priority) {
        ownWork.add(priority);
    }

    public void workEnded(Priority priority) {
        ownWork.remove(priority);
    }

    void connected() {
        ofJobs = Priority.LOW;
        announced = Priority.LOW;
    }

    boolean pauses(Priority priority) {
        return ofJobs.isAbove(priority) || ofOwnWork().isAbove(priority);
    }

    private Priority ofOwnWork() {
        return ownWork.elementSet().stream().max(Comparator.naturalOrder()).orElse(Priority.LOW);
    }

    /** Present if the priority of the engine's own work has changed. */
    Optional<EngineEvent> takeNews() {
        if (announced == ofOwnWork()) {
            return Optional.empty();
        }
        announced = ofOwnWork();
        return Optional.of(
                EngineEvent.newBuilder().setPreparingAt(announced.number()).build());
    }
}
