package io.quorate.engine.plan;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import io.quorate.engine.model.MachineInfo;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds the machines that would end a takeover's maps long after the others, and <em>opens</em> their batches: a core that has nothing
 * else to do may then run the last of them from its own copy of the input. The holder goes on from the first, in runs as long as before. So a
 * wrong guess costs only idle time, and nothing is read from the late machine. See journal/a-takeover-without-a-tail.md.
 */
final class LateHolders {
    // Late is half as long again as the typical machine needs, and a second more for the ticks' coarseness.
    private static final double LATE_FACTOR = 1.5;
    private static final int LATE_TICKS = 2;

    /** Of a holder's run of open batches. Nobody can relieve it of those, and a shorter run would mostly wait for the driver. */
    private static final int RUN_TICKS = 2;

    private final ExecutorRegistry executors;
    private final Batching batching;
    private final int machinesPerSpeculation;

    /** By holder, the maps that it has made from its records, and the ticks that its cores have spent on those. */
    private final Multiset<MachineInfo> made = HashMultiset.create();

    private final Multiset<MachineInfo> spentTicks = HashMultiset.create();

    /** The latest first. */
    private List<MachineInfo> late = List.of();

    LateHolders(ExecutorRegistry executors, Batching batching, int machinesPerSpeculation) {
        this.executors = executors;
        this.batching = batching;
        this.machinesPerSpeculation = machinesPerSpeculation;
    }

    void taskEnded(BatchAttempt run) {
        if (run.readsSetAside()) {
            made.add(run.machine);
        }
    }

    /** Those whose open batches others may run, the latest first. */
    List<MachineInfo> late() {
        return late;
    }

    /** How many maps of its open batches the holder should take at once. */
    int mapsForARun(MachineInfo holder) {
        return (int) Math.min(batching.mostTiedMaps(), RUN_TICKS / ticksForAMap(holder));
    }

    private double ticksForAMap(MachineInfo holder) {
        return (double) spentTicks.count(holder) / (made.count(holder) + holder.cores());
    }

    void tick(Collection<BatchAttempt> runs, Collection<BatchQueue> queues) {
        List<BatchAttempt> reading =
                runs.stream().filter(BatchAttempt::readsSetAside).toList();
        reading.forEach(run -> spentTicks.add(run.machine));
        late = lateAmong(ticksLeft(reading, queues));
        queues.forEach(batches -> late.forEach(holder -> open(batches, holder)));
    }

    /** By the pace that each holder has had so far, unless its running map already takes longer. One that is between two runs counts too. */
    private Map<MachineInfo, Double> ticksLeft(List<BatchAttempt> reading, Collection<BatchQueue> queues) {
        Multiset<MachineInfo> maps = LinkedHashMultiset.create();
        queues.forEach(batches -> batches.countTiedMaps(maps));
        reading.forEach(run -> maps.add(run.machine, run.tasks.size()));
        Map<MachineInfo, Double> left = new HashMap<>();
        maps.forEachEntry((holder, count) -> left.put(holder, ticksForAMap(holder) * count / holder.cores()));
        reading.forEach(run -> left.merge(
                run.machine, (run.taskTicks - 1.0) * maps.count(run.machine) / run.machine.cores(), Math::max));
        return left;
    }

    /** Only a few at a time. A map takes 25 times as long from its input, so help that is spread thin gains nothing. */
    private List<MachineInfo> lateAmong(Map<MachineInfo, Double> ticksLeft) {
        List<MachineInfo> latestFirst = ticksLeft.keySet().stream()
                .sorted(Comparator.<MachineInfo>comparingDouble(holder -> -ticksLeft.get(holder))
                        .thenComparing(MachineInfo::executor))
                .toList();
        int middle = executors.size() / 2;
        double typical = middle < latestFirst.size() ? ticksLeft.get(latestFirst.get(middle)) : 0;
        double limit = LATE_FACTOR * typical + LATE_TICKS + batching.ticksToReadInput();
        return latestFirst.stream()
                .limit(Speculation.mostLateMachines(executors, machinesPerSpeculation))
                .filter(holder -> ticksLeft.get(holder) > limit)
                .toList();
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
