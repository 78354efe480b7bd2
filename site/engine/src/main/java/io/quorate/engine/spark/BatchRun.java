package io.quorate.engine.spark;

import com.google.common.math.LongMath;
import io.quorate.engine.model.Assignment;
import io.quorate.engine.model.AttemptOutcome;
import io.quorate.engine.model.DiskError;
import io.quorate.engine.model.DriverStatus;
import io.quorate.engine.model.TaskBatch;
import io.quorate.engine.plan.Heartbeat;
import io.quorate.engine.plan.JobStages;
import io.quorate.engine.plan.SegmentSums;
import io.quorate.engine.plan.TaskReport;
import io.quorate.engine.task.TaskStreams;
import io.quorate.exchange.Exchange;
import io.quorate.exchange.Kind;
import io.quorate.exchange.OutputWriter;
import io.quorate.exchange.Pull;
import io.quorate.kernel.Frame;
import io.quorate.kernel.SampleExchange;
import io.quorate.protocol.model.StageGraph;
import io.quorate.protocol.wire.Specification;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one batch in a slot. Its tasks pull their input from the exchange and write their output to it, on the job's own thread. */
final class BatchRun implements TaskStreams {
    private static final Logger LOG = LoggerFactory.getLogger(BatchRun.class);

    /** A message to the driver costs as much as a tiny map, so maps that end within this time share one. */
    private static final long REPORT_EVERY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** No vote waits for a preparation's maps. So they never wait for the driver, and it hears of them only so often. */
    private static final long PREPARED_REPORT_NANOS = TimeUnit.MILLISECONDS.toNanos(DriverStatus.HEARTBEAT_MILLIS * 2);

    /** They do for so many times as long as the driver's latest answer took, too. A slow driver then slows no machine by more than that part. */
    private static final int WORK_FOR_A_WAIT = 16;

    /** Bounds the index of an output, and the sample from which slices are cut. */
    private static final int MOST_SLICES_IN_ALL_PARTITIONS = 1 << 17;

    private final ExecutorAgent.Services services;
    private final Assignment assignment;
    private final TaskBatch batch;
    private final int job;
    private final StageGraph layout;
    private final int slices;
    private final ReduceInput input;

    /** Keeps the reports in order. It comes before {@link #lock}. */
    private final Object sending = new Object();

    /** Guards the fields below. No call that may wait for a disk or the driver is made with it. */
    private final Object lock = new Object();

    private final List<TaskReport> unsent = new ArrayList<>();
    private long reportDueNanos = System.nanoTime();
    private long reportedNanos = System.nanoTime();
    private int endedTasks;

    /** Once this is set, the job's thread reports and writes nothing more. */
    private boolean stopped;

    /** Of the running task, once it has written. */
    private volatile Optional<OutputWriter> output = Optional.empty();

    // Only the job's thread uses these.
    private final BitSet storedPartitions = new BitSet();
    private boolean outputWasRefused;

    BatchRun(ExecutorAgent.Services services, Assignment assignment) {
        this.services = services;
        this.assignment = assignment;
        this.batch = assignment.taskBatch();
        this.job = batch.job().serial();
        this.layout = batch.job().layout();
        this.slices = slicesOf(batch.job().specification());
        this.input = new ReduceInput(services, assignment);
    }

    /** How many a partition may have. A task uses only those that its output needs. */
    private static int slicesOf(Specification job) {
        long partitions = (long) Math.max(1, job.getStripes()) * Collections.max(job.getPartitionsList());
        return (int) Math.min(
                Exchange.MOST_SLICES,
                LongMath.floorPowerOfTwo(Math.max(1, MOST_SLICES_IN_ALL_PARTITIONS / partitions)));
    }

    Optional<Heartbeat.Wait> takeWait() {
        return input.takeWait();
    }

    /** Returns when its core is free. If a task is left without a report, the driver takes the run for broken. */
    void run() {
        try {
            // Only a task that hung or broke down is reported here. The others have reported themselves.
            Optional<AttemptOutcome> unreported = services.taskRunner().run(assignment, this::isStopped, this);
            synchronized (lock) {
                unreported.ifPresent(outcome -> unsent.add(reportOf(outcome)));
            }
            sendReports();
        } catch (IOException | InterruptedException | RuntimeException | OutOfMemoryError e) {
            services.taskFailed().set(true);
            LOG.warn("Run {} of job {} broke down", assignment.id(), batch.job().id(), e);
        } finally {
            synchronized (lock) {
                stopped = true;
            }
            input.close();
            output.ifPresent(OutputWriter::close);
        }
    }

    /** This is asked ten times a second, so no report waits for a long task. */
    private boolean isStopped() {
        input.sampleWait();
        boolean goesOn = false;
        try {
            goesOn = (collectsReports() || sendReports())
                    && !services.stoppedRuns().get().contains(assignment.id());
        } catch (IOException e) {
            LOG.warn("Run {} cannot report to the driver", assignment.id(), e);
        }
        synchronized (lock) {
            stopped |= !goesOn;
            return stopped;
        }
    }

    private boolean collectsReports() {
        synchronized (lock) {
            return batch.job().preparing() && System.nanoTime() - reportedNanos < PREPARED_REPORT_NANOS;
        }
    }

