package io.quorate.engine.work;

import java.io.Serializable;

/**
 * Work for one core of one machine.
 *
 * @param id never used twice. A bundle's shuffle file is named after it, and so is never overwritten
 */
public record Assignment(long id, Machine machine, Work work) implements Serializable {}
