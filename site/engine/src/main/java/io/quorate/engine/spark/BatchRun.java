package io.quorate.engine.spark;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import io.quorate.engine.model.Assignment;
import io.quorate.engine.model.AttemptOutcome;
import io.quorate.engine.model.DiskError;
import io.quorate.engine.model.DriverStatus;
import io.quorate.engine.model.HeldOutput;
import io.quorate.engine.model.OutputSnapshot;
import io.quorate.engine.model.ShuffleId;
import io.quorate.engine.model.TaskBatch;
import io.quorate.engine.plan.JobStages.Next;
import io.quorate.engine.plan.SegmentSums;
import io.quorate.engine.plan.TaskReport;
import io.quorate.engine.task.TaskStreams;
import io.quorate.kernel.Frame;
import io.quorate.kernel.SampleExchange;
import io.quorate.protocol.model.StageGraph;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.spark.TaskContext;
import org.apache.spark.util.TaskCompletionListener;
import org.apache.spark.util.TaskFailureListener;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import scala.Tuple2;

/**
 * The body of one Spark task: it runs a batch, and is the iterator of the records that the batch writes.
 *
 * <p>Spark's thread reads and writes the shuffle, since Spark notices a failed fetch only there. The job's code runs
 * on another thread, which can be abandoned if it hangs. Two pipes join them.
 */
final class BatchRun extends AbstractIterator<Tuple2<Integer, ShuffleBlock>> implements TaskStreams {
    private static final Logger LOG = LoggerFactory.getLogger(BatchRun.class);

    /** Spark gives a stage up when a task has failed four times. */
    private static final int RETRIES_BY_SPARK = 2;

    /** A message to the driver costs as much as a tiny map, so maps that end within this time share one. */
    private static final long REPORT_EVERY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** Time for the driver to learn that an executor is gone, and for a heartbeat to bring the news. */
    private static final long NEWS_MILLIS = 3 * DriverStatus.HEARTBEAT_MILLIS;

    private static final WaitingOutputs WAITING = new WaitingOutputs();

    private final ExecutorAgent.Services services = ExecutorAgent.services();
    private final FramePipe input = new FramePipe();
    private final FramePipe output = new FramePipe();
    private final FetchingThread fetching = new FetchingThread();
    /** The driver had raised so many when it gave the run its input, or last confirmed it. */
    private final AtomicInteger alarms = new AtomicInteger(services.alarms().get());

    private final int job;
    private final ShuffleId stage;
    private final long run;
    private final BlockPartitioner partitioner;
    private final ShuffleBlock block;

    private StageGraph layout;
    private int round;
    private ShuffleOutput pieces;

    /** Those of the next round that belong to the run's stripes. */
    private List<Integer> partitions = List.of();

    /** Spark's partitions that are left to write. Null until the run can be written. */
    private Iterator<Integer> places;

    private boolean sharesWriting;

    /** Only the job's thread uses it. */
    private Optional<TaskBatch> furtherBatch = Optional.empty();

    private boolean succeeded;
    private volatile boolean fetchFailed;

    /** Once this is set, the job's thread reports nothing more. Guarded by {@link #reporting}. */
    private volatile boolean stopped;

    /** The last task is reported with the end of the run, when Spark has stored the output. */
    private volatile Optional<TaskReport> lastReport = Optional.empty();

    private final Object reporting = new Object();

    /** Guarded by {@link #reporting}, as is the time of the last message. */
    private final List<TaskReport> unsent = new ArrayList<>();

    private long sentNanos = System.nanoTime() - REPORT_EVERY_NANOS;

    private BatchRun(int job, int stage, long run, BlockPartitioner partitioner) {
        this.stage = new ShuffleId(job, stage);
        this.job = job;
        this.run = run;
        this.partitioner = partitioner;
        this.block = new ShuffleBlock.Outgoing(run);
    }

