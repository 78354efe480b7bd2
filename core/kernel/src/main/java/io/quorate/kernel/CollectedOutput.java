package io.quorate.kernel;

import static java.util.Objects.requireNonNull;

import io.quorate.api.Combiner;
import io.quorate.api.LineTally;
import io.quorate.api.Round;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;

/** Writes what a task has collected, stripe after stripe, each with a combiner and a digest of its own. */
final class CollectedOutput implements TaskOutput {
    /** Sorts what a stripe's collector holds. */
    @FunctionalInterface
    interface Sorter {
        Slicer sort(int stripe) throws IOException;
    }

    private final Task task;
    private final int taskNumber;
    private final FaultHook.Point point;
    private final Round round;
    private final Sorter sorter;
    private final Iterator<Map.Entry<Integer, Collector>> unwritten;
    private final List<SegmentWriter> writers = new ArrayList<>();

    /** @param round the one that reads the output */
    CollectedOutput(
            Task task,
            int taskNumber,
            FaultHook.Point point,
            Round round,
            SortedMap<Integer, Collector> byStripe,
            Sorter sorter)
            throws IOException, JobFailure {
        this.task = task;
        this.taskNumber = taskNumber;
        this.point = point;
        this.round = round;
        this.sorter = sorter;
        this.unwritten = byStripe.entrySet().iterator();
        if (unwritten.hasNext()) {
            startNextStripe();
        }
    }

    @Override
    public Frame next() throws IOException, JobFailure {
        Frame piece = writers.isEmpty() ? null : writers.get(writers.size() - 1).next();
        while (piece == null && unwritten.hasNext()) {
            piece = startNextStripe().next();
        }
        return piece;
    }

    /** Not sooner, because the stripes take turns with the task's sort index. */
    private SegmentWriter startNextStripe() throws IOException, JobFailure {
        if (task.isClosed()) {
            throw new IllegalStateException("the task was closed");
        }
        Map.Entry<Integer, Collector> stripe = unwritten.next();
        Collector collector = stripe.getValue();
        SegmentWriter.Origin origin = new SegmentWriter.Origin(
                taskNumber, point, stripe.getKey() * collector.partitions(), collector.counters());
        writers.add(new SegmentWriter(task, origin, sorter.sort(stripe.getKey()), combiner(), round.form()));
        return writers.get(writers.size() - 1);
    }

    /** Null if the round has none. */
    private Combiner combiner() throws IOException, JobFailure {
        if (round.combiner().isEmpty()) {
            return null;
        }
        return task.blame().call(() -> requireNonNull(round.combiner().get().get(), "the plan supplied no combiner"));
    }

    @Override
    public List<TaskOutcome> outcomes() {
        if (unwritten.hasNext()) {
            throw new IllegalStateException("the task has not made all of its pieces");
        }
        return writers.stream().map(SegmentWriter::outcome).toList();
    }

    @Override
    public Optional<List<byte[]>> reusableWith() {
        return task.reusableWith;
    }

    @Override
    public Optional<LineTally> lines() {
        return Optional.ofNullable(task.lines);
    }

    @Override
    public Map<Integer, LineTally> linesByFile() {
        return task.linesByFile;
    }

    @Override
    public List<Integer> setAside() {
        return task.setAside;
    }

    @Override
    public void close() {
        task.close();
    }
}
