package io.quorate.engine.model;

import java.io.Serializable;

/**
 * What the driver answers when Spark starts a run: the tasks that this run is to compute.
 *
 * @param id the run's ID, which Spark never uses twice
 */
public record Assignment(long id, MachineInfo machine, TaskBatch taskBatch) implements Serializable {
    /** Whether the run may write other runs' output with its own, or leave its own to another. */
    public boolean sharesWriting() {
        return taskBatch.round() == 0 && !taskBatch.tasks().isEmpty();
    }
}
