package io.quorate.kernel;

import java.util.function.Supplier;

/** A {@link Resources#progress} that also wants to know what to say if the task hangs, and what it has spilled. */
public interface Watcher extends Runnable {
    void explainHangWith(Supplier<String> explanation);

    /** Called when a task that has spilled is closed. */
    default void spilled(long bytes) {}
}
