package io.quorate.engine.plan;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;

/**
 * Gives a late task of one round a speculative attempt on another machine, since a round ends with its last task and among
 * hundreds of machines one is slow. The attempt that ends first counts, and the other run is stopped.
 */
final class Speculation {
    // Late is half as long again as the round's mean, and a second more for the ticks' coarseness and for stutters.
    private static final double LATE_FACTOR = 1.5;
    private static final int LATE_TICKS = 2;

    /**
     * An overtaken machine would hold up every later round too. So it is avoided, for so many times as long as its task had
     * run: seconds after a stutter, and minutes if a large map was late.
     */
    private static final int AVOIDED_FACTOR = 10;

    private final RoundState round;
    private final ExecutorRegistry executors;
    private final Placement placement;
    private final int machinesPerAttempt;

    /** The tasks that have two attempts, each with its late machine. None gets a third, or a task that hangs would go from machine to machine. */
    private final Map<Integer, String> doubled = new HashMap<>();

    /** The machines that a speculative attempt has overtaken, in any round of the job. */
    private final Set<String> overtaken;

    private long computedTasks;
    private long computedTicks;

    /** @param machinesPerAttempt a task that is long by nature runs twice for nothing, so a site allows few at once */
    Speculation(
            RoundState round,
            ExecutorRegistry executors,
            Placement placement,
            int machinesPerAttempt,
            Set<String> overtaken) {
        this.overtaken = overtaken;
        this.round = round;
        this.executors = executors;
        this.placement = placement;
        this.machinesPerAttempt = machinesPerAttempt;
    }

    /** Lets the run's task wait for another core while it runs on, if it is late and another machine has time for it. */
    void tick(BatchAttempt run) {
        run.taskTicks++;
        // A reduce that waits for a slow holder would be no faster elsewhere, and a second one would add to that
        // holder's load.
        if (run.tasks.size() == 1
                && !run.isolated
                && isLate(run)
                && !run.waitsFor(executors::isSuspected)
                && !doubled.containsKey(run.tasks.element())
                // Maps that are tied to a slow machine leave cores idle, however many are pending.
                && (round.pendingCount() < executors.cores() || run.readsSetAside())
                && mayDoubleTasksOf(run.machine.name())) {
            addAttemptBeside(run);
        }
    }

    /** Returns whether the run's task now waits for another machine. It runs on meanwhile. */
    boolean addAttemptBeside(BatchAttempt run) {
        int task = run.tasks.element();
        Set<String> avoided = new HashSet<>(run.batch.request.avoided());
        avoided.add(run.machine.name());
        boolean hasAPlace = round.isAssigned(task, run.batch)
                && placement.acceptable(new TaskRequest(false, avoided)).stream()
                        .anyMatch(other -> !other.name().equals(run.machine.name())
                                && (executors.isSuspected(run.machine) || !avoided.contains(other.name())));
        if (hasAPlace) {
            doubled.put(task, run.machine.name());
            round.putBack(task);
            round.avoid(task, avoided);
        }
        return hasAPlace;
    }

    /** The limit is on machines, since a slow one is late on all its cores at once. */
    private boolean mayDoubleTasksOf(String machine) {
        return doubled.containsValue(machine)
                || Set.copyOf(doubled.values()).size() < mostLateMachines(executors, machinesPerAttempt);
    }

    /** Rounded up from four tenths, so that by default a site of four helps one machine. */
    static long mostLateMachines(ExecutorRegistry executors, int machinesPerAttempt) {
        return (10L * executors.names().size() + 6L * machinesPerAttempt) / (10L * machinesPerAttempt);
    }

    /** How long the round's tasks have taken. Empty until one has ended. */
    OptionalLong meanTicks() {
        return computedTasks == 0 ? OptionalLong.empty() : OptionalLong.of(computedTicks / computedTasks);
    }

    /** A round of one task never has a mean. Without a mean, only a machine that has proved slow can be late. */
    private boolean isLate(BatchAttempt run) {
        return (computedTasks > 0 || overtaken.contains(run.machine.name()))
                && run.taskTicks > LATE_FACTOR * computedTicks / Math.max(1, computedTasks) + LATE_TICKS;
    }

    /**
     * The run has ended this task, so the task belongs to that run alone.
     *
     * @param runs all that are under way. Any other that has the task is stopped
     */
    void taskEnded(BatchAttempt run, int task, TaskReport report, Collection<BatchAttempt> runs) {
        if (report instanceof TaskReport.Computed) {
            computedTasks++;
            computedTicks += run.taskTicks;
        }
        run.taskTicks = 0;
        if (doubled.remove(task) != null) {
            round.assign(task, run.batch);
            for (BatchAttempt other : runs) {
                if (other.tasks.contains(task) && other.round.equals(round)) {
                    other.stop();
                    if (other.id < run.id) {
                        overtaken.add(other.machine.name());
                        placement.avoidAsSlow(other.machine.name(), (long) AVOIDED_FACTOR * other.taskTicks);
                    }
                }
            }
        }
    }
}
