package io.quorate.trial;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collector;
import java.util.stream.Collectors;

/** What {@link ReversedSets} has a job's classes call. It is public only for them. */
public final class Backwards {
    private Backwards() {}

    public static <T> Set<T> of(Set<T> set) {
        List<T> elements = new ArrayList<>(set);
        Collections.reverse(elements);
        return Collections.unmodifiableSet(new LinkedHashSet<>(elements));
    }

    public static <K, V> Map<K, V> of(Map<K, V> map) {
        Map<K, V> reversed = new LinkedHashMap<>();
        of(map.keySet()).forEach(key -> reversed.put(key, map.get(key)));
        return Collections.unmodifiableMap(reversed);
    }

    public static <T> Collector<T, ?, Object> of(Collector<T, ?, ?> collector) {
        return Collectors.collectingAndThen(
                collector, made -> made instanceof Set<?> set ? of(set) : of((Map<?, ?>) made));
    }
}
