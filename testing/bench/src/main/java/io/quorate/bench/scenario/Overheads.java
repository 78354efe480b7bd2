package io.quorate.bench.scenario;

import io.quorate.bench.data.Workload;
import io.quorate.bench.rig.NewerApi;
import io.quorate.bench.rig.Sample;
import io.quorate.bench.rig.Sites;
import io.quorate.bench.rig.Workbench;
import io.quorate.client.JobRequest;
import java.util.List;
import java.util.function.UnaryOperator;

/** The standard lab takes turns with one that differs from it in one thing. */
final class Overheads {
    /** With more, 20,000 small maps would measure the shuffle of empty segments, and not the voting. */
    private static final int PARTITIONS_FOR_MANY_MAPS = 32;

    private static final int MACHINES = 2;
    private static final long LEAST_HEAP_MEBIBYTES = 512;

    private Overheads() {}

    /** On a sixteenth of a night: the smaller the tasks, the less they hide a round trip. */
    static void latency(Workbench bench) throws Exception {
        Workload workload = bench.workload("ordinary", bench.setting().sizeBytes() / 16);
        byMaps(bench, workload, "--rtt 0ms", List.of("0ms", "80ms"), List.of(100, 10_000));
    }

    static void voting(Workbench bench) throws Exception {
        byMaps(bench, bench.ordinaryNight(), "--sites 1 --faults 0", List.of("f0", "f1"), List.of(128, 20_000));
    }

    static void memory(Workbench bench) throws Exception {
        Workload workload = bench.ordinaryNight();
        long heap = Math.max(LEAST_HEAP_MEBIBYTES, (workload.sizeBytes() / 10 / MACHINES) >> 20);
        Sites other = bench.sites("--heap " + heap + "M");
        alternate(bench, workload, other, "memory/", List.of("tenth", "ample"), UnaryOperator.identity());
        bench.discard(other);
    }

    private static void byMaps(
            Workbench bench, Workload workload, String options, List<String> names, List<Integer> mapCounts)
            throws Exception {
        Sites other = bench.sites(options);
        for (int maps : mapCounts) {
            // Splits end with their files, so there are somewhat more maps than this.
            long splitBytes = workload.sizeBytes() / maps;
            alternate(bench, workload, other, maps + "-maps/", names, request -> {
                NewerApi.separateSplits(request.splitBytes(splitBytes));
                return maps < 1000 ? request : request.partitions(PARTITIONS_FOR_MANY_MAPS);
            });
        }
        bench.discard(other);
    }

    private static void alternate(
            Workbench bench,
            Workload workload,
            Sites other,
            String prefix,
            List<String> names,
            UnaryOperator<JobRequest> options)
            throws Exception {
        List<Sites> labs = List.of(other, bench.sites());
        for (int run = -1; run <= bench.setting().runs(); run++) {
            for (int lab = 0; lab < labs.size(); lab++) {
                Sample sample = labs.get(lab).run(workload, options, Sites.Mishap.NONE);
                // Two runs warm up, since the other lab is new and the standard one may not be.
                bench.note(prefix + names.get(lab) + (run > 0 ? "" : "/warm-up"), sample);
            }
        }
    }
}
