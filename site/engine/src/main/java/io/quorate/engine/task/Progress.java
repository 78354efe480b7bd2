package io.quorate.engine.task;

import io.quorate.engine.time.RunClock;
import io.quorate.kernel.Watcher;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/** Shared by the thread that runs a batch, which writes it, and the thread that watches. */
final class Progress implements Watcher {
    private volatile boolean moved;
    private volatile boolean waitingForSite;
    private volatile int task;
    private volatile long spilledBytes;
    private volatile boolean cancelled;
    private volatile Optional<Supplier<String>> explanation = Optional.empty();

    private final List<IntSupplier> stepCounts = new CopyOnWriteArrayList<>();

    /** Their sum when the watching thread last asked. */
    private int seenSteps;

    /** Empty for work that is not measured. */
    private volatile Optional<RunClock> clock = Optional.empty();

    RunClock measuredBy(RunClock started) {
        clock = Optional.of(started);
        return started;
    }

    Optional<RunClock> clock() {
        return clock;
    }

    void start(int nextTask) {
        stepCounts.clear();
        task = nextTask;
        spilledBytes = 0;
        explanation = Optional.empty();
        returnToJob();
        tick();
    }

    @Override
    public void run() {
        tick();
    }

    @Override
    public void explainHangWith(Supplier<String> newExplanation) {
        explanation = Optional.of(newExplanation);
    }

    @Override
    public void watchSteps(IntSupplier steps) {
        stepCounts.add(steps);
    }

    @Override
    public synchronized void spilled(long bytes) {
        spilledBytes += bytes;
    }

    long spilledBytes() {
        return spilledBytes;
    }

    /** What the task itself has to say about standing still. */
    Optional<String> explainHang() {
        return explanation.map(Supplier::get);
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
        waitFor(RunClock.Call.STORE);
    }

    void waitFor(RunClock.Call call) {
        waitForExchange();
        clock.ifPresent(own -> own.calls(call));
    }

    /** Reads no clock, since the exchange times its own waits. */
    void waitForExchange() {
        // An interrupt that the job left would close the site's files. One that cancels is still heard, by the tick.
        Thread.interrupted();
        tick();
        waitingForSite = true;
    }

    void returnToJob() {
        waitingForSite = false;
        clock.ifPresent(RunClock::returned);
    }

    /** The same, with so much of the task's input. */
    void returnToJob(long readBytes) {
        returnToJob();
        if (clock.isPresent()) {
            clock.get().read(readBytes);
        }
    }

    boolean isWaitingForSite() {
        return waitingForSite;
    }

    int task() {
        return task;
    }

    boolean hasMovedSinceLastAsked() {
        int steps = stepCounts.stream().mapToInt(IntSupplier::getAsInt).sum();
        boolean answer = moved || steps != seenSteps;
        seenSteps = steps;
        if (answer) {
            moved = false;
        }
        return answer;
    }

    void cancel() {
        cancelled = true;
        clock.ifPresent(RunClock::close);
    }
}
