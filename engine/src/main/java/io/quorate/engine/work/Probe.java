package io.quorate.engine.work;

/** Asks a machine to show that it can run a task. It is answered with {@link Report.Probed}. */
public record Probe() implements Work {}
