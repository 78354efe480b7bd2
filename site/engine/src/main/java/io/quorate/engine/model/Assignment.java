package io.quorate.engine.model;

import java.io.Serializable;

/**
 * What the driver answers when Spark starts a run: the tasks that this run is to compute.
 *
 * @param id the run's ID, which Spark never uses twice
 */
public record Assignment(long id, MachineInfo machine, TaskBatch taskBatch) implements Serializable {}
