package io.quorate.engine.plan;

import io.quorate.engine.work.Machine;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;

/** The tasks of one round that are waiting or running, and where they would rather run. */
final class TaskQueue {
    // How far past the head a machine looks for a split on its own disks. With three replicas, it finds one
    // among eight tasks for each machine all but once in e^24 times.
    private static final int LOOKAHEAD_PER_MACHINE = 8;

    // Small splits lie in runs, a block's worth on each machine, so they need a longer look. It also sets how far the
    // order of maps can differ between sites: by the time of so many bundles, which a peer's allowance must cover.
    private static final int LOOKAHEAD_BUNDLES_PER_MACHINE = 2;

    // A split on another machine may take so much longer to read. Such bundles come last, and a full one would end
    // late.
    private static final int FAR_SLOWDOWN = 4;

    /** Asked for, and perhaps answerable by an output that the engine already has. */
    private final BitSet unchecked = new BitSet();

    private final BitSet waiting = new BitSet();
    /** Those of the waiting and running that go first. */
    private final BitSet urgent = new BitSet();

    private final BitSet running = new BitSet();
    private final Map<Integer, Set<String>> avoided = new HashMap<>();
    private final Map<Integer, List<String>> hosts = new HashMap<>();

    void ask(int task, boolean again, Collection<String> avoid) {
        if (running.get(task)) {
            return;
        }
        avoid(task, avoid);
        if (again) {
            unchecked.clear(task);
            waiting.set(task);
            urgent.set(task);
        } else if (!waiting.get(task)) {
            unchecked.set(task);
        }
    }

    void avoid(int task, Collection<String> machines) {
        if (!machines.isEmpty()) {
            avoided.computeIfAbsent(task, key -> new TreeSet<>()).addAll(machines);
        }
    }

    void locate(int task, List<String> splitHosts) {
        if (isPending(task)) {
            hosts.put(task, splitHosts);
        }
    }

    /** Whether the first tasks, among which the machines will choose, have all been located. */
    boolean isHeadLocated(Fleet fleet) {
        return waiting.stream()
                .limit((long) LOOKAHEAD_PER_MACHINE * fleet.usable().size())
                .allMatch(hosts::containsKey);
    }

    boolean accepts(int task, Machine machine, Fleet fleet) {
        return fleet.accepts(machine, avoided.getOrDefault(task, Set.of()));
    }

    boolean isUrgent(int task) {
        return urgent.get(task);
    }

    /** Ends each unchecked task that the predicate answers, and lets the others wait for a core. */
    void check(IntPredicate answered) {
        for (int task : unchecked.stream().toArray()) {
            unchecked.clear(task);
            if (answered.test(task)) {
                end(task);
            } else {
                waiting.set(task);
            }
        }
    }

    /** Lets those unchecked tasks wait for a core that are sure to need one. */
    void release(IntPredicate needsCore) {
        for (int task : unchecked.stream().filter(needsCore).toArray()) {
            unchecked.clear(task);
            waiting.set(task);
        }
    }

    /** Starts up to so many tasks on the machine, all of the first one's kind. None if nothing suits it. */
    List<Integer> take(Machine machine, Fleet fleet, boolean urgentOnly, IntPredicate isOnProbation, int limit) {
        BitSet candidates = waiting;
        if (urgentOnly) {
            candidates = (BitSet) urgent.clone();
            candidates.and(waiting);
        }
        List<Integer> near = new ArrayList<>();
        List<Integer> far = new ArrayList<>();
        int lookahead = limit
                + Math.max(LOOKAHEAD_PER_MACHINE, LOOKAHEAD_BUNDLES_PER_MACHINE * limit)
                        * fleet.usable().size();
        for (int task = candidates.nextSetBit(0);
                task >= 0 && near.size() < limit && near.size() + far.size() < lookahead;
                task = candidates.nextSetBit(task + 1)) {
            if (accepts(task, machine, fleet)) {
                (fleet.isNearest(machine, hosts.getOrDefault(task, List.of())) ? near : far).add(task);
            }
        }
        // A core never waits for a split of its own: reading across the site's network is cheaper than idling.
        List<Integer> suitable = near.isEmpty() ? far : near;
        List<Integer> taken = suitable.stream()
                .filter(task -> isOnProbation.test(task) == isOnProbation.test(suitable.get(0)))
                .limit(near.isEmpty() ? Math.max(1, limit / FAR_SLOWDOWN) : limit)
                .toList();
        taken.forEach(waiting::clear);
        taken.forEach(running::set);
        return taken;
    }

    void putBack(int task) {
        running.clear(task);
        waiting.set(task);
    }

    void end(int task) {
        running.clear(task);
        urgent.clear(task);
        avoided.remove(task);
        hosts.remove(task);
    }

    boolean isPending(int task) {
        return unchecked.get(task) || waiting.get(task) || running.get(task);
    }

    boolean isIdle() {
        return unchecked.isEmpty() && waiting.isEmpty() && running.isEmpty();
    }

    boolean hasUnchecked() {
        return !unchecked.isEmpty();
    }

    boolean hasWaiting() {
        return !waiting.isEmpty();
    }

    int countWaiting() {
        return waiting.cardinality();
    }

    int countRunning() {
        return running.cardinality();
    }
}
