package io.quorate.engine.spark;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.quorate.engine.model.ShuffleId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The output that runs have left in one executor's memory, for another run of their stage to write. The driver says which
 * run that is. Thread-safe.
 */
final class WaitingOutputs {
    private record Waiting(ShuffleId stage, ShuffleOutput output) {}

    private final Map<Long, Waiting> byRun = new HashMap<>();

    /** A run counts from before the driver knows it until it has ended. */
    private final Multiset<ShuffleId> runs = HashMultiset.create();

    /** Those that are writing what others have left. */
    private final Map<Long, ShuffleOutput> writers = new HashMap<>();

    synchronized void runStarts(ShuffleId stage) {
        runs.add(stage);
    }

    /** With a stage's last run goes whatever still waits, since the driver has it made again. */
    synchronized void runEnded(ShuffleId stage, long run) {
        writers.remove(run);
        if (runs.remove(stage, 1) == 1) {
            byRun.values().removeIf(waiting -> waiting.stage().equals(stage));
        }
    }

    /** What is being written may take a quarter more, so that the next runs need not write alone meanwhile. */
    synchronized long roomBytes(long limitBytes) {
        long waiting = byRun.values().stream()
                .mapToLong(each -> each.output().heldBytes())
                .sum();
        long writing =
                writers.values().stream().mapToLong(ShuffleOutput::heldBytes).sum();
        return limitBytes - waiting - Math.max(0, writing - limitBytes / 4);
    }

    /** Before the driver is asked, since a writer may hear its answer first. */
    synchronized void offer(ShuffleId stage, long run, ShuffleOutput output) {
        byRun.put(run, new Waiting(stage, output));
    }

    /** Moves the output of the other runs into the writer's. */
    void take(long writer, ShuffleOutput output, List<Long> others) {
        List<ShuffleOutput> taken;
        synchronized (this) {
            checkState(byRun.keySet().containsAll(others), "the output of one of the runs %s is gone", others);
            byRun.remove(writer);
            writers.put(writer, output);
            taken = others.stream().map(run -> byRun.remove(run).output()).toList();
        }
        taken.forEach(output::takeOver);
    }
}
