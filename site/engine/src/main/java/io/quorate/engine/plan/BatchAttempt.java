package io.quorate.engine.plan;

import com.google.protobuf.ByteString;
import io.quorate.engine.model.MachineInfo;
import io.quorate.engine.model.OutputSnapshot;
import io.quorate.engine.model.SetAsideOrders;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** A <em>run</em>: one batch on one core, from its start to its end. */
final class BatchAttempt {
    final long id;
    final QueuedBatch batch;
    final RoundState round;
    final MachineInfo machine;

    /** The running task, then those that have not started. */
    final Deque<Integer> tasks;

    boolean isolated;
    OutputSnapshot input = OutputSnapshot.EMPTY;

    /** Of the outputs in {@link #input}, for the run's stripe. */
    ByteString lineage = ByteString.EMPTY;

    /** Of the segments that its reduce reads. */
    long inputFingerprint;

    /** The hosts whose disks it may read across the network, if it is a repeat. */
    List<String> burdenedHosts = List.of();

    /** What its machine last said of its wait for input. */
    Optional<Heartbeat.Wait> waiting = Optional.empty();

    int ticks;

    /** Since the running task began. */
    int taskTicks;

    /** Whether its machine has fallen silent, and that has been held against its task. */
    boolean hasFallenSilent;

    boolean stopped;
    boolean lastTaskFailed;
    boolean metFullDisk;
    SetAsideOrders orders = SetAsideOrders.NONE;

    BatchAttempt(long id, QueuedBatch batch, MachineInfo machine) {
        this.id = id;
        this.batch = batch;
        this.round = batch.round;
        this.machine = machine;
        this.tasks = new ArrayDeque<>(batch.assignedTasks());
    }

    boolean readsSetAside() {
        return batch.holder.filter(machine::equals).isPresent();
    }

    /** Its executor is to give up the running task. The tasks that are still its own wait for another run. */
    void stop() {
        tasks.stream().filter(task -> round.isAssigned(task, batch)).forEach(round::putBack);
        tasks.clear();
        stopped = true;
    }

    /** It ends with its running task, and the others go ahead of the queue. */
    void putBackUnstarted() {
        while (tasks.size() > 1) {
            int task = tasks.removeLast();
            if (round.isAssigned(task, batch)) {
                round.putBackFirst(task);
            }
        }
    }

    boolean waitsFor(Predicate<MachineInfo> holder) {
        return !stopped
                && waiting.filter(wait -> wait.holders().stream().anyMatch(holder))
                        .isPresent();
    }
}
