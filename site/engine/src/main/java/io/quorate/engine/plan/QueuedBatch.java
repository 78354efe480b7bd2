package io.quorate.engine.plan;

import io.quorate.engine.model.MachineInfo;
import java.util.List;
import java.util.Optional;

/**
 * Tasks of one round that wait for a core together, and that one run then computes in a row. A reduce is always alone. A task belongs to
 * it only while its round has it {@linkplain RoundState#isAssigned assigned} here, so taking a task away needs no search of the queue.
 */
final class QueuedBatch {
    final RoundState round;
    final TaskRequest request;

    /** In ascending order. */
    final List<Integer> tasks;

    /** Those that have all of its input. */
    final List<String> hosts;

    /** The machine that has its set-aside records. No other may run it, unless it is open. */
    final Optional<MachineInfo> holder;

    /** Whether its holder is late: see {@link LateHolders}. */
    boolean isOpen;

    /** Where a reduce finds early copies of its input: see {@link Stealing}. */
    Optional<Feeds.Home> home = Optional.empty();

    /** The machine that reads it ahead: see {@link BatchQueue}. */
    Optional<MachineInfo> promisedTo = Optional.empty();

    long promisedUntilTick;

    final long queuedAtTick;

    QueuedBatch(
            RoundState round,
            TaskRequest request,
            List<Integer> tasks,
            List<String> hosts,
            Optional<MachineInfo> holder,
            long queuedAtTick) {
        this.round = round;
        this.request = request;
        this.tasks = tasks;
        this.hosts = hosts;
        this.holder = holder;
        this.queuedAtTick = queuedAtTick;
    }

    List<Integer> assignedTasks() {
        return tasks.stream().filter(task -> round.isAssigned(task, this)).toList();
    }

    /** Some of its maps, as a batch that these hosts may run too, or any machine if there are none. */
    QueuedBatch opened(List<Integer> maps, List<String> theirHosts) {
        QueuedBatch batch = new QueuedBatch(round, request, maps, theirHosts, holder, queuedAtTick);
        batch.isOpen = true;
        return batch;
    }

    /** Whether its input has been read for one of its tasks before, so that it is a retry or a second attempt. */
    boolean isRepeat() {
        return tasks.stream().anyMatch(round::hasBegun);
    }
}
