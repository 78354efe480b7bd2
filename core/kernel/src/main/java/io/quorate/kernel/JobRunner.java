package io.quorate.kernel;

import static java.util.Objects.requireNonNull;

import io.quorate.api.BatchMapper;
import io.quorate.api.BatchReducer;
import io.quorate.api.HiddenFiles;
import io.quorate.api.Lifecycle;
import io.quorate.api.LineTally;
import io.quorate.api.Mapper;
import io.quorate.api.PartitionReducer;
import io.quorate.api.Plan;
import io.quorate.api.RawSplit;
import io.quorate.api.Reducer;
import io.quorate.api.SplitMapper;
import io.quorate.kernel.input.DatasetFile;
import io.quorate.kernel.input.LineReader;
import io.quorate.kernel.input.RawSplits;
import io.quorate.kernel.input.UnreadableInputException;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/** Takes a mapper or a reducer through its life, and feeds it. */
final class JobRunner {
    @FunctionalInterface
    private interface Feeder<T> {
        void feed(T code) throws IOException, JobFailure;
    }

    private JobRunner() {}

    /**
     * Maps the splits, but for those of hidden files.
     *
     * @param decodedBytes how much of a compressed file's content its first split reads as lines
     */
    static void map(
            Plan plan,
            InputFiles dataset,
            List<Split> splits,
            ToLongFunction<Split> decodedBytes,
            TaskContext context,
            int partitions)
            throws IOException, JobFailure {
        Blame blame = context.task.blame();
        RawSplits rawSplits = new RawSplits(plan, blame, context.task::onClose);
        LineReader lines = new LineReader(
                plan,
                context.task.workspace().inputBuffer(),
                blame,
                hidden -> LineTrial.acceptsAny(plan, context, hidden));
        SplitNumber current = new SplitNumber(dataset);
        AdapterRun adapter = new AdapterRun(
                context,
                new AdapterRun.Place(current, partitions),
                Optional.of(new AdapterRun.MapInput(dataset, rawSplits)));
        run(plan.mapper(), context, mapper -> {
            int number = -1;
            DatasetFile file = null;
            for (Split split : splits) {
                if (HiddenFiles.isHidden(dataset.path(split.file()))) {
                    continue;
                }
                if (split.file() != number) {
                    number = split.file();
                    file = dataset.file(number);
                }
                context.task.position = new InputPosition(
                        dataset.datasetName(number),
                        dataset.pathInDataset(number),
                        dataset.path(number),
                        mapper instanceof SplitMapper ? split::offsetBytes : lines::lineOffsetBytes);
                if (mapper instanceof SplitMapper whole) {
                    current.moveTo(split);
                    RawSplit stored = rawSplits.open(file, split.offsetBytes(), split.lengthBytes());
                    blame.run(() -> mapSplit(whole, stored, plan.raw(), adapter));
                    continue;
                }
                try (lines) {
                    lines.open(file, split.offsetBytes(), split.lengthBytes(), decodedBytes.applyAsLong(split));
                    mapLines(mapper, lines, dataset.path(number), split, context);
                } catch (UnreadableInputException e) {
                    context.onUnreadableFile(blame.onJob(e, ""));
                } catch (Blame.Interruption e) {
                    throw blame.onJob(e, "");
                } catch (LineTrial.MapperException e) {
                    throw blame.onJob(e.getCause(), lines.describePlace());
                }
            }
            context.task.position = null;
        });
    }

    private static void mapSplit(SplitMapper mapper, RawSplit stored, boolean raw, AdapterRun adapter)
            throws Exception {
        Optional<RawSplit> split = raw ? Optional.of(stored) : stored.decoded();
        if (split.isPresent()) {
            if (!raw) {
                split.get().requireText();
            }
            mapper.mapSplit(split.get(), adapter);
        }
    }

    static void reduce(
            Supplier<? extends Reducer> reducers, SortedRecords input, TaskContext context, AdapterRun.Place place)
            throws IOException, JobFailure {
        run(reducers, context, reducer -> {
            if (reducer instanceof PartitionReducer whole) {
                AdapterRun adapter = new AdapterRun(context, place, Optional.empty());
                context.task.blame().run(() -> whole.reducePartition(adapter.open(input), adapter));
            } else if (reducer instanceof BatchReducer batched) {
                PairBatches.reduce(batched, input, context);
            } else {
                reduceKeys(reducer, input, context);
            }
        });
    }

    private static void mapLines(Mapper mapper, LineReader lines, String path, Split split, TaskContext context)
            throws IOException, JobFailure {
        Blame blame = context.task.blame();
        LineTally tally = new LineTally();
        context.task.lines = tally;
        if (context.task.linesByFile.size() < TaskOutput.MOST_TALLIED_FILES) {
            context.task.linesByFile.put(split.file(), tally);
        }
        LineBatches batches = mapper instanceof BatchMapper batched ? new LineBatches(batched, lines, context) : null;
        while (lines.next()) {
            tally.addLines(1);
            long rejected = tally.rejected();
            try {
                if (lines.hasZeroRun()) {
                    mapper.rejectZeros(context);
                } else if (lines.isTooLong()) {
                    mapper.skipLongLine(context);
                } else {
                    mapper.map(lines.line(), context);
                }
            } catch (Throwable thrown) {
                throw blame.onJob(thrown, lines.describePlace());
            }
            blame.afterJobCode();
            if (tally.rejected() > rejected) {
                lines.onRejected();
            }
            if (batches != null) {
                batches.mapBuffered();
            }
        }
        if (tally.lines() > 0) {
            blame.run(() -> mapper.finishSplit(path, split.offsetBytes(), tally, context));
        }
    }

    private static void reduceKeys(Reducer reducer, SortedRecords input, TaskContext context)
            throws IOException, JobFailure {
        Blame blame = context.task.blame();
        KeyGroups groups = new KeyGroups(input, blame);
        for (Cursor first = input.next(); first != null; first = groups.close()) {
            groups.open(first);
            try {
                reducer.reduce(groups.key(), groups, context);
            } catch (Throwable thrown) {
                throw blame.onJob(thrown, "");
            }
            blame.afterJobCode();
        }
    }

    private static <T extends Lifecycle> void run(Supplier<? extends T> supplier, TaskContext context, Feeder<T> feeder)
            throws IOException, JobFailure {
        Blame blame = context.task.blame();
        T code = blame.call(() -> requireNonNull(supplier.get(), "the plan supplied no mapper or reducer"));
        try {
            blame.run(() -> code.start(context));
            feeder.feed(code);
            blame.run(() -> code.finish(context));
        } catch (Throwable first) {
            try {
                code.close();
            } catch (Throwable second) {
                // As text, since the engine may serialise the first without the job's classes.
                first.addSuppressed(new IllegalStateException("closing failed too: " + second));
            }
            throw first;
        }
        blame.run(code::close);
        blame.failIfRuleWasBroken();
    }
}
