package io.quorate.engine.plan;

import io.quorate.engine.model.DriverStatus;
import io.quorate.protocol.wire.EngineEvent;
import io.quorate.protocol.wire.JobIds;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Tells the coordinator which jobs are slow and not stuck: they have work in the engine, and some task advances. That may
 * be another job's task, since a job that waits for cores is not stuck either. Not thread-safe.
 */
final class WorkingJobs {
    /** Well under the two minutes after which a job without any sign of work is called stalled. */
    private static final long TICKS_PER_LOOK = 30_000 / DriverStatus.HEARTBEAT_MILLIS;

    private List<String> hadWork = List.of();
    private List<String> announced = List.of();
    private boolean hasProgressed;
    private long ticks;

    void progressed() {
        hasProgressed = true;
    }

    void connected() {
        announced = List.of();
    }

    /** Returns the new list, if it has changed. */
    Optional<EngineEvent> tick(Supplier<List<String>> jobsWithWork) {
        if (++ticks % TICKS_PER_LOOK != 0) {
            return Optional.empty();
        }
        List<String> hasWork = jobsWithWork.get();
        List<String> working =
                hasProgressed ? hasWork.stream().filter(hadWork::contains).toList() : List.of();
        hadWork = hasWork;
        hasProgressed = false;
        if (working.equals(announced)) {
            return Optional.empty();
        }
        announced = working;
        return Optional.of(EngineEvent.newBuilder()
                .setWorking(JobIds.newBuilder().addAllIds(working))
                .build());
    }
}
