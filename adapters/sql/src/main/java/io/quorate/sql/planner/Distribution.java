package io.quorate.sql.planner;

import io.quorate.sql.Fragment.Tasks;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Which tasks hold a relation's rows.
 *
 * @param hashedBy empty, or the keys whose hash gives a row's partition. A key is known by all symbols that equal it
 * @param gatheredRows with one task: about how many rows it reads from other fragments. Zero for constants
 */
record Distribution(Tasks tasks, List<Set<Symbol>> hashedBy, double gatheredRows) {
    static final Distribution SPLITS = new Distribution(Tasks.EACH_SPLIT, List.of(), 0);
    static final Distribution SPREAD = hashed(List.of());
    static final Distribution CONSTANT = single(0);

    static Distribution single(double gatheredRows) {
        return new Distribution(Tasks.ONE, List.of(), gatheredRows);
    }

    static Distribution hashed(List<Set<Symbol>> keys) {
        return new Distribution(Tasks.EACH_PARTITION, keys, 0);
    }

    boolean isSingle() {
        return tasks == Tasks.ONE;
    }

    /** If every key of the hash is among the symbols: the place of each. Rows that agree on the symbols then share a task. */
    Optional<List<Integer>> placesAmong(List<Symbol> symbols) {
        List<Integer> places = hashedBy.stream()
                .flatMap(key -> symbols.stream().filter(key::contains).limit(1))
                .map(symbols::indexOf)
                .toList();
        return places.isEmpty() || places.size() < hashedBy.size() ? Optional.empty() : Optional.of(places);
    }

    /** For after an operator that may set all other symbols to NULL. */
    Distribution knownBy(List<Symbol> kept) {
        return new Distribution(
                tasks,
                hashedBy.stream()
                        .map(key -> key.stream().filter(kept::contains).collect(Collectors.toSet()))
                        .toList(),
                gatheredRows);
    }

    boolean keepsTogether(List<Symbol> keys) {
        return isSingle() || placesAmong(keys).isPresent();
    }
}