    /** @param shuffled what each of the stage's shuffles holds for this batch's reduce */
    static Iterator<Tuple2<Integer, ShuffleBlock>> start(
            int job,
            int stage,
            int batch,
            long run,
            BlockPartitioner partitioner,
            OutputSnapshot wanted,
            TaskContext context,
            Supplier<Iterator<SlicedShuffle.Slices>> shuffled)
            throws IOException {
        BatchRun self = new BatchRun(job, stage, run, partitioner);
        WAITING.runStarts(self.stage);
        context.addTaskCompletionListener((TaskCompletionListener) self::end);
        context.addTaskFailureListener((TaskFailureListener)
                (failed, error) -> DiskError.causing(error).ifPresent(self::reportDiskError));
        String executor = self.services.machine().executor();
        Object answer = self.services.ask(new Messages.RunStarted(job, stage, batch, self.run, executor));
        if (answer instanceof Messages.WriteNothing) {
            return Collections.emptyIterator();
        }
        if (!(answer instanceof Assignment assignment)) {
            throw new IOException("the driver no longer wants this run");
        }
        TaskBatch taskBatch = assignment.taskBatch();
        if (taskBatch.tasks().isEmpty()) {
            self.succeeded = true;
            return Collections.emptyIterator();
        }
        self.launch(assignment, taskBatch);
        try {
            if (taskBatch.round() > 0) {
                int partition = self.layout.indexOf(taskBatch.tasks().get(0));
                self.feed(ImmutableList.copyOf(shuffled.get()), wanted, partition, context);
            }
        } finally {
            self.fetching.done();
        }
        self.input.end();
        return self;
    }

    private void launch(Assignment assignment, TaskBatch taskBatch) {
        layout = taskBatch.job().layout();
        round = taskBatch.round();
        if (round < layout.lastRound()) {
            int size = taskBatch.job().stripes().layout().size(round + 1);
            partitions = taskBatch.stripes().stream()
                    .flatMap(stripe ->
                            IntStream.range(stripe * size, (stripe + 1) * size).boxed())
                    .toList();
        }
        long limitBytes = services.taskRunner().heldOutputBytes(assignment.machine());
        pieces = ShuffleOutput.open(run, Iterables.getLast(taskBatch.tasks()), slices(), limitBytes, output);
        if (assignment.outranked()) {
            pieces.keepTo(bytes -> services.syncs().admit(bytes, this::isStoppedByDriver));
        }
        sharesWriting = assignment.sharesWriting();
        if (sharesWriting) {
            pieces.shareWriting(partitions.size());
        }
        services.threads().execute(() -> {
            try {
                // Only a task that hung or broke down is reported here. The others have reported themselves.
                Optional<AttemptOutcome> unreported = services.taskRunner().run(assignment, this::isStopped, this);
                if (unreported.isPresent()) {
                    stopWith(new TaskReport.NoOutput(unreported.get()));
                }
            } catch (IOException | InterruptedException | RuntimeException e) {
                LOG.warn("Run {} of job {} broke down", run, taskBatch.job().id(), e);
            } finally {
                input.breakOff();
                if (stopped) {
                    output.end();
                } else {
                    output.breakOff();
                }
                fetching.interruptUntilDone();
            }
        });
    }

    /** A run that the driver stops still ends well, so that Spark keeps the outputs of its earlier tasks. */
    private boolean isStopped() {
        synchronized (reporting) {
            try {
                // This is asked ten times a second, so no report waits for a long task.
                stopped = !sendReports() || isStoppedByDriver() || lacksInput();
            } catch (IOException e) {
                LOG.warn("Run {} cannot report to the driver", run, e);
            }
            return stopped;
        }
    }

    private boolean isStoppedByDriver() {
        return services.stoppedRuns().get().contains(run);
    }

    /** A reduce that has fetched all of its input goes on, whichever executor is lost. */
    private boolean lacksInput() throws IOException {
        int raised = services.alarms().get();
        return fetching.isFetching()
                && alarms.getAndSet(raised) != raised
                && Boolean.TRUE.equals(services.ask(new Messages.StillFetching(job, run)));
    }

