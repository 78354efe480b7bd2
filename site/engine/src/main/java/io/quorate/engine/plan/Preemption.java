package io.quorate.engine.plan;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Multimap;
import io.quorate.protocol.model.Priority;
import io.quorate.protocol.wire.EngineEvent;
import java.util.Collection;
import java.util.Comparator;
import java.util.Optional;

/**
 * Which priorities must leave the cores to a higher one. The coordinator decides that for jobs, since only it can tell
 * whether one is stalled. The engine adds its own work, which is the hashing and preparing of input. Not thread-safe.
 */
public final class Preemption {
    /** By the work's name, the priorities of those who run it or wait for their turn at it. */
    private final Multimap<String, Priority> ownWork = ArrayListMultimap.create();

    private Priority ofJobs = Priority.LOW;
    private Priority announced = Priority.LOW;
    private Priority expected = Priority.NORMAL;

    public void pauseBelow(Priority priority) {
        ofJobs = priority;
    }

    public void expect(Priority priority) {
        expected = priority;
    }

    /** Whether higher work may come at any moment, and would then wait for what this has left unwritten. */
    boolean outranks(Priority own) {
        return expected.isAbove(own);
    }

    public void workBegan(String name, Priority priority) {
        ownWork.put(name, priority);
    }

    public void workEnded(String name, Priority priority) {
        ownWork.remove(name, priority);
    }

    void connected() {
        ofJobs = Priority.LOW;
        announced = Priority.LOW;
    }

    /** Work inherits the priority of whoever waits for it, or the two would wait for each other. */
    public boolean pauses(String name, Priority own) {
        return pauses(name, own, ofJobs);
    }

    /** Hashing gives way to a job only while that has tasks here, so a standby can be refilled for it. */
    boolean pausesHashing(String name, Priority own, boolean doesAJobRun) {
        return pauses(name, own, doesAJobRun ? ofJobs : Priority.LOW);
    }

    private boolean pauses(String name, Priority own, Priority ofOthers) {
        Priority inherited = highest(ownWork.get(name));
        Priority priority = inherited.isAbove(own) ? inherited : own;
        return ofOthers.isAbove(priority) || ofOwnWork().isAbove(priority);
    }

    private Priority ofOwnWork() {
        return highest(ownWork.values());
    }

    private static Priority highest(Collection<Priority> priorities) {
        return priorities.stream().max(Comparator.naturalOrder()).orElse(Priority.LOW);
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
