package io.quorate.bench.rig;

import io.quorate.client.Client;
import io.quorate.client.JobStatus;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * Where one run's seconds go. It gives the times of a few events, and for each site a digit for every quarter of a
 * second: the number of its cores that were busy. For example, {@code c=00088884} is a site that began after 0.75 s.
 */
final class Trace implements AutoCloseable {
    private static final long STEP_MILLIS = 250;

    private final long startNanos = System.nanoTime();
    private final Map<String, Double> events = new ConcurrentHashMap<>();
    private final Map<String, String> busyCores = new ConcurrentSkipListMap<>();

    /** A request for the status waits for a dark site, so several may be under way. */
    private final ScheduledExecutorService timer = Executors.newScheduledThreadPool(16);

    void mark(String event) {
        events.merge(event, seconds(), Math::min);
    }

    void watch(Map<String, List<Long>> pidsBySite) {
        pidsBySite.forEach((site, pids) -> {
            Cpu[] last = {Cpu.of(pids)};
            repeat(() -> {
                Cpu now = Cpu.of(pids);
                long cores = Math.min(9, Math.round(now.secondsSince(last[0]) * 1000 / STEP_MILLIS));
                busyCores.merge(site, Long.toString(cores), String::concat);
                last[0] = now;
            });
        });
    }

    /** Asking for the status costs the coordinators a little, so runs are watched only on request. */
    void watch(Client client, String job) {
        repeat(() -> timer.execute(() -> {
            double asked = seconds();
            JobStatus status = client.status(job);
            if (status.maps().agreed() == status.maps().total()) {
                events.merge("maps-agreed", asked, Math::min);
            }
            if (status.reduces().agreed() == status.reduces().total()) {
                events.merge("reduces-agreed", asked, Math::min);
            }
        }));
    }

    private void repeat(Runnable step) {
        var unused = timer.scheduleAtFixedRate(step, STEP_MILLIS, STEP_MILLIS, TimeUnit.MILLISECONDS);
    }

    private double seconds() {
        return (System.nanoTime() - startNanos) / 1e9;
    }

    @Override
    public void close() {
        timer.shutdown();
    }

    @Override
    public String toString() {
        return Map.copyOf(events).entrySet().stream()
                        .sorted(Map.Entry.comparingByValue())
                        .map(event -> "%s@%.2f".formatted(event.getKey(), event.getValue()))
                        .collect(Collectors.joining(" "))
                + busyCores.entrySet().stream().map(site -> " " + site).collect(Collectors.joining());
    }
}
