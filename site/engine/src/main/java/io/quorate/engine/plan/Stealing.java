package io.quorate.engine.plan;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import io.quorate.engine.model.MachineInfo;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Decides when an idle core takes one of a job's reduces away from its home. There it would read early copies, and elsewhere it must pull. */
final class Stealing {
    /** A reduce that pulls all of its input takes about as long as so many that have copies. */
    private static final double COST_OF_A_PULL = 3;

    /** Two seconds. A home that starts nothing for so long is stuck, or has tasks so long that a pull adds little. */
    private static final int PATIENCE_TICKS = 4;

    /** Copying is about a quarter of a machine's work in a takeover, so one with less of the usual speed has no time for it. */
    private static final double SLOW_SHARE = 0.85;

    private static final int MACHINES_FOR_A_SLOW_ONE = 4;

    private final ExecutorRegistry executors;
    private final Placement placement;
    private final Locality clock;
    private final Map<MachineInfo, Long> lastStarts = new HashMap<>();

    /** Those with a home that each machine has started. They show how fast it is. */
    private final Multiset<MachineInfo> reduces = HashMultiset.create();

    Stealing(ExecutorRegistry executors, Placement placement, Locality clock) {
        this.executors = executors;
        this.placement = placement;
        this.clock = clock;
    }

    void started(BatchAttempt run) {
        lastStarts.put(run.machine, clock.ticks());
        reduces.add(run.machine, run.batch.home.isPresent() ? 1 : 0);
    }

    /**
     * The home with the longest queue for each core, of those that should lose their last reduce of these.
     *
     * @param all the queues whose reduces could start now
     */
    Optional<MachineInfo> victim(MachineInfo thief, BatchQueue queue, List<BatchQueue> all) {
        if (queue.homes().isEmpty()) {
            return Optional.empty();
        }
        Multiset<MachineInfo> backlogs = LinkedHashMultiset.create();
        all.forEach(each -> each.homes().forEachEntry(backlogs::add));
        return queue.homes().elementSet().stream()
                .filter(home -> mayLose(queue.lastAt(home), thief, home, backlogs.count(home)))
                .max(Comparator.comparingDouble(home -> (double) backlogs.count(home) / home.cores()));
    }

    /** Those that have fallen behind in the job's reduces so far. */
    Set<MachineInfo> slowMachines() {
        return Laggards.slowest(executors, reduces::count, SLOW_SHARE, MACHINES_FOR_A_SLOW_ONE);
    }

    private double wavesOf(MachineInfo machine) {
        return 1 + (double) reduces.count(machine) / machine.cores();
    }

    /** At its home the last reduce would end after the backlog, and after half of the running ones. */
    private boolean mayLose(QueuedBatch batch, MachineInfo thief, MachineInfo home, int backlog) {
        double atHome = ((double) backlog / home.cores() + 0.5) / wavesOf(home);
        double atThief = COST_OF_A_PULL * batch.home.orElseThrow().share() / wavesOf(thief);
        // A home with free cores has only not asked yet.
        return (atHome > atThief && backlog > executors.freeCores(home))
                || clock.ticks() - Math.max(batch.queuedAtTick, lastStarts.getOrDefault(home, 0L)) >= PATIENCE_TICKS
                || !placement.accepts(batch.request, home);
    }
}
