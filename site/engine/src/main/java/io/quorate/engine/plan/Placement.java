package io.quorate.engine.plan;

import com.google.common.collect.Sets;
import io.quorate.engine.model.MachineInfo;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The machines that one job's stages may use, and whether a submitted stage still names the right ones.
 *
 * <p>Spark retries a failed batch on the first free core, which is usually the core that failed it, and gives the whole
 * stage up at the fourth failure. So a machine that fails one batch twice is avoided, as is one whose disk fails a task
 * or that has no sandbox for it.
 */
final class Placement {
    /** A minute. */
    private static final int FAILING_TICKS = 120;

    /** Two seconds for a closed job's files to be deleted. */
    private static final int DELETING_TICKS = 4;

    /** A stage is replaced to gain a quarter more cores, but not for less, since every new stage adds a shuffle. */
    private static final double LEAST_GAIN = 1.25;

    /** Ten minutes. The wait doubles up to this, so that a machine that comes and goes does not add many shuffles. */
    private static final int LONGEST_WAIT_TICKS = 1_200;

    /** With fewer, a pair would take so much of its machine's time and memory that a second wave is no slower. */
    private static final int LEAST_CORES_FOR_A_PAIR = 3;

    /** A sound machine is overtaken too, if its map reads across the network. This bounds what such mistakes cost. */
    private static final int MACHINES_PER_SLOW_MACHINE = 50;

    private final ExecutorRegistry executors;

    /** By batch, the machine that failed its latest run. */
    private final Map<BatchAttempt.BatchId, String> failures = new HashMap<>();

    /** By machine, the tick until which it is avoided. */
    private final Map<String, Long> failing = new HashMap<>();

    private final Map<String, Long> slow = new HashMap<>();
    private final Set<String> unfit = Sets.union(failing.keySet(), slow.keySet());

    private long ticks;
    private long nextWideningTick;
    private int waitTicks = 1;

    Placement(ExecutorRegistry executors) {
        this.executors = executors;
    }

    void tick() {
        ticks++;
        failing.values().removeIf(until -> until <= ticks);
        slow.values().removeIf(until -> until <= ticks);
    }

    void runEnded(BatchAttempt run, boolean succeeded) {
        String machine = run.machine.name();
        if (succeeded) {
            failures.remove(run.batch);
        } else if (machine.equals(failures.put(run.batch, machine))) {
            avoid(machine);
        }
    }

    void forget(Predicate<BatchAttempt.BatchId> neverRunsAgain) {
        failures.keySet().removeIf(neverRunsAgain);
    }

    /** If too many machines seem slow, those with the longest times left are avoided. */
    void avoidAsSlow(String machine, long durationTicks) {
        slow.merge(machine, ticks + durationTicks, Math::max);
        if (slow.size() > Math.max(1, executors.size() / MACHINES_PER_SLOW_MACHINE)) {
            slow.values().remove(Collections.min(slow.values()));
        }
    }

    /** Returns whether the machine was not avoided before. */
    boolean avoid(String machine) {
        return failing.put(machine, ticks + FAILING_TICKS) == null;
    }

    /** Whether only machines that have failed the job are left for it. */
    boolean hasOnlyFailingMachines() {
        return acceptable(TaskSet.Request.PLAIN).stream().allMatch(machine -> failing.containsKey(machine.name()));
    }

    void forgiveSoon() {
        failing.replaceAll((machine, until) -> Math.min(until, ticks + DELETING_TICKS));
    }

    List<MachineInfo> acceptable(TaskSet.Request request) {
        return executors.acceptable(unfit, request.avoided());
    }

    boolean accepts(TaskSet.Request request, MachineInfo machine) {
        return executors.isAcceptable(machine, unfit, request.avoided());
    }

    /** Whether such a task must wait, because only a released machine is fit for it. */
    boolean needsReleasedMachine(TaskSet.Request request) {
        return executors.needsReleasedMachine(unfit, request.avoided());
    }

    /** The only machines that may run such a task; empty if any may. */
    List<MachineInfo> restriction(TaskSet.Request request) {
        return executors.asRestriction(acceptable(request));
    }

    /**
     * How many of a new stage's reduces should share a core with another. A few reduces more than there are cores would
     * make a second wave, in which nearly all of the site idles. Disks set a reduce's pace, so they can run with the first
     * wave instead, one on each of a few machines. For example, 4,000 reduces on 249 machines of 16 cores make 16 pairs.
     *
     * @param others the reduces that are ahead of this stage
     */
    int pairs(TaskSet.Request request, int reduces, int others) {
        List<MachineInfo> machines = acceptable(request);
        int surplus = reduces
                + others
                - machines.stream().mapToInt(MachineInfo::cores).sum();
        boolean isLarge = machines.stream().allMatch(machine -> machine.cores() >= LEAST_CORES_FOR_A_PAIR);
        return isLarge && surplus > 0 && surplus <= Math.min(machines.size(), reduces / 2) ? surplus : 0;
    }

    /** Whether the stage allows a machine that a new stage would not. */
    boolean isTooWide(TaskSet stage) {
        List<MachineInfo> now = restriction(stage.request());
        return !now.isEmpty() && (stage.machines().isEmpty() || !now.containsAll(stage.machines()));
    }

    /** Whether to replace this stage, which names its machines, because a new one could use many more cores. */
    boolean widen(TaskSet stage) {
        List<MachineInfo> now = acceptable(stage.request());
        int usable = now.stream()
                .filter(Set.copyOf(stage.machines())::contains)
                .mapToInt(MachineInfo::cores)
                .sum();
        if (usable == 0) {
            return !now.isEmpty();
        }
        if (ticks < nextWideningTick
                || now.stream().mapToInt(MachineInfo::cores).sum() < LEAST_GAIN * usable) {
            return false;
        }
        waitTicks = Math.min(2 * waitTicks, LONGEST_WAIT_TICKS);
        nextWideningTick = ticks + waitTicks;
        return true;
    }
}
