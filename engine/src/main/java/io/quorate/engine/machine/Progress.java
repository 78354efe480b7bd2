package io.quorate.engine.machine;

import java.util.concurrent.CancellationException;

/** Shared by the thread that runs a bundle, which writes it, and the thread that watches. */
final class Progress {
    private volatile boolean moved;
    private volatile boolean waitingForSite;
    private volatile int task;
    private volatile boolean cancelled;

    void start(int nextTask) {
        task = nextTask;
        waitingForSite = false;
        tick();
    }

    /** Throws once the work is cancelled. */
    void tick() {
        if (cancelled) {
            throw new CancellationException("the task is no longer wanted");
        }
        // The kernel calls this every few records, and a volatile read is far cheaper than a write.
        if (!moved) {
            moved = true;
        }
    }

    /** A task that is stuck between this and {@link #returnToJob} is held up by the site, not by the job. */
    void waitForSite() {
        // An interrupt that the job left would close the site's files. One that cancels is still heard, by the tick.
        Thread.interrupted();
        tick();
        waitingForSite = true;
    }

    void returnToJob() {
        waitingForSite = false;
    }

    boolean isWaitingForSite() {
        return waitingForSite;
    }

    int task() {
        return task;
    }

    boolean hasMovedSinceLastAsked() {
        boolean answer = moved;
        if (answer) {
            moved = false;
        }
        return answer;
    }

    void cancel() {
        cancelled = true;
    }

    boolean isCancelled() {
        return cancelled;
    }
}
