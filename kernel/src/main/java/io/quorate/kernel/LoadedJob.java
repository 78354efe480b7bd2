package io.quorate.kernel;

import static java.util.Objects.checkIndex;
import static java.util.Objects.requireNonNull;

import io.quorate.api.Combiner;
import io.quorate.api.InvalidJobException;
import io.quorate.api.Jobs;
import io.quorate.api.Parameters;
import io.quorate.api.Partitioner;
import io.quorate.api.Plan;
import io.quorate.api.Round;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;

/**
 * The kernel's entry: runs one task of a job at a time on each thread that calls it. Keep one for each job
 * in a process.
 *
 * <p>A task ends in one of three ways. It yields its output; or it throws {@link JobFailure}, which follows
 * from the job's code and may be voted on; or it throws anything else, which says something about this
 * machine or this site only. What the engine's own callbacks throw is of the last kind.
 */
public final class LoadedJob {
    private final Plan plan;
    private final List<Integer> partitions;
    private final Map<String, Path> files;
    /** Replaced, not cleared, so that a sample that is under way cannot come back after it was forgotten. */
    private volatile AtomicReference<Partitioner> sampledRanges = new AtomicReference<>();

    /** By the number of slices. Wrong bounds spoil no output, so these are never forgotten. */
    private final Map<Integer, Slicer.Bounds> sliceBounds = new HashMap<>();

    /** See {@link #load}. There is a number of partitions for each round that runs. */
    public LoadedJob(Plan plan, List<Integer> partitions, Map<String, Path> files) {
        if (!fits(plan, partitions)) {
            throw new IllegalArgumentException("the plan's rounds cannot have the partitions " + partitions);
        }
        this.plan = plan.sizedFor(partitions.get(0));
        this.partitions = List.copyOf(partitions);
        this.files = Map.copyOf(files);
    }

    /**
     * Loads the job's class and asks it for its plan.
     *
     * @param partitions the number in each round, as the job's specification has them
     * @param files the shipped files, by name, on this machine
     */
    public static LoadedJob load(
            ClassLoader loader,
            String className,
            Map<String, String> parameters,
            List<Integer> partitions,
            Map<String, Path> files)
            throws JobFailure {
        Plan plan;
        try {
            plan = Jobs.plan(loader, className, new Parameters(parameters));
        } catch (InvalidJobException | Error e) {
            Blame.throwIfOutOfMemory(e);
            throw new JobFailure(e, "");
        }
        if (!fits(plan, partitions)) {
            throw new JobFailure(
                    new IllegalArgumentException(className + " cannot run with the partitions " + partitions), "");
        }
        return new LoadedJob(plan, partitions, files);
    }

    /** Whether a piece matches its checksums. A reduce checks every piece itself; this is for finding who is at fault. */
    public static boolean isIntact(Piece piece) {
        return SegmentReader.isIntact(piece);
    }

    /** Runs a map. The task's number names it in its pieces, and only a {@code SplitMapper} can see it. */
    public TaskOutput map(int taskNumber, Dataset dataset, Split split, Resources resources)
            throws IOException, JobFailure {
        Partitioner partitioner = firstPartitioner(dataset, resources);
        Task task = new Task(resources, files);
        try {
            Collector collector = new Collector(
                    task,
                    partitioner,
                    partitions.get(0),
                    plan.rounds().get(0).combiner().isPresent(),
                    resources.memoryBytes());
            JobRunner.map(
                    plan,
                    dataset,
                    List.of(split),
                    first -> LineReader.UNKNOWN_LENGTH,
                    collector,
                    new AdapterRun.Place(taskNumber, partitions.get(0)));
            SegmentWriter.Origin origin =
                    new SegmentWriter.Origin(taskNumber, Tamper.Point.MAP_OUTPUT, collector.counters());
            Slicer slicer = slicer(task, collector, 1);
            if (slicer.cutsAnySegment()) {
                slicer.cutAt(sliceBounds(dataset, partitioner, resources));
            }
            return new SegmentWriter(
                    task, origin, slicer, combiner(task, plan.rounds().get(0)));
        } catch (Throwable thrown) {
            task.close();
            throw thrown;
        }
    }

