package io.quorate.engine.plan;

import static java.util.Comparator.comparingInt;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Multiset;
import io.quorate.engine.model.MachineInfo;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The few executors that each Spark task of one stage names, where that is not the same for all of them.
 *
 * <p>Spark runs such a task nowhere else, even if its executors are gone, once other tasks of the stage have run on theirs.
 * The task is then <em>stranded</em>, and Spark must be given the rest of the stage again. So is a task that has waited too long
 * for executors that it only prefers.
 */
final class Destinations {
    /** Spark keeps 150 bytes for each executor that each task names. A stage's tasks share so many names, or 10 MB. */
    private static final int NAMES_IN_A_STAGE = 1 << 16;

    /** With so many to choose from, a task seldom waits while another machine idles. */
    private static final int LEAST_NAMES_FOR_A_TASK = 8;

    /** A host is given so many batches for each core. A longer queue there would lose more than reading across the network does. */
    private static final int MOST_WAVES_AT_A_HOST = 3;

    /** Two seconds, in which stopped reduces give their cores back. */
    private static final int PREFERRING_TICKS = 4;

    /** So many tasks name nearly every executor that a stage of 90,000 does. */
    private static final int TASKS_LOOKED_AT = 2_000;

    private final int sparkTasks;
    private final IntFunction<List<MachineInfo>> bySparkTask;
    private final BitSet started = new BitSet();

    /** For how many more ticks the stage may have no run. */
    private long patienceTicks = Long.MAX_VALUE;

    /** @param bySparkTask always gives the same answers, to any thread */
    Destinations(int sparkTasks, IntFunction<List<MachineInfo>> bySparkTask) {
        this.sparkTasks = sparkTasks;
        this.bySparkTask = bySparkTask;
    }

    /** Gives each task a sample of the stage's machines. Empty if the stage is so small that each can name them all. */
    static Optional<Destinations> sampledFrom(TaskSet stage) {
        List<MachineInfo> machines = stage.machines();
        int names = Math.max(LEAST_NAMES_FOR_A_TASK, NAMES_IN_A_STAGE / stage.sparkTasks());
        if (names >= machines.size()) {
            return Optional.empty();
        }
        return Optional.of(new Destinations(stage.sparkTasks(), task -> sample(machines, names, task)));
    }

    private static List<MachineInfo> sample(List<MachineInfo> machines, int names, int task) {
        return new SplittableRandom(task)
                .ints(0, machines.size())
                .distinct()
                .limit(Math.min(names, machines.size()))
                .mapToObj(machines::get)
                .toList();
    }

    /**
     * Keeps each of a few batches for the machines that have its input. Spark would give them all to the first cores that
     * come free. Empty if there are more batches than cores, or if no batch has a better place than any other.
     *
     * @param hostsByBatch those that have its input
     * @param machines those that may run the batches
     */
    static Optional<Destinations> atInput(List<List<String>> hostsByBatch, List<MachineInfo> machines) {
        if (hostsByBatch.size() > machines.stream().mapToInt(MachineInfo::cores).sum()) {
            return Optional.empty();
        }
        ListMultimap<String, MachineInfo> byHost = Multimaps.index(machines, MachineInfo::host);
        Multiset<MachineInfo> shares = HashMultiset.create();
        List<List<MachineInfo>> named = new ArrayList<>();
        for (List<String> hosts : hostsByBatch) {
            List<MachineInfo> near = hosts.stream()
                    .flatMap(host -> byHost.get(host).stream())
                    .filter(machine -> shares.count(machine) < MOST_WAVES_AT_A_HOST * machine.cores())
                    .toList();
            if (near.isEmpty() || near.size() == machines.size()) {
                named.add(sample(machines, LEAST_NAMES_FOR_A_TASK, named.size()));
            } else {
                shares.add(Collections.min(near, comparingInt(shares::count)));
                named.add(near);
            }
        }
        Destinations preferred = new Destinations(named.size(), named::get);
        preferred.patienceTicks = PREFERRING_TICKS;
        return Optional.of(preferred).filter(any -> !shares.isEmpty());
    }

    /** Empty once a task has started. If Spark asks after that, it is making lost outputs again. */
    Optional<IntFunction<List<MachineInfo>>> atFirst() {
        return Optional.of(bySparkTask).filter(any -> started.isEmpty());
    }

    /** The executors that the tasks which have not started name. */
    Set<MachineInfo> awaited() {
        return IntStream.range(0, sparkTasks)
                .filter(task -> !started.get(task))
                .mapToObj(bySparkTask)
                .limit(TASKS_LOOKED_AT)
                .flatMap(List::stream)
                .collect(Collectors.toSet());
    }

    void started(int sparkTask) {
        started.set(sparkTask);
    }

    /** To be called at each tick in which the stage has no run. Returns whether a task is stranded, and every other has started. */
    boolean onlyStrandedAreLeft(ExecutorRegistry executors) {
        if (--patienceTicks < 0) {
            return started.cardinality() < sparkTasks;
        }
        IntPredicate isStranded = task -> bySparkTask.apply(task).stream().noneMatch(executors::isAlive);
        return IntStream.range(0, sparkTasks).allMatch(task -> started.get(task) || isStranded.test(task))
                && IntStream.range(0, sparkTasks).anyMatch(isStranded);
    }
}
