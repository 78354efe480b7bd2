package io.quorate.engine.plan;

import io.quorate.engine.model.MachineInfo;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;

/**
 * The machines that should leave a scan's reduces to the others. If those fit into one wave, the slowest machine sets their time, and a
 * second attempt comes too late to help. A machine's share of the maps shows its speed, even if they were prepared hours ago.
 *
 * @param untilTick from then on they may have the reduces that nobody else has taken
 */
record Laggards(Set<MachineInfo> machines, long untilTick) {
    static final Laggards NONE = new Laggards(Set.of(), 0);

    /** At most one in so many is left out. */
    private static final int MACHINES_FOR_ONE = 10;

    /** With fewer for each core, a share of the tasks is chance. */
    private static final int FEWEST_TASKS = 8;

    /** Three seconds, in which every idle machine of the largest site has asked thrice. */
    private static final int PATIENCE_TICKS = 6;

    /** A laggard needs longer for one map than the others do for so many each. */
    private static final int LAST_WAVES = 2;

    /** Those that have made some of the maps, but fewer than half as many for each core as the usual machine. */
    private static Set<MachineInfo> inMaps(RoundState scan, ExecutorRegistry executors) {
        return slowest(executors, scan::countAt, 0.5, MACHINES_FOR_ONE);
    }

    /** Those that should start no long map now, since it would end after all of the others. That holds for a scan's end, and for one machine's repeats. */
    static Set<MachineInfo> ofLastMaps(List<RoundState> scans, int queuedBatches, ExecutorRegistry executors) {
        return queuedBatches == 0 || queuedBatches > LAST_WAVES * executors.cores()
                ? Set.of()
                : inMaps(
                        Collections.max(
                                scans,
                                Comparator.comparingInt(scan -> scan.outputs().size())),
                        executors);
    }

    static Laggards of(RoundState scan, int reduces, ExecutorRegistry executors, long tick) {
        Set<MachineInfo> slow = inMaps(scan, executors);
        boolean fit = reduces
                <= executors.cores()
                        - slow.stream().mapToInt(MachineInfo::cores).sum();
        return fit ? new Laggards(slow, tick + PATIENCE_TICKS) : NONE;
    }

    /** At most one machine in so many, of those that have done some tasks, but under this share of the usual number for each core. */
    static Set<MachineInfo> slowest(
            ExecutorRegistry executors, ToIntFunction<MachineInfo> tasks, double share, int machinesForOne) {
        ToDoubleFunction<MachineInfo> pace = machine -> (double) tasks.applyAsInt(machine) / machine.cores();
        List<MachineInfo> slowestFirst = executors.acceptableToAll().stream()
                .filter(machine -> tasks.applyAsInt(machine) > 0)
                .sorted(Comparator.comparingDouble(pace))
                .toList();
        double usual = slowestFirst.isEmpty() ? 0 : pace.applyAsDouble(slowestFirst.get(slowestFirst.size() / 2));
        return slowestFirst.stream()
                .limit(slowestFirst.size() / machinesForOne)
                .filter(machine -> usual >= FEWEST_TASKS && pace.applyAsDouble(machine) < share * usual)
                .collect(Collectors.toSet());
    }

    boolean excludes(MachineInfo machine, long tick) {
        return tick < untilTick && machines.contains(machine);
    }
}
