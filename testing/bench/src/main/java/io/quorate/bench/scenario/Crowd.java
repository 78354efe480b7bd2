package io.quorate.bench.scenario;

import io.quorate.bench.data.Workload;
import io.quorate.bench.report.Results;
import io.quorate.bench.rig.Sample;
import io.quorate.bench.rig.Sites;
import io.quorate.bench.rig.Sites.Mishap;
import io.quorate.bench.rig.Workbench;
import io.quorate.client.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Clients that each submit a settlement of 1 MiB, wait for it, and submit the next. */
final class Crowd {
    private static final int CLIENTS = 64;
    private static final Duration PATIENCE = Duration.ofMinutes(3);
    private static final long JOB_BYTES = 1 << 20;
    private static final long TIMED_MILLIS = 25_000;
    private static final long UNTIL_QUEUES_ARE_FULL_MILLIS = 5_000;

    private final Sites sites;
    private final Workload small;
    private final ExecutorService threads = Executors.newFixedThreadPool(CLIENTS);
    private final List<Future<?>> clients = new ArrayList<>();
    private final Queue<Double> waitsSeconds = new ConcurrentLinkedQueue<>();

    /** A verified receipt with the digest of a result that was checked stands for that result. */
    private final Map<String, String> jobByResultDigest = new ConcurrentHashMap<>();

    private final long startNanos = System.nanoTime();
    private volatile boolean isOver;

    private Crowd(Sites sites, Workload small) {
        this.sites = sites;
        this.small = small;
        for (int client = 0; client < CLIENTS; client++) {
            clients.add(threads.submit(this::submitUntilOver));
        }
    }

    static void run(Workbench bench) throws Exception {
        Workload night = bench.ordinaryNight();
        bench.warmAllSites();
        Sites sites = bench.sites();
        Workload small = Workload.generate(
                "ordinary", JOB_BYTES, bench.setting().seed(), night.folder().resolveSibling("small-jobs"));
        sites.deliver(small);
        time(bench, "crowd/warm-up", new Crowd(sites, small));
        for (int run = 0; run < bench.setting().runs(); run++) {
            time(bench, "crowd/small-jobs", new Crowd(sites, small));
            Sample alone = sites.run(night, BadNights::urgent, Mishap.NONE);
            bench.note("crowd/night-alone", alone);
            Crowd crowd = new Crowd(sites, small);
            Thread.sleep(UNTIL_QUEUES_ARE_FULL_MILLIS);
            BadNights.compare(bench, "crowd/night", sites.run(night, BadNights::urgent, Mishap.NONE), alone);
            crowd.end();
        }
    }

    private static void time(Workbench bench, String series, Crowd crowd) throws Exception {
        Thread.sleep(TIMED_MILLIS);
        double seconds = crowd.end();
        List<Double> waits = List.copyOf(crowd.waitsSeconds);
        double typical = TinyJobs.percentile(waits, 50);
        bench.note(series, "jobs-an-hour", waits.size() * 3600 / seconds);
        bench.note(series, Results.SECONDS, typical);
        bench.note(series, "slowest-1%-ratio", TinyJobs.percentile(waits, 99) / typical);
    }

    private void submitUntilOver() {
        while (!isOver) {
            long beganNanos = System.nanoTime();
            String id =
                    sites.client().submit(sites.request(small), PATIENCE).job().getId();
            Outcome outcome = sites.client().await(id, PATIENCE).orElseThrow();
            waitsSeconds.add((System.nanoTime() - beganNanos) / 1e9);
            jobByResultDigest.put(outcome.resultDigest().orElseThrow(), id);
        }
    }

    /** Returns the seconds from the start until the last job had ended. */
    private double end() throws Exception {
        isOver = true;
        threads.shutdown();
        for (Future<?> client : clients) {
            client.get();
        }
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        for (String id : jobByResultDigest.values()) {
            sites.check(id, small);
        }
        return seconds;
    }
}
