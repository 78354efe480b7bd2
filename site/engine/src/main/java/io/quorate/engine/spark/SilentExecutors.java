package io.quorate.engine.spark;

import com.google.common.collect.Maps;
import io.quorate.engine.model.DriverStatus;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Finds the executors that have fallen silent. Silence is counted in the driver's ticks. Spark reads a clock, and so would
 * take every executor for dead after a pause of its driver. Thread-safe.
 */
final class SilentExecutors {
    private final Map<String, Long> silentMillis = new TreeMap<>();

    private final Map<String, Long> heardMillis = new HashMap<>();
    /** Until Spark has removed them. */
    private final Set<String> givenUp = new HashSet<>();

    synchronized void add(String executor) {
        silentMillis.put(executor, 0L);
    }

    synchronized void heardFrom(String executor) {
        silentMillis.replace(executor, 0L);
    }

    /** Spark gives an executor up after so long by the clock, even if it was the driver that stood still. */
    synchronized void heardAt(String executor, long nowMillis, long expiryMillis) {
        Long before = silentMillis.containsKey(executor) ? heardMillis.put(executor, nowMillis) : null;
        if (before != null && nowMillis - before > expiryMillis) {
            givenUp.add(executor);
        }
    }

    /** Without the cluster's master, Spark cannot remove such an executor, and only gives it no task. */
    synchronized boolean isGivenUp(String executor) {
        return givenUp.contains(executor);
    }

    synchronized void remove(String executor) {
        heardMillis.remove(executor);
        silentMillis.remove(executor);
        givenUp.remove(executor);
    }

    /**
     * To be called every {@link DriverStatus#HEARTBEAT_MILLIS}. Returns those that pass the limit, each only once.
     *
     * @param replaced little is lost with these, so they have half the limit
     */
    synchronized List<String> tick(long limitMillis, Set<String> replaced) {
        silentMillis.replaceAll((executor, millis) -> millis + DriverStatus.HEARTBEAT_MILLIS);
        List<String> overdue = silentMillis.keySet().stream()
                .filter(executor -> silentMillis.get(executor) > limitMillis / (replaced.contains(executor) ? 2 : 1))
                .filter(executor -> !givenUp.contains(executor))
                .toList();
        givenUp.addAll(overdue);
        return overdue;
    }

    synchronized Set<String> silentForOver(long limitMillis) {
        return Set.copyOf(
                Maps.filterValues(silentMillis, millis -> millis > limitMillis).keySet());
    }
}