    /**
     * The kernel runs a reducer only on slices that have ended, and a slice ends only if all of it is there. Each is checked
     * against the same snapshot, so an output that Spark recomputes between two slices is missed like any other.
     */
    private void feed(List<SlicedShuffle.Slices> shuffles, OutputSnapshot wanted, int partition, TaskContext context)
            throws IOException {
        PartitionFetch fetch = new PartitionFetch(stage, shuffles, partition, services.fetchedGroups());
        ShuffleInput check = new ShuffleInput(wanted, partition, 0, fetch.slices());
        int slice = 0;
        do {
            check.moveTo(slice);
            fetch(fetch, slice, check, context);
            List<Long> incomplete = check.incompleteRuns();
            if (!incomplete.isEmpty() && !input.isBroken()) {
                stopWith(new TaskReport.InputMissing(incomplete));
                input.breakOff();
            }
            slice = input.isBroken() ? 0 : check.nextSlice();
            if (slice > 0) {
                input.write(Frame.END_OF_SLICE);
            }
            input.flush();
        } while (slice > 0);
    }

    private void fetch(PartitionFetch fetch, int slice, ShuffleInput check, TaskContext context) throws IOException {
        try {
            int most = fetch.slices();
            for (var arriving = fetch.open(slice); !input.isBroken() && arriving.hasNext(); ) {
                SlicedShuffle.Fetched fetched = arriving.next();
                check.read(fetched.blocks(), most / fetched.slices(), input::write);
            }
        } catch (Exception e) {
            // If the holder is gone, the driver stops this run. Spark must not hear of the failure then, or it would
            // start the whole stage again, with the reduces that have their input.
            if (!context.isInterrupted() && input.awaitBreak(services.isLocalMode() ? 0 : NEWS_MILLIS)) {
                return;
            }
            // Spark recomputes what it cannot fetch, and retries after any other error. When its retries have not
            // helped, the driver has all that is missing made again. In local mode that happens at once, because a
            // failed fetch would make Spark give up its only executor for good.
            if (context.isInterrupted() || (!services.isLocalMode() && context.attemptNumber() < RETRIES_BY_SPARK)) {
                fetchFailed = true;
                throw e;
            }
            LOG.warn("A reduce cannot read its input: {}", e.toString());
        }
    }

