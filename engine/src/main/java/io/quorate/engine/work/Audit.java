package io.quorate.engine.work;

/**
 * Has a machine check a block on its own disk that a reduce could not read. Only this tells damage
 * in storage from damage on the way or in the reader.
 */
public record Audit(OpenedJob job, int round, Edition.Source source, int partition) implements Work {}
