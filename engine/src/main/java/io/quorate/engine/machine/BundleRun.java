package io.quorate.engine.machine;

import io.quorate.engine.work.Bundle;
import io.quorate.engine.work.Machine;
import io.quorate.engine.work.Outcome;
import io.quorate.kernel.Piece;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a bundle's tasks one after another on {@link TaskStreams}, and reports each as it ends. */
record BundleRun(Bundle bundle, Machine machine, Computer computer, Progress progress, TaskStreams streams) {
    private static final Logger LOG = LoggerFactory.getLogger(BundleRun.class);

    // The JVM and Spark, before any task.
    private static final long RESERVED_HEAP_BYTES = 192L << 20;
    private static final long LEAST_SHARE_BYTES = 32L << 20;
    // Sorting more at once gains nothing.
    private static final long MOST_SHARE_BYTES = 2L << 30;

    static long shareBytes(Machine machine) {
        long share = (Runtime.getRuntime().maxMemory() - RESERVED_HEAP_BYTES) / machine.cores();
        return Math.max(LEAST_SHARE_BYTES, Math.min(MOST_SHARE_BYTES, share));
    }

    /** The kernel gets half of a core's share of the heap. The rest is for the job's code and for the shuffle. */
    TaskOrder orderFor(int task) {
        boolean first = task == bundle.tasks().get(0);
        return new TaskOrder(bundle.job(), task, machine.name(), bundle.afresh() && first, shareBytes(machine) / 2);
    }

    void run() throws IOException {
        for (int task : bundle.tasks()) {
            Outcome outcome = compute(task);
            progress.waitForSite();
            boolean goesOn = outcome instanceof Outcome.Computed computed
                    ? streams.computed(computed.attempt(), computed.segments())
                    : streams.failed(outcome);
            if (!goesOn) {
                return;
            }
        }
    }

    private Outcome compute(int task) {
        progress.start(task);
        TaskOrder order = orderFor(task);
        try {
            return computer.compute(order, this::read, this::write, progress);
        } catch (IOException e) {
            return new Outcome.Fruitless(order.trouble(e.toString()));
        } catch (RuntimeException | LinkageError e) {
            progress.tick();
            LOG.warn(
                    "Task {} of job {} met an error of the engine's",
                    task,
                    order.job().id(),
                    e);
            return new Outcome.Fruitless(order.trouble(e.toString()));
        }
    }

    /** Waiting for Spark is no hang of the job's. */
    private Piece read() throws IOException {
        progress.waitForSite();
        Piece piece = streams.read();
        progress.returnToJob();
        return piece;
    }

    private void write(Piece piece) throws IOException {
        progress.waitForSite();
        streams.write(piece);
        progress.returnToJob();
    }
}
