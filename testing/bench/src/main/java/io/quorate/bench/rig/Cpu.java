package io.quorate.bench.rig;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The user and system time that some processes have used so far, as the operating system counts it. */
record Cpu(Map<Long, Duration> byProcess) {
    /** Idle sites use a tenth of a core together, and a single machine that rehearses uses a whole one. */
    private static final double QUIET_CORES = 0.6;

    private static final int LONGEST_WAIT_SECONDS = 120;

    /** Returns once the processes have finished starting, and their machines' rehearsals are over. */
    static void awaitQuiet(List<Long> pids) throws InterruptedException {
        for (int second = 0; second < LONGEST_WAIT_SECONDS; second++) {
            Cpu before = of(pids);
            Thread.sleep(1_000);
            if (of(pids).secondsSince(before) < QUIET_CORES) {
                return;
            }
        }
        throw new IllegalStateException("the sites are still busy, with no job to run");
    }

    static Cpu of(List<Long> pids) {
        Map<Long, Duration> used = new HashMap<>();
        pids.forEach(pid -> ProcessHandle.of(pid)
                .flatMap(process -> process.info().totalCpuDuration())
                .ifPresent(time -> used.put(pid, time)));
        return new Cpu(used);
    }

    /** What a process that has died used in between is not counted. */
    double secondsSince(Cpu earlier) {
        return byProcess.entrySet().stream()
                        .mapToLong(each -> each.getValue()
                                .minus(earlier.byProcess.getOrDefault(each.getKey(), Duration.ZERO))
                                .toMillis())
                        .sum()
                / 1e3;
    }
}
