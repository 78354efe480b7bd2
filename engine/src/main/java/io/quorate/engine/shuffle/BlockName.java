package io.quorate.engine.shuffle;

/**
 * One block of a bundle's file.
 *
 * @param job the serial of the opened job
 */
public record BlockName(int job, long bundle, int index) {}
