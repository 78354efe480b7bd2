package io.quorate.lab.plan;

import com.google.common.base.Splitter;
import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What the lab has to share out.
 *
 * @param cores how many this process may keep busy
 * @param cpus the numbers of those that it may run on
 */
public record Host(int cores, long memoryBytes, List<Integer> cpus) {
    private static final long MIB = 1 << 20;

    // A JVM that runs tasks needs a base for Spark, and room to sort for each task.
    private static final long BASE_HEAP_BYTES = 512 * MIB;
    private static final long LEAST_HEAP_PER_CORE_BYTES = 256 * MIB;
    private static final long AMPLE_HEAP_PER_CORE_BYTES = 512 * MIB;

    public static Host current() throws IOException {
        return new Host(
                Runtime.getRuntime().availableProcessors(),
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize(),
                allowedCpus());
    }

    /** For each of the site's JVMs that run tasks. Together they get half the host, unless that is too little to work. */
    public long taskHeapBytes(LabPlan plan, SitePlan site) {
        if (site.heapBytes() > 0) {
            return site.heapBytes();
        }
        long machines =
                plan.sites().stream().mapToLong(each -> each.machines().size()).sum();
        long least = BASE_HEAP_BYTES + LEAST_HEAP_PER_CORE_BYTES * site.coresPerMachine();
        long ample = BASE_HEAP_BYTES + AMPLE_HEAP_PER_CORE_BYTES * site.coresPerMachine();
        return Math.max(least, Math.min(ample, memoryBytes / 2 / machines));
    }

    /** The site's own CPUs, when sites are pinned. */
    public List<Integer> cpusOf(LabPlan plan, SitePlan site) {
        int first = plan.sites().stream()
                .takeWhile(each -> !each.name().equals(site.name()))
                .mapToInt(SitePlan::cores)
                .sum();
        return cpus.subList(first, first + site.cores());
    }

    private static List<Integer> allowedCpus() throws IOException {
        String field = "Cpus_allowed_list:";
        String ranges = Files.readAllLines(Path.of("/proc/self/status")).stream()
                .filter(line -> line.startsWith(field))
                .findFirst()
                .orElseThrow()
                .substring(field.length());
        List<Integer> cpus = new ArrayList<>();
        for (String range : Splitter.on(',').trimResults().split(ranges)) {
            List<String> ends = Splitter.on('-').splitToList(range);
            IntStream.rangeClosed(Integer.parseInt(ends.get(0)), Integer.parseInt(ends.get(ends.size() - 1)))
                    .forEach(cpus::add);
        }
        return cpus;
    }
}
