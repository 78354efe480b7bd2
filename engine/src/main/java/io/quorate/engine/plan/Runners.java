package io.quorate.engine.plan;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import io.quorate.engine.work.Assignment;
import io.quorate.engine.work.Bundle;
import io.quorate.engine.work.Machine;
import io.quorate.engine.work.Orders;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * The bundles of one round that are under way, and which of them each task still waits for. That is one, or two if
 * the first is late and has a backup: a round ends with its last task, and among hundreds of machines one is slow.
 */
final class Runners {
    // Late is half as long again as the round's mean, and a second more for the ticks' coarseness and for stutters.
    private static final double LATE_FACTOR = 1.5;
    private static final long LATE_MILLIS = 1_000;

    // A task that is long by nature runs twice for nothing, so few may. Sites of under ten machines start no backup.
    static final int MACHINES_PER_BACKUP = 10;

    private record Runner(Assignment assignment, long startTick) {
        Bundle bundle() {
            return (Bundle) assignment.work();
        }
    }

    /** Oldest first. */
    private final Map<Long, Runner> runners = new TreeMap<>();

    private final SetMultimap<Integer, Long> awaited = HashMultimap.create();
    private final Set<Long> backups = new HashSet<>();
    /**
     * Each gets one backup only, and a backup gets none. A failure counts only when no other run is under way, so a task
     * that hangs or kills its JVM would otherwise go from machine to machine for ever, unreported and without probation.
     */
    private final Set<Long> backedUp = new HashSet<>();

    private final Set<Long> overrun = new HashSet<>();
    /** As of the last tick, since every idle machine asks at every step. */
    private final List<Runner> late = new ArrayList<>();

    private long tick;
    private long measuredTasks;
    private long measuredMillis;

    void launched(Assignment assignment) {
        Runner runner = new Runner(assignment, tick);
        runners.put(assignment.id(), runner);
        for (int task : runner.bundle().tasks()) {
            if (awaited.containsKey(task)) {
                backups.add(assignment.id());
            }
            awaited.put(task, assignment.id());
        }
    }

    void measured(int finishedTasks, long elapsedMillis) {
        measuredTasks += finishedTasks;
        measuredMillis += elapsedMillis;
    }

    void tick() {
        tick++;
        late.clear();
        runners.values().stream().filter(this::isLate).forEach(late::add);
    }

    private boolean isLate(Runner runner) {
        if (measuredTasks == 0
                || runner.bundle().probation()
                || backups.contains(runner.assignment().id())
                || backedUp.contains(runner.assignment().id())) {
            return false;
        }
        long usualMillis = measuredMillis * runner.bundle().tasks().size() / measuredTasks;
        return (tick - runner.startTick()) * Orders.PULSE_MILLIS > LATE_FACTOR * usualMillis + LATE_MILLIS;
    }

    /** Of a late bundle on another machine, the tasks that have no backup yet. */
    Optional<List<Integer>> takeLate(Machine machine, int machines) {
        while (!late.isEmpty()
                && backups.size() < machines / MACHINES_PER_BACKUP
                && !late.get(0).assignment().machine().name().equals(machine.name())) {
            Runner runner = late.remove(0);
            Set<Long> alone = Set.of(runner.assignment().id());
            List<Integer> tasks = runner.bundle().tasks().stream()
                    .filter(task -> awaited.get(task).equals(alone))
                    .toList();
            if (!tasks.isEmpty()) {
                backedUp.add(runner.assignment().id());
                return Optional.of(tasks);
            }
        }
        return Optional.empty();
    }

    /**
     * The bundle has no more to say on this task. Returns whether that decides the task's fate: the first output does,
     * and anything else only if no other bundle may still give one.
     */
    boolean decides(Assignment assignment, int task, boolean hasOutput) {
        if (!awaited.remove(task, assignment.id())) {
            return false;
        }
        if (hasOutput) {
            awaited.removeAll(task);
        }
        return !awaited.containsKey(task);
    }

    /** Returns whether that is news. */
    boolean overran(Assignment assignment) {
        return overrun.add(assignment.id());
    }

    void ended(Assignment assignment) {
        runners.remove(assignment.id());
        backups.remove(assignment.id());
        backedUp.remove(assignment.id());
        overrun.remove(assignment.id());
    }
}
