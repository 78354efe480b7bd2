package io.quorate.acceptance.harness;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * What one JVM of a lab holds on to, after a full collection.
 *
 * @param threads all but the pooled ones
 * @param classLoaders those of jobs
 * @param pooledThreads those of Spark's two pools that remove broadcasts. Each starts a thread for every call until it has
 *     100, and ends one that idles for a minute, so their number follows the pace of the jobs
 */
public record Footprint(long heapBytes, long threads, long openFiles, long classLoaders, long pooledThreads) {
    /** Linux keeps 15 characters of a thread's name. */
    private static final Set<String> POOLS = Set.of("block-manager-a", "block-manager-s");

    /** Needs Linux, and a JDK's jcmd. */
    public static Footprint of(ProcessHandle process) {
        try {
            Path proc = Path.of("/proc", Long.toString(process.pid()));
            Process jcmd = new ProcessBuilder(
                            Path.of(System.getProperty("java.home"), "bin", "jcmd")
                                    .toString(),
                            Long.toString(process.pid()),
                            "GC.class_histogram")
                    .redirectErrorStream(true)
                    .start();
            String histogram = new String(jcmd.getInputStream().readAllBytes(), UTF_8);
            assertThat(histogram).contains("Total");
            List<String> names = threadNames(proc);
            long pooled = pooledAmong(names);
            return new Footprint(
                    number(histogram, "Total +\\d+ +(\\d+)"),
                    names.size() - pooled,
                    entries(proc.resolve("fd")),
                    number(histogram, ": +(\\d+) +\\d+ +\\S*JobClassLoader\\s"),
                    pooled);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A JVM compacts its whole heap only at every fourth full collection, and until then counts the gaps as live. */
    public static Footprint compacted(ProcessHandle process) {
        return Stream.generate(() -> of(process))
                .limit(4)
                .min(Comparator.comparingLong(Footprint::heapBytes))
                .orElseThrow();
    }

    public long allThreads() {
        return threads + pooledThreads;
    }

    private static long number(String histogram, String pattern) {
        Matcher found = Pattern.compile(pattern).matcher(histogram);
        return found.find() ? Long.parseLong(found.group(1)) : 0;
    }

    /** It starts no collection, which would give the pools work. */
    public static long pooledThreadsOf(ProcessHandle process) {
        try {
            return pooledAmong(threadNames(Path.of("/proc", Long.toString(process.pid()))));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static long pooledAmong(List<String> names) {
        return names.stream().filter(POOLS::contains).count();
    }

    private static List<String> threadNames(Path proc) throws IOException {
        List<String> names = new ArrayList<>();
        for (Path thread : MoreFiles.listFiles(proc.resolve("task"))) {
            try {
                names.add(new String(Files.readAllBytes(thread.resolve("comm")), UTF_8).strip());
            } catch (IOException ended) {
                names.add("");
            }
        }
        return names;
    }

    private static long entries(Path folder) throws IOException {
        try (Stream<Path> entries = Files.list(folder)) {
            return entries.count();
        }
    }
}
