package io.quorate.engine.work;

import java.io.Serializable;

/**
 * Work for one core of one machine, run as one Spark task.
 *
 * @param id never used twice. A bundle's shuffle file is named after it, and so is never overwritten
 */
public record Assignment(long id, Machine machine, Work work) implements Serializable {}
