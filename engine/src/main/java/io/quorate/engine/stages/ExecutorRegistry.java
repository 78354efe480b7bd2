package io.quorate.engine.stages;

import io.quorate.engine.work.Machine;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/** The executors that Spark has now, and which of them may run a task. */
final class ExecutorRegistry {
    private final Map<String, Machine> alive = new TreeMap<>();
    private Set<String> quarantined = Set.of();

    void add(Machine machine) {
        alive.put(machine.executor(), machine);
    }

    void remove(String executor) {
        alive.remove(executor);
    }

    Optional<Machine> find(String executor) {
        return Optional.ofNullable(alive.get(executor));
    }

    void quarantine(Collection<String> names) {
        quarantined = Set.copyOf(names);
    }

    List<String> names() {
        return alive.values().stream().map(Machine::name).distinct().sorted().toList();
    }

    /** Those that are not in quarantine, failing or avoided. Each rule in turn is dropped if it would leave none. */
    List<Machine> acceptable(Set<String> failing, Set<String> avoided) {
        List<Machine> free = without(List.copyOf(alive.values()), quarantined::contains);
        return without(without(free, failing::contains), avoided::contains);
    }

    /** The same list, but empty if that is all of them, so that an executor that joins later is used too. */
    List<Machine> asRestriction(List<Machine> acceptable) {
        return acceptable.size() == alive.size() ? List.of() : acceptable;
    }

    int cores() {
        return Math.max(1, alive.values().stream().mapToInt(Machine::cores).sum());
    }

    private static List<Machine> without(List<Machine> machines, Predicate<String> isUnwanted) {
        List<Machine> rest = machines.stream()
                .filter(machine -> !isUnwanted.test(machine.name()))
                .toList();
        return rest.isEmpty() ? machines : rest;
    }
}
