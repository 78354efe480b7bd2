package io.quorate.store;

import com.google.common.collect.MinMaxPriorityQueue;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;

/** A reservoir sample: it keeps at most so many of the paths that it is offered, the preferred ones first and others at random. */
final class PathSample {
    private record Ranked(String path, double rank) {}

    private final Queue<Ranked> lowest;
    private final Set<String> preferred;

    PathSample(int maxPaths, Set<String> preferred) {
        this.preferred = preferred;
        lowest = MinMaxPriorityQueue.orderedBy(Comparator.comparingDouble(Ranked::rank))
                .maximumSize(maxPaths)
                .create();
    }

    void offer(String path) {
        lowest.offer(new Ranked(
                path,
                preferred.contains(path) ? -1 : ThreadLocalRandom.current().nextDouble()));
    }

    /** A copy, which the caller may change. */
    Set<String> paths() {
        return lowest.stream().map(Ranked::path).collect(Collectors.toCollection(HashSet::new));
    }
}
