package io.quorate.bench.rig;

/** What one job took. */
public record Cost(double seconds, double coreSecondsPerGigabyte) {}
