package io.quorate.engine.plan;

import com.google.common.collect.Sets;
import io.quorate.engine.model.MachineInfo;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The machines that one job's tasks may use.
 *
 * <p>A task that has failed would go to the first free core, which is usually the one that failed it. So a machine that fails one task twice
 * is avoided, as is one whose disk fails a task or that has no sandbox for it.
 */
final class Placement {
    /** A minute. */
    private static final int FAILING_TICKS = 120;

    /** Two seconds for a closed job's files to be deleted. */
    private static final int DELETING_TICKS = 4;

    /** A sound machine is overtaken too, if its map reads across the network. This bounds what such mistakes cost. */
    private static final int MACHINES_PER_SLOW_MACHINE = 50;

    private final ExecutorRegistry executors;

    /** By task, the machine that failed its latest run. */
    private final Map<Integer, String> failures = new HashMap<>();

    /** By machine, the tick until which it is avoided. */
    private final Map<String, Long> failing = new HashMap<>();

    private final Map<String, Long> slow = new HashMap<>();
    private final Set<String> laggards = new HashSet<>();
    private final Set<String> unfit = Sets.union(Sets.union(failing.keySet(), slow.keySet()), laggards);

    private long ticks;

    Placement(ExecutorRegistry executors) {
        this.executors = executors;
    }

    void tick() {
        ticks++;
        failing.values().removeIf(until -> until <= ticks);
        slow.values().removeIf(until -> until <= ticks);
    }

    void runBrokeDown(int task, String machine) {
        if (machine.equals(failures.put(task, machine))) {
            avoid(machine);
        }
    }

    /** If too many machines seem slow, those with the longest times left are avoided. */
    void avoidAsSlow(String machine, long durationTicks) {
        slow.merge(machine, ticks + durationTicks, Math::max);
        if (slow.size() > Math.max(1, executors.size() / MACHINES_PER_SLOW_MACHINE)) {
            slow.values().remove(Collections.min(slow.values()));
        }
    }

    /** In place of the earlier ones. See {@link Laggards#ofLastMaps}. */
    void avoidLaggards(Set<MachineInfo> machines) {
        laggards.clear();
        machines.forEach(machine -> laggards.add(machine.name()));
    }

    /** Returns whether the machine was not avoided before. */
    boolean avoid(String machine) {
        return failing.put(machine, ticks + FAILING_TICKS) == null;
    }

    void forgiveSoon() {
        failing.replaceAll((machine, until) -> Math.min(until, ticks + DELETING_TICKS));
    }

    List<MachineInfo> acceptable(TaskRequest request) {
        return executors.acceptable(unfit, request.avoided());
    }

    boolean accepts(TaskRequest request, MachineInfo machine) {
        return executors.isAcceptable(machine, unfit, request.avoided());
    }

    /** A slow machine still reads the records that it has set aside, which is far quicker than another's reading the input. */
    boolean accepts(TaskRequest request, MachineInfo machine, boolean holdsRecords) {
        return accepts(request, machine)
                || (holdsRecords && executors.isAcceptable(machine, failing.keySet(), request.avoided()));
    }

    boolean accepts(BatchAttempt run) {
        return accepts(run.batch.request, run.machine, run.readsSetAside());
    }

    /** Whether such a task must wait, because only a released machine is fit for it. */
    boolean needsReleasedMachine(TaskRequest request) {
        return executors.needsReleasedMachine(unfit, request.avoided());
    }
}