    /** Waits until the run can be written: until a task is streamed, or all have ended. */
    @Override
    protected Tuple2<Integer, ShuffleBlock> computeNext() {
        try {
            output.peek();
            if (places == null) {
                places = sharesWriting && leavesOutput() ? Collections.emptyIterator() : startWriting();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        if (places.hasNext()) {
            return new Tuple2<>(places.next(), block);
        }
        succeeded = true;
        return endOfData();
    }

    private boolean leavesOutput() throws IOException {
        if (pieces.isStreaming() || lastReport.isEmpty()) {
            return false;
        }
        long limitBytes = services.taskRunner().waitingOutputBytes(services.machine());
        HeldOutput held = new HeldOutput(pieces.heldBytes(), pieces.heldBlocks(), WAITING.roomBytes(limitBytes));
        WAITING.offer(stage, run, pieces);
        boolean leaves =
                Boolean.TRUE.equals(services.ask(new Messages.OutputHeld(job, run, held, lastReport.orElseThrow())));
        if (leaves) {
            lastReport = Optional.empty();
        }
        return leaves;
    }

    private Iterator<Integer> startWriting() throws IOException {
        pieces.seal();
        if (sharesWriting) {
            WAITING.take(
                    run, pieces, ((Messages.LeftOutputs) services.ask(new Messages.WritingStarts(job, run))).runs());
        }
        int slices = slices();
        return partitions.stream()
                .flatMapToInt(partition -> IntStream.range(partition * slices, (partition + 1) * slices))
                .filter(place -> place % slices == 0 || !pieces.staysEmpty(place))
                .map(place -> partitioner.hasGroups() && place % slices == 0 && pieces.staysSmall(place)
                        ? BlockPartitioner.keyInGroup(place)
                        : place)
                .iterator();
    }

    /** Spark calls this however its task ends. */
    private void end(TaskContext context) {
        synchronized (reporting) {
            stopped = true;
        }
        input.breakOff();
        output.breakOff();
        ShuffleOutput.close(run);
        WAITING.runEnded(stage, run);
        boolean stored = succeeded && !context.isFailed();
        if (!stored || lastReport.isEmpty()) {
            services.tell(new Messages.RunEnded(job, run, stored, fetchFailed, List.of()));
            return;
        }
        try {
            // A one-way message could be overtaken by the end of the stage, and the task would then run twice.
            services.ask(new Messages.RunEnded(job, run, true, false, List.of(lastReport.orElseThrow())));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public int slices() {
        return partitioner.slices();
    }

    @Override
    public SampleExchange samples() {
        return new DriverSamples(services, job);
    }

    @Override
    public Frame read() throws IOException {
        return input.read();
    }

    @Override
    public void write(Frame piece) throws IOException {
        pieces.add(piece);
    }

    @Override
    public boolean computed(AttemptOutcome.Computed outcome) throws IOException {
        TaskReport report = new TaskReport.Computed(
                outcome.attempts(), SegmentSums.of(layout, round, outcome.segments()), outcome.basis());
        if (!pieces.endsWith(outcome.attempts().get(0).getTask())) {
            return report(report);
        }
        output.flush();
        synchronized (reporting) {
            if (sendReports() && getsFurtherBatch(report)) {
                return true;
            }
            lastReport = stopped ? Optional.empty() : Optional.of(report);
            stopped = true;
            return false;
        }
    }

    private boolean getsFurtherBatch(TaskReport last) throws IOException {
        int room = sharesWriting && services.machine().cores() == 1 ? pieces.roomInMaps() : 0;
        if (room > 0 && services.ask(new Messages.BatchEnded(job, run, room, last)) instanceof TaskBatch further) {
            pieces.goOnTo(Iterables.getLast(further.tasks()));
            furtherBatch = Optional.of(further);
        }
        return furtherBatch.isPresent();
    }

    @Override
    public Optional<TaskBatch> takeFurtherBatch() {
        Optional<TaskBatch> taken = furtherBatch;
        furtherBatch = Optional.empty();
        return taken;
    }

    @Override
    public boolean failed(AttemptOutcome reported) throws IOException {
        services.taskFailed().set(true);
        AttemptOutcome outcome = reported;
        if (reported instanceof AttemptOutcome.Failed failure) {
            Optional<DiskError> error = failure.diskErrors().stream().findFirst();
            error.ifPresent(this::reportDiskError);
            outcome = error.filter(DiskError::isFullDisk).isPresent() ? failure.withScratchFull() : failure;
        }
        if (pieces.isStreaming()) {
            stopWith(new TaskReport.NoOutput(outcome));
            return false;
        }
        return report(new TaskReport.NoOutput(outcome));
    }

    /** The driver must hear of it before the task is tried again. A failed fetch is another machine's error. */
    private void reportDiskError(DiskError error) {
        if (fetchFailed) {
            return;
        }
        String description = services.scratch().advise(error.text());
        if (error.isFullDisk()) {
            services.taskRunner().diskIsFull(description);
        }
        try {
            services.ask(new Messages.DiskFailed(job, run, description, error.isFullDisk()));
        } catch (IOException e) {
            LOG.debug("The driver has not heard that a disk failed", e);
        }
    }

    /** Returns whether to run the next task. */
    private boolean report(TaskReport report) throws IOException {
        synchronized (reporting) {
            unsent.add(report);
            boolean mayWait =
                    report instanceof TaskReport.Computed && System.nanoTime() - sentNanos < REPORT_EVERY_NANOS;
            return mayWait ? !stopped : sendReports();
        }
    }

    /** Returns whether the run goes on. */
    private boolean sendReports() throws IOException {
        synchronized (reporting) {
            if (stopped || unsent.isEmpty()) {
                return !stopped;
            }
            Next next = Next.FAIL;
            try {
                next = (Next) services.ask(new Messages.TasksEnded(job, run, List.copyOf(unsent)));
                return next == Next.RUN_NEXT_TASK;
            } finally {
                unsent.clear();
                sentNanos = System.nanoTime();
                stopped = next != Next.RUN_NEXT_TASK;
                if (next == Next.FAIL) {
                    output.breakOff();
                }
            }
        }
    }

    private void stopWith(TaskReport report) throws IOException {
        synchronized (reporting) {
            report(report);
            stopped = true;
        }
    }
}
