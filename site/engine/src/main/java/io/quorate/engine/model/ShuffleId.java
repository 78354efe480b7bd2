package io.quorate.engine.model;

/** The shuffle that one stage wrote. A job is named by its serial, and may have been closed since. */
public record ShuffleId(int job, int stage) {}
