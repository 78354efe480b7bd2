package io.quorate.bench.scenario;

import io.quorate.bench.data.Workload;
import io.quorate.bench.report.Results;
import io.quorate.bench.rig.Sites;
import io.quorate.bench.rig.Workbench;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Jobs so small that their time is the protocol's. */
final class TinyJobs {
    private static final long SIZE_BYTES = 1 << 20;
    private static final int AT_ONCE = 16;
    /** Enough for a 99th percentile that is not the maximum. */
    private static final int JOBS_IN_CROWD = 112;

    private static final int JOBS_ALONE = 7;
    /** Beyond the 10 s within which silence must be noticed. */
    private static final long UNTIL_KNOWN_DARK_MILLIS = 10_000;

    private record Timed(String id, double seconds) {}

    private TinyJobs() {}

    static void run(Workbench bench) throws Exception {
        Workload workload = bench.workload("ordinary", SIZE_BYTES);
        Sites sites = bench.sites();
        time(sites, workload, AT_ONCE, JOBS_IN_CROWD);
        for (int run = 0; run < bench.setting().runs(); run++) {
            bench.note("tiny/alone/p50", Results.SECONDS, percentile(time(sites, workload, 1, JOBS_ALONE), 50));
        }
        sites.lab("cut a");
        Thread.sleep(UNTIL_KNOWN_DARK_MILLIS);
        for (int run = 0; run < bench.setting().runs(); run++) {
            List<Double> seconds = time(sites, workload, AT_ONCE, JOBS_IN_CROWD);
            bench.note("tiny/crowd-and-dark/p50", Results.SECONDS, percentile(seconds, 50));
            bench.note("tiny/crowd-and-dark/p99", Results.SECONDS, percentile(seconds, 99));
        }
        sites.mend();
    }

    private static List<Double> time(Sites sites, Workload workload, int atOnce, int count) throws Exception {
        Callable<Timed> job = () -> {
            long startNanos = System.nanoTime();
            String id = sites.commit(sites.request(workload));
            return new Timed(id, (System.nanoTime() - startNanos) / 1e9);
        };
        ExecutorService clients = Executors.newFixedThreadPool(atOnce);
        try {
            List<Callable<Double>> checks = new ArrayList<>();
            for (Future<Timed> each : clients.invokeAll(Collections.nCopies(count, job))) {
                Timed timed = each.get();
                checks.add(() -> {
                    sites.check(timed.id(), workload);
                    return timed.seconds();
                });
            }
            List<Double> seconds = new ArrayList<>();
            for (Future<Double> checked : clients.invokeAll(checks)) {
                seconds.add(checked.get());
            }
            return seconds;
        } finally {
            clients.shutdownNow();
        }
    }

    static double percentile(List<Double> values, int percent) {
        return values.stream().sorted().toList().get((int) Math.ceil(values.size() * percent / 100.0) - 1);
    }
}