    @Override
    public int slices() {
        return slices;
    }

    @Override
    public SampleExchange samples() {
        return new DriverSamples(services, job);
    }

    @Override
    public Frame read() throws IOException {
        return batch.round() == 0 ? null : input.next();
    }

    @Override
    public void write(Frame piece) throws IOException {
        OutputWriter writer = openOutput();
        try {
            writer.write(piece);
            storedPartitions.set(piece.partition());
        } catch (IOException e) {
            outputRefused(e);
            throw e;
        }
    }

    /** That is no trouble of the task's. The run ends without a report of it, so the driver tries it again, elsewhere if it can. */
    private void outputRefused(IOException cause) {
        synchronized (lock) {
            if (stopped) {
                return;
            }
        }
        outputWasRefused = true;
        services.taskFailed().set(true);
        LOG.warn(
                "Run {} of job {} cannot store its output: {}",
                assignment.id(),
                batch.job().id(),
                cause.toString());
        DiskError.causing(cause).ifPresent(this::reportDiskError);
    }

    private OutputWriter openOutput() throws IOException {
        if (output.isEmpty()) {
            synchronized (lock) {
                if (stopped) {
                    throw new InterruptedIOException("the run was stopped");
                }
                output = Optional.of(services.exchange()
                        .open(assignment.outputOf(batch.tasks().get(endedTasks)), Kind.LIVE, slices));
            }
        }
        return output.orElseThrow();
    }

    @Override
    public boolean computed(AttemptOutcome.Computed outcome) throws IOException {
        if (batch.round() < layout.lastRound()) {
            OutputWriter writer = openOutput();
            try {
                outcome.segments().requireAllIn(storedPartitions);
                writer.commit();
                services.exchange()
                        .offer(
                                assignment.feed(),
                                assignment.outputOf(batch.tasks().get(endedTasks)));
            } catch (IOException e) {
                outputRefused(e);
                return false;
            }
        }
        return report(new TaskReport.Computed(
                outcome.attempts(), SegmentSums.of(layout, batch.round(), outcome.segments()), outcome.basis()));
    }

    @Override
    public boolean failed(AttemptOutcome outcome) throws IOException {
        return !outputWasRefused && report(reportOf(outcome));
    }

    /** A task whose input was incomplete has not failed, whatever it made of that. */
    private TaskReport reportOf(AttemptOutcome outcome) {
        Optional<Pull.Losses> losses = input.losses();
        if (losses.isPresent()) {
            return new TaskReport.InputMissing(losses.get());
        }
        services.taskFailed().set(true);
        if (outcome instanceof AttemptOutcome.Failed failure
                && !failure.diskErrors().isEmpty()) {
            DiskError error = failure.diskErrors().get(0);
            reportDiskError(error);
            return new TaskReport.NoOutput(error.isFullDisk() ? failure.withScratchFull() : failure);
        }
        return new TaskReport.NoOutput(outcome);
    }

    /** The driver must hear of it before the task is tried again. */
    private void reportDiskError(DiskError error) {
        String description = services.scratch().advise(error.text());
        if (error.isFullDisk()) {
            services.taskRunner().diskIsFull(description);
        }
        try {
            services.ask(new Messages.DiskFailed(job, assignment.id(), description, error.isFullDisk()));
        } catch (IOException e) {
            LOG.debug("The driver has not heard that a disk failed", e);
        }
    }

    /** Returns whether to run the next task. */
    private boolean report(TaskReport report) throws IOException {
        output.ifPresent(OutputWriter::close);
        output = Optional.empty();
        storedPartitions.clear();
        synchronized (lock) {
            unsent.add(report);
            if (++endedTasks < batch.tasks().size() && report instanceof TaskReport.Computed && mayPutReportOff()) {
                return !stopped;
            }
        }
        return sendReports();
    }

    /** A takeover's maps are so quick that a wait for the driver would double their time. The watching thread reports them. */
    private boolean mayPutReportOff() {
        return batch.job().preparing()
                || batch.setAside().sources().containsKey(batch.tasks().get(endedTasks))
                || System.nanoTime() - reportDueNanos < 0;
    }

    /** Returns whether the run goes on. */
    private boolean sendReports() throws IOException {
        synchronized (sending) {
            List<TaskReport> reports;
            boolean areLast;
            synchronized (lock) {
                if (stopped || unsent.isEmpty()) {
                    return !stopped;
                }
                reports = List.copyOf(unsent);
                unsent.clear();
                areLast = endedTasks == batch.tasks().size();
            }
            Messages.TasksEnded ended = new Messages.TasksEnded(job, assignment.id(), reports);
            long startNanos = System.nanoTime();
            boolean goesOn = false;
            try {
                if (areLast) {
                    services.tell(new Messages.LastTasksEnded(ended));
                } else {
                    goesOn = services.ask(ended) == JobStages.Next.RUN_NEXT_TASK;
                }
            } finally {
                synchronized (lock) {
                    stopped |= !goesOn;
                    long nowNanos = System.nanoTime();
                    reportedNanos = nowNanos;
                    reportDueNanos = nowNanos + Math.max(REPORT_EVERY_NANOS, WORK_FOR_A_WAIT * (nowNanos - startNanos));
                }
            }
            return goesOn;
        }
    }
}
