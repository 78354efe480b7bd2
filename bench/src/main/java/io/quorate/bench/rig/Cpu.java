package io.quorate.bench.rig;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.LongStream;

/** The user and system time that some processes have used so far, as the operating system counts it. */
record Cpu(Map<Long, Duration> byProcess) {
    static Cpu of(LongStream pids) {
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
