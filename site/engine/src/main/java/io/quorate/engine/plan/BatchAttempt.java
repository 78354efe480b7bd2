package io.quorate.engine.plan;

import io.quorate.engine.model.MachineInfo;
import io.quorate.engine.model.SetAsideOrders;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** One attempt by Spark at a batch, from its start to its end. */
final class BatchAttempt {
    record BatchId(int stage, int batch) {}

    final long id;
    final BatchId batch;
    final TaskSet stage;
    final MachineInfo machine;
    final boolean isolated;

    /** Of the segments that its reduce reads. */
    final long inputFingerprint;

    /** The running task, then those that have not started. */
    final Deque<Integer> tasks;

    int endedTasks;
    int ticks;

    /** Since the running task began. */
    int taskTicks;

    boolean stopped;
    boolean metFullDisk;

    SetAsideOrders orders = SetAsideOrders.NONE;
    /** An executor that held part of its input is gone, or suspected. It may have fetched that part before. */
    boolean inputLost;

    BatchAttempt(
            long id,
            TaskSet stage,
            int batch,
            MachineInfo machine,
            boolean isolated,
            long inputFingerprint,
            List<Integer> tasks) {
        this.id = id;
        this.batch = new BatchId(stage.number(), batch);
        this.stage = stage;
        this.machine = machine;
        this.isolated = isolated;
        this.inputFingerprint = inputFingerprint;
        this.tasks = new ArrayDeque<>(tasks);
    }

    /** Its executor is to give up the running task, and to keep the outputs of those that it has finished. */
    void stop() {
        tasks.clear();
        stopped = true;
    }
}
