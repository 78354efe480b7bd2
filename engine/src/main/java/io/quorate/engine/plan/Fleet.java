package io.quorate.engine.plan;

import io.quorate.engine.work.Machine;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** The machines, which of them are alive, and which may be given work. */
final class Fleet {
    // Six seconds. Silence is counted in the driver's own ticks, so a paused or starved driver suspects nobody.
    // A mistake costs only repeated work: nothing is killed, and a machine that speaks again keeps its outputs.
    static final int SILENT_AFTER_TICKS = 12;

    // Half a minute for a dead executor to be replaced; five for a cluster to provide the first.
    static final int DESERTED_AFTER_TICKS = 60;
    private static final int FIRST_MACHINE_TICKS = 600;

    private final Map<String, Machine> alive = new TreeMap<>();
    private final Map<String, Integer> quietTicks = new TreeMap<>();
    private final Set<String> silent = new TreeSet<>();
    private final Set<String> removed = new HashSet<>();
    private Set<String> quarantined = Set.of();
    private List<Machine> usable = List.of();
    // These two are asked for with every task, so they must not cost a pass over the machines.
    private final Set<String> usableHosts = new HashSet<>();
    private int usableCores;
    private int patienceTicks = FIRST_MACHINE_TICKS;

    /** Returns whether the machine is newly alive. */
    boolean heardFrom(Machine machine) {
        if (removed.contains(machine.executor())) {
            return false;
        }
        quietTicks.put(machine.executor(), 0);
        if (alive.putIfAbsent(machine.executor(), machine) != null) {
            return false;
        }
        silent.remove(machine.executor());
        chooseUsable();
        return true;
    }

    void remove(String executor) {
        removed.add(executor);
        alive.remove(executor);
        quietTicks.remove(executor);
        // It stays among the silent, since reduces may still be waiting for its blocks.
        silent.add(executor);
        chooseUsable();
    }

    /** Returns the executors that have just fallen silent. The last one never does: nobody could take its work. */
    List<String> tick() {
        patienceTicks = alive.isEmpty() ? patienceTicks - 1 : DESERTED_AFTER_TICKS;
        quietTicks.replaceAll((executor, ticks) -> Math.min(ticks + 1, SILENT_AFTER_TICKS));
        List<String> quiet = new ArrayList<>(alive.keySet());
        quiet.removeIf(executor -> quietTicks.get(executor) < SILENT_AFTER_TICKS);
        if (quiet.isEmpty() || quiet.size() == alive.size()) {
            return List.of();
        }
        quiet.forEach(alive::remove);
        silent.addAll(quiet);
        chooseUsable();
        return quiet;
    }

    boolean isDeserted() {
        return patienceTicks <= 0;
    }

    void quarantine(Collection<String> names) {
        quarantined = Set.copyOf(names);
        chooseUsable();
    }

    private void chooseUsable() {
        List<Machine> trusted = alive.values().stream()
                .filter(machine -> !quarantined.contains(machine.name()))
                .toList();
        usable = trusted.isEmpty() ? List.copyOf(alive.values()) : trusted;
        usableCores = usable.stream().mapToInt(Machine::cores).sum();
        usableHosts.clear();
        usable.forEach(machine -> Collections.addAll(usableHosts, machine.host(), machine.name()));
    }

    List<Machine> usable() {
        return usable;
    }

    int usableCores() {
        return usableCores;
    }

    boolean isAlive(Machine machine) {
        return alive.containsKey(machine.executor());
    }

    /** Whether a task that would rather not run on these machines may run on this one. */
    boolean accepts(Machine machine, Set<String> avoided) {
        return !avoided.contains(machine.name()) || usable.stream().allMatch(other -> avoided.contains(other.name()));
    }

    /** Whether no other machine lies nearer to data that is stored on these hosts. */
    boolean isNearest(Machine machine, List<String> hosts) {
        return isAmong(machine, hosts) || Collections.disjoint(usableHosts, hosts);
    }

    private static boolean isAmong(Machine machine, List<String> hosts) {
        return hosts.contains(machine.host()) || hosts.contains(machine.name());
    }

    List<String> aliveNames() {
        return alive.values().stream().map(Machine::name).distinct().sorted().toList();
    }

    Set<String> silentExecutors() {
        return Set.copyOf(silent);
    }
}