    /** Runs a reduce of any round but the last. Rounds count from 1. */
    public TaskOutput reduce(int taskNumber, int round, int partition, PieceSource input, Resources resources)
            throws IOException, JobFailure {
        checkIndex(round - 1, partitions.size() - 1);
        checkIndex(partition, partitions.get(round - 1));
        Round next = plan.rounds().get(round);
        Task task = new Task(resources, files);
        try {
            SegmentReader reader = new SegmentReader(task, partition, input, inputBytes(round, resources));
            Run records = reader.open();
            long leftBytes = resources.memoryBytes() - reader.heldBytes() - task.mergeBytes();
            Collector collector = new Collector(
                    task,
                    next.partitioner(),
                    partitions.get(round),
                    next.combiner().isPresent(),
                    leftBytes);
            JobRunner.reduce(
                    plan.rounds().get(round - 1),
                    records,
                    collector,
                    new AdapterRun.Place(partition, partitions.get(round - 1)));
            reader.finish();
            SegmentWriter.Origin origin =
                    new SegmentWriter.Origin(taskNumber, Tamper.Point.REDUCE_OUTPUT, collector.counters());
            return new SegmentWriter(task, origin, slicer(task, collector, round + 1), combiner(task, next));
        } catch (Throwable thrown) {
            task.close();
            throw thrown;
        }
    }

    /** Writes all of the part's bytes to the stream, and neither flushes nor closes it. */
    public TaskOutcome reduceLast(int partition, PieceSource input, OutputStream part, Resources resources)
            throws IOException, JobFailure {
        int last = partitions.size() - 1;
        checkIndex(partition, partitions.get(last));
        try (Task task = new Task(resources, files)) {
            SegmentReader reader = new SegmentReader(task, partition, input, inputBytes(last + 1, resources));
            PartWriter writer = new PartWriter(task, plan.format(), part);
            JobRunner.reduce(
                    plan.rounds().get(last),
                    reader.open(),
                    writer,
                    new AdapterRun.Place(partition, partitions.get(last)));
            reader.finish();
            return writer.finish();
        }
    }

    /** Call before running a map again: a sample that was computed wrongly would spoil that attempt too. */
    public void forgetSample() {
        sampledRanges = new AtomicReference<>();
    }

    /** The memory for a reduce's input. An output that feeds a round gets a quarter, and whatever the input leaves. */
    private long inputBytes(int round, Resources resources) {
        return round == partitions.size() ? resources.memoryBytes() : resources.memoryBytes() * 3 / 4;
    }

    /** The reduces of the round are taken to have as much memory as this task. */
    private Slicer slicer(Task task, Collector collector, int round) throws IOException {
        Slicing slicing = task.resources().slicing();
        long sliceBytes = SegmentReader.sliceBytes(task, inputBytes(round, task.resources()));
        return new Slicer(collector, slicing.slices(), sliceBytes / slicing.tasks());
    }

    private Slicer.Bounds sliceBounds(Dataset dataset, Partitioner partitioner, Resources resources) {
        synchronized (sliceBounds) {
            return sliceBounds.computeIfAbsent(
                    resources.slicing().slices(),
                    slices -> SliceSample.take(plan, dataset, partitioner, partitions.get(0), resources, files));
        }
    }

    private Partitioner firstPartitioner(Dataset dataset, Resources resources) throws IOException, JobFailure {
        Round first = plan.rounds().get(0);
        if (!first.sorted()) {
            return first.partitioner();
        }
        if (partitions.get(0) == 1) {
            return (key, count) -> 0;
        }
        AtomicReference<Partitioner> ranges = sampledRanges;
        synchronized (ranges) {
            if (ranges.get() == null) {
                try (Task task = new Task(resources, files)) {
                    ranges.set(new RangePartitioner(
                            KeySample.take(task, plan, dataset, partitions.get(0)), partitions.get(0)));
                }
            }
            return ranges.get();
        }
    }

    /** Null if the round has none. */
    private static Combiner combiner(Task task, Round round) throws IOException, JobFailure {
        if (round.combiner().isEmpty()) {
            return null;
        }
        return task.blame().call(() -> requireNonNull(round.combiner().get().get(), "the plan supplied no combiner"));
    }

    private static boolean fits(Plan plan, List<Integer> partitions) {
        if (partitions.isEmpty()) {
            return false;
        }
        List<Round> rounds = plan.sizedFor(partitions.get(0)).rounds();
        if (rounds.size() != partitions.size()) {
            return false;
        }
        for (int round = 0; round < partitions.size(); round++) {
            int count = partitions.get(round);
            if (count < 1 || rounds.get(round).fixedPartitions().orElse(count) != count) {
                return false;
            }
        }
        return true;
    }
}
