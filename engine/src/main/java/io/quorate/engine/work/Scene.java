package io.quorate.engine.work;

/**
 * One step of a machine's rehearsal: a tiny made-up job, from its maps to its part, on one core.
 *
 * @param number counts from zero on each machine, and chooses the job's shape
 */
public record Scene(int number, boolean isLast) implements Work {}
