package io.quorate.engine.machine;

import io.quorate.engine.machine.Computer.Ending;
import io.quorate.engine.shuffle.BlockStore;
import io.quorate.engine.shuffle.Gatherer;
import io.quorate.engine.shuffle.PieceSink;
import io.quorate.engine.shuffle.SegmentTable;
import io.quorate.engine.shuffle.ShuffleFile;
import io.quorate.engine.shuffle.UnreadableBlockException;
import io.quorate.engine.work.Assignment;
import io.quorate.engine.work.Bundle;
import io.quorate.engine.work.Edition.Source;
import io.quorate.engine.work.Machine;
import io.quorate.engine.work.Outcome;
import io.quorate.engine.work.Place;
import io.quorate.engine.work.Report;
import io.quorate.kernel.Piece;
import io.quorate.protocol.model.TaskLayout;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a bundle's tasks one after another, and publishes their one shuffle file. */
final class BundleRun {
    private static final Logger LOG = LoggerFactory.getLogger(BundleRun.class);

    // The JVM and Spark, before any task.
    private static final long RESERVED_HEAP_BYTES = 192L << 20;
    private static final long LEAST_SHARE_BYTES = 32L << 20;
    // Sorting more at once gains nothing.
    private static final long MOST_SHARE_BYTES = 2L << 30;

    private final Assignment assignment;
    private final Bundle bundle;
    private final TaskLayout layout;
    private final BlockStore blocks;
    private final Computer computer;
    private final Progress progress;
    private final Predicate<Machine> isSilent;
    /** A core's share of the heap: half for the kernel, a sixteenth each for fetching and for waiting pieces. */
    private final long shareBytes;

    private final List<Outcome> outcomes = new ArrayList<>();

    BundleRun(
            Assignment assignment,
            BlockStore blocks,
            Computer computer,
            Progress progress,
            Predicate<Machine> isSilent) {
        this.assignment = assignment;
        this.bundle = (Bundle) assignment.work();
        this.layout = bundle.job().layout();
        this.blocks = blocks;
        this.computer = computer;
        this.progress = progress;
        this.isSilent = isSilent;
        this.shareBytes = shareBytes(assignment.machine());
    }

    static long shareBytes(Machine machine) {
        long share = (Runtime.getRuntime().maxMemory() - RESERVED_HEAP_BYTES) / machine.cores();
        return Math.max(LEAST_SHARE_BYTES, Math.min(MOST_SHARE_BYTES, share));
    }

    TaskOrder orderFor(int task) {
        boolean first = task == bundle.tasks().get(0);
        return new TaskOrder(bundle.job(), task, assignment.machine().name(), bundle.afresh() && first, shareBytes / 2);
    }

    Report run() {
        long startNanos = System.nanoTime();
        if (bundle.round() == layout.lastRound()) {
            runTasks(Optional.empty(), startNanos);
        } else {
            runTasksIntoFile(startNanos);
        }
        return new Report.Ran(outcomes, millisSince(startNanos));
    }

    private void runTasksIntoFile(long startNanos) {
        int slots = bundle.tasks().size();
        try (ShuffleFile file =
                new ShuffleFile(blocks, bundle.job().serial(), assignment.id(), partitions(), slots, shareBytes / 16)) {
            runTasks(Optional.of(file), startNanos);
            if (outcomes.stream().anyMatch(Outcome.Computed.class::isInstance)) {
                progress.waitForSite();
                file.publish();
            }
        } catch (IOException e) {
            String description = "cannot write a shuffle file: " + e;
            outcomes.replaceAll(
                    outcome -> outcome instanceof Outcome.Computed ? trouble(outcome.task(), description) : outcome);
            if (outcomes.isEmpty()) {
                bundle.tasks().forEach(task -> outcomes.add(trouble(task, description)));
            }
        }
    }

