package io.quorate.kernel;

import java.util.function.IntSupplier;
import java.util.function.Supplier;

/** A {@link Resources#progress} that also wants to know what to say if the task hangs, and what it has spilled. */
public interface Watcher extends Runnable {
    void explainHangWith(Supplier<String> explanation);

    /**
     * The kernel calls {@link #run} only after many lines, keys or values, for which a slow job may need long. This count changes with each one,
     * and any thread may read it. A task that takes a sample has several.
     */
    default void watchSteps(IntSupplier steps) {}

    /** Called when a task that has spilled is closed. */
    default void spilled(long bytes) {}
}
