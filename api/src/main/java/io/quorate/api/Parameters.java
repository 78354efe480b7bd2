package io.quorate.api;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/** The {@code -D name=value} pairs that the job was submitted with. */
public final class Parameters {
    /**
     * For a {@link Partitioner.Seeded}: the name of 16 hexadecimal digits that nobody knew while the input was written. A job
     * of few partitions has none.
     */
    public static final String SEED = "quorate.seed";

    /** A client adds these by itself. */
    private static final List<String> ADDED = List.of(SEED, "quorate.incidental");

    private final SortedMap<String, String> values;

    public Parameters(Map<String, String> values) {
        this.values = Collections.unmodifiableSortedMap(new TreeMap<>(values));
    }

    public Optional<String> find(String name) {
        return Optional.ofNullable(values.get(name));
    }

    public String require(String name) {
        return find(name)
                .orElseThrow(() -> new IllegalArgumentException("the job needs a parameter: add -D " + name + "=..."));
    }

    public long getLong(String name, long otherwise) {
        try {
            return find(name).map(Long::parseLong).orElse(otherwise);
        } catch (NumberFormatException e) {
            throw new IllegalArgumentException(
                    "parameter " + name + " must be a whole number, not '" + values.get(name) + "'", e);
        }
    }

    /** Refuses the job if it has any other parameter, which may be a misspelt one. */
    public void allowOnly(String... known) {
        for (String name : values.keySet()) {
            if (!List.of(known).contains(name) && !ADDED.contains(name)) {
                throw new IllegalArgumentException("the job has no parameter '" + name + "'; it takes "
                        + (known.length == 0 ? "none" : "only " + String.join(", ", known)));
            }
        }
    }

    Parameters without(String name) {
        Map<String, String> others = new TreeMap<>(values);
        others.remove(name);
        return new Parameters(others);
    }

    public SortedMap<String, String> asMap() {
        return values;
    }
}
