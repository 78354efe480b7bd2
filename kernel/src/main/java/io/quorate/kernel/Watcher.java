package io.quorate.kernel;

import java.util.function.Supplier;

/** A {@link Resources#progress} that also wants to know what to say if the task hangs. */
public interface Watcher extends Runnable {
    void explainHangWith(Supplier<String> explanation);
}
