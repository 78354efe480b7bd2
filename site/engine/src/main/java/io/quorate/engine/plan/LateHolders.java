package io.quorate.engine.plan;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import io.quorate.engine.model.MachineInfo;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Finds the machines that would end a takeover's maps long after the others, and <em>opens</em> their batches: a core that has nothing
 * else to do may then run one from its own copy of the input. The holder goes on meanwhile, so a wrong guess costs only idle time, and
 * nothing is read from the late machine. See journal/a-takeover-on-many-machines.md.
 */
final class LateHolders {
    // Late is half as long again as the typical machine needs, and a second more for the ticks' coarseness.
    private static final double LATE_FACTOR = 1.5;
    private static final int LATE_TICKS = 2;

    private final ExecutorRegistry executors;
    private final TaskQueue queue;
    private final Batching batching;
    private final int machinesPerSpeculation;

    /** By holder, the maps that it has made from its records, and the ticks that its cores have spent on those. */
    private final Multiset<MachineInfo> made = HashMultiset.create();

    private final Multiset<MachineInfo> spentTicks = HashMultiset.create();

    LateHolders(ExecutorRegistry executors, TaskQueue queue, Batching batching, int machinesPerSpeculation) {
        this.executors = executors;
        this.queue = queue;
        this.batching = batching;
        this.machinesPerSpeculation = machinesPerSpeculation;
    }

    void taskEnded(BatchAttempt run) {
        if (run.readsSetAside()) {
            made.add(run.machine);
        }
    }

    void tick(Collection<BatchAttempt> runs) {
        List<BatchAttempt> reading =
                runs.stream().filter(BatchAttempt::readsSetAside).toList();
        if (reading.isEmpty() || Speculation.mostLateMachines(executors, machinesPerSpeculation) == 0) {
            return;
        }
        reading.forEach(run -> spentTicks.add(run.machine));
        Set<MachineInfo> late = lateAmong(ticksLeft(reading));
        reading.stream()
                .filter(run -> late.contains(run.machine) && !run.batch.isOpen)
                .forEach(BatchAttempt::putBackUnstarted);
        queue.queues().forEach(batches -> late.forEach(holder -> open(batches, holder)));
    }

    /** By the pace that each holder has had so far, unless its running map already takes longer. */
    private Map<MachineInfo, Double> ticksLeft(List<BatchAttempt> reading) {
        Multiset<MachineInfo> maps = LinkedHashMultiset.create();
        queue.queues().forEach(batches -> batches.countTiedMaps(maps));
        reading.forEach(run -> maps.add(run.machine, run.tasks.size()));
        Map<MachineInfo, Double> left = new HashMap<>();
        for (BatchAttempt run : reading) {
            double mean = (double) spentTicks.count(run.machine) / (made.count(run.machine) + run.machine.cores());
            double ticks = Math.max(mean, run.taskTicks - 1) * maps.count(run.machine) / run.machine.cores();
            left.merge(run.machine, ticks, Math::max);
        }
        return left;
    }

    private Set<MachineInfo> lateAmong(Map<MachineInfo, Double> ticksLeft) {
        double typical = ticksLeft.values().stream()
                .mapToDouble(ticks -> -ticks)
                .sorted()
                .skip(executors.size() / 2)
                .map(Math::abs)
                .findFirst()
                .orElse(0);
        double limit = LATE_FACTOR * typical + LATE_TICKS + batching.ticksToReadInput();
        return ticksLeft.keySet().stream()
                .filter(holder -> ticksLeft.get(holder) > limit)
                .collect(Collectors.toSet());
    }

    /** A batch stays as it is until the store has said where its input lies. */
    private void open(BatchQueue batches, MachineInfo holder) {
        for (QueuedBatch batch : batches.closedAt(holder)) {
            List<Integer> maps = batch.assignedTasks();
            if (maps.stream().filter(batching::locateIfPostponed).toList().isEmpty()) {
                batches.remove(batch);
                batching.cutShort(maps).forEach(few -> batches.add(batch.opened(few, batching.hostsOf(few))));
            }
        }
    }
}
