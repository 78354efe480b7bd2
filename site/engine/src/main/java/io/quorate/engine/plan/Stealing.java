package io.quorate.engine.plan;

import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import io.quorate.engine.model.MachineInfo;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Decides when an idle core takes one of a job's reduces away from its home. There it would read early copies, and elsewhere it must pull. */
final class Stealing {
    /** A reduce that pulls all of its input ends about as late as one that waits for so many others at its home. */
    private static final int WAVES_WORTH_A_PULL = 2;

    /** Two seconds. A home that starts nothing for so long is stuck, or has tasks so long that a pull adds little. */
    private static final int PATIENCE_TICKS = 4;

    private final Placement placement;
    private final Locality clock;
    private final Map<MachineInfo, Long> lastStarts = new HashMap<>();

    Stealing(Placement placement, Locality clock) {
        this.placement = placement;
        this.clock = clock;
    }

    void started(MachineInfo machine) {
        lastStarts.put(machine, clock.ticks());
    }

    /**
     * The home with the longest queue for each core, of those that should lose their last reduce of these.
     *
     * @param all the queues whose reduces could start now
     */
    Optional<MachineInfo> victim(BatchQueue queue, List<BatchQueue> all) {
        if (queue.homes().isEmpty()) {
            return Optional.empty();
        }
        Multiset<MachineInfo> backlogs = LinkedHashMultiset.create();
        all.forEach(each -> each.homes().forEachEntry(backlogs::add));
        return queue.homes().elementSet().stream()
                .filter(home -> mayLose(queue.lastAt(home), home, backlogs.count(home)))
                .max(Comparator.comparingDouble(home -> (double) backlogs.count(home) / home.cores()));
    }

    private boolean mayLose(QueuedBatch batch, MachineInfo home, int backlog) {
        return backlog
                        > Math.round(
                                WAVES_WORTH_A_PULL * batch.home.orElseThrow().share() * home.cores())
                || clock.ticks() - Math.max(batch.queuedAtTick, lastStarts.getOrDefault(home, 0L)) >= PATIENCE_TICKS
                || !placement.accepts(batch.request, home);
    }
}
