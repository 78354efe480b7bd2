package io.quorate.engine.task;

import io.quorate.engine.model.AttemptOutcome;
import io.quorate.engine.model.MachineInfo;
import io.quorate.engine.model.TaskBatch;
import io.quorate.engine.time.RunClock;
import io.quorate.kernel.Frame;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a batch's tasks one after another on {@link TaskStreams}, and reports each as it ends. */
record TaskLoop(
        TaskBatch taskBatch, MachineInfo machine, TaskExecutor taskExecutor, Progress progress, TaskStreams streams) {
    private static final Logger LOG = LoggerFactory.getLogger(TaskLoop.class);

    // The JVM and Spark, before any task.
    private static final long RESERVED_HEAP_BYTES = 192L << 20;
    private static final long LEAST_SHARE_BYTES = 32L << 20;
    // More memory makes fewer slices and longer batches, and so larger blocks. Beyond this they are large enough.
    private static final long MOST_SHARE_BYTES = 4L << 30;
    // So many splits of 8 MiB fill the buffer of a read-ahead.
    private static final int MOST_FOLLOWING = 20;

    static long shareBytes(MachineInfo machine) {
        // A figure that does not change, since maps cut their slices for as much memory as they have themselves.
        return shareBytes(ChildPool.LARGEST_HEAP_BYTES, machine.cores());
    }

    static long shareBytes(long heapBytes, int cores) {
        long share = (heapBytes - RESERVED_HEAP_BYTES) / cores;
        return Math.max(LEAST_SHARE_BYTES, Math.min(MOST_SHARE_BYTES, share));
    }

    /** The kernel gets half of a core's share of the heap. The rest is for the job's code and for the exchange. */
    TaskSpec specFor(int task) {
        List<Integer> tasks = taskBatch.tasks();
        boolean first = task == tasks.get(0);
        long memoryBytes = shareBytes(machine) / 2;
        List<Integer> following = Stream.concat(
                        tasks.subList(tasks.indexOf(task) + 1, tasks.size()).stream(), taskBatch.following().stream())
                .limit(MOST_FOLLOWING)
                .toList();
        return new TaskSpec(
                taskBatch.job(),
                taskBatch.stripes(),
                task,
                following,
                machine.name(),
                taskBatch.afresh() && first,
                memoryBytes,
                streams.slices());
    }

    void run() throws IOException {
        for (int task : taskBatch.tasks()) {
            AttemptOutcome outcome = compute(task);
            progress.waitFor(RunClock.Call.DRIVER);
            progress.clock().ifPresent(clock -> clock.taskEnded(outcome instanceof AttemptOutcome.Failed));
            boolean goesOn = outcome instanceof AttemptOutcome.Computed computed
                    ? streams.computed(computed)
                    : streams.failed(outcome);
            if (!goesOn) {
                return;
            }
        }
    }

    private AttemptOutcome compute(int task) {
        progress.start(task);
        TaskSpec spec = specFor(task);
        try {
            return taskExecutor.compute(spec, this::read, this::write, progress);
        } catch (IOException e) {
            return spec.troubleFrom(e);
        } catch (RuntimeException | LinkageError e) {
            progress.tick();
            LOG.warn(
                    "Task {} of job {} met an error of the engine's",
                    task,
                    spec.job().id(),
                    e);
            return spec.troubleFrom(e);
        }
    }

    /** Waiting for the exchange is no hang of the job's. */
    private Frame read() throws IOException {
        progress.waitForExchange();
        Frame piece = streams.read();
        progress.returnToJob(piece == null ? 0 : piece.length());
        return piece;
    }

    private void write(Frame piece) throws IOException {
        progress.waitForExchange();
        streams.write(piece);
        progress.returnToJob();
    }
}
