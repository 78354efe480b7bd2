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

    /** Those that are neither in quarantine nor avoided. Either rule is dropped if it would leave none. */
    List<Machine> acceptable(Set<String> avoided) {
        return without(without(List.copyOf(alive.values()), quarantined::contains), avoided::contains);
    }

    /** As {@link #acceptable}, but empty if that is all of them, so that an executor that joins later is used too. */
    List<Machine> restriction(Set<String> avoided) {
        List<Machine> acceptable = acceptable(avoided);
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
