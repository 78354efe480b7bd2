package io.quorate.engine.shuffle;

/** @param job the serial of the opened job */
public record BlockName(int job, long bundle, int index) {}