    private void runTasks(Optional<ShuffleFile> file, long startNanos) {
        for (int slot = 0; slot < bundle.tasks().size(); slot++) {
            if (slot == bundle.tasks().size() - 1) {
                file.ifPresent(ShuffleFile::expectLastTask);
            }
            Outcome outcome = runTask(slot, file);
            outcomes.add(outcome);
            // What went wrong should be heard of at once, and may well befall the next task too.
            if (!(outcome instanceof Outcome.Computed)
                    || millisSince(startNanos) >= bundle.timeBoxMillis()
                    || !file.map(ShuffleFile::takesAnotherTask).orElse(true)) {
                return;
            }
        }
    }

    private Outcome runTask(int slot, Optional<ShuffleFile> file) {
        int task = bundle.tasks().get(slot);
        progress.start(task);
        PieceSink output = piece -> file.orElseThrow().accept(piece);
        try (Gatherer input = gather(bundle.upstream().sources(), layout.indexOf(task))) {
            Ending ending = computer.compute(orderFor(task), input, output, progress);
            if (ending instanceof Computer.Success success) {
                file.ifPresent(open -> open.putTable(slot, task, success.segments()));
                return new Outcome.Computed(success.attempt(), file.isPresent() ? changes(success) : new BitSet());
            }
            return withoutOutput(task, ending);
        } catch (UnreadableBlockException e) {
            return new Outcome.Unreadable(task, e.bundle(), e.getMessage());
        } catch (IOException e) {
            return trouble(task, e.toString());
        } catch (RuntimeException | LinkageError e) {
            progress.tick();
            LOG.warn(
                    "{} of job {} met an error of the engine's",
                    layout.describe(task),
                    bundle.job().id(),
                    e);
            return trouble(task, e.toString());
        }
    }

    Outcome withoutOutput(int task, Ending ending) {
        if (ending instanceof Computer.DamagedSegment damage) {
            Source source = bundle.upstream().sources().stream()
                    .filter(each -> each.tasks().contains(damage.upstreamTask()))
                    .findFirst()
                    .orElseThrow();
            return new Outcome.Unreadable(task, source.bundle(), damage.description());
        }
        if (ending instanceof Computer.Killed killed) {
            return new Outcome.Killed(killed.attempt());
        }
        return ending instanceof Computer.NoOutput noOutput
                ? new Outcome.Fruitless(noOutput.attempt())
                : new Outcome.Suspect(task);
    }

    /** The partitions to which this attempt gives something else than the one that it replaces. When unsure, all. */
    private BitSet changes(Computer.Success success) {
        int task = success.attempt().getTask();
        Bundle.Replaced replaced = bundle.replaced().get(task);
        BitSet changed = new BitSet();
        if (replaced == null
                || replaced.digest().equals(success.attempt().getResult().getDigest())) {
            return changed;
        }
        changed.set(0, partitions());
        return readTable(task, replaced.place())
                .map(before -> before.differences(success.segments(), partitions()))
                .orElse(changed);
    }

    private Optional<SegmentTable> readTable(int task, Place place) {
        Source source = new Source(place.holder(), place.bundle(), List.of(task));
        try (Gatherer block = gather(List.of(source), partitions() + place.slot())) {
            return Optional.ofNullable(block.next()).map(Piece::toArray).flatMap(SegmentTable::parse);
        } catch (IOException lost) {
            return Optional.empty();
        }
    }

    private Gatherer gather(List<Source> sources, int index) {
        return new Gatherer(blocks, bundle.job().serial(), sources, index, shareBytes / 16, holder -> {
            // Waiting for another machine is no hang of the job's. The network has its own time limit.
            progress.tick();
            return !isSilent.test(holder);
        });
    }

    private int partitions() {
        return layout.size(bundle.round() + 1);
    }

    private Outcome trouble(int task, String description) {
        return new Outcome.Fruitless(orderFor(task).trouble(description));
    }

    private static long millisSince(long startNanos) {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    }
}
