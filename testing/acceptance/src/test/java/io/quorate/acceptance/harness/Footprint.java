package io.quorate.acceptance.harness;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * What one JVM of a lab holds on to, after a full collection.
 *
 * @param classLoaders those of jobs
 */
public record Footprint(long heapBytes, long threads, long openFiles, long classLoaders) {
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
            return new Footprint(
                    number(histogram, "Total +\\d+ +(\\d+)"),
                    entries(proc.resolve("task")),
                    entries(proc.resolve("fd")),
                    number(histogram, ": +(\\d+) +\\d+ +\\S*JobClassLoader\\s"));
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

    private static long number(String histogram, String pattern) {
        Matcher found = Pattern.compile(pattern).matcher(histogram);
        return found.find() ? Long.parseLong(found.group(1)) : 0;
    }

    private static long entries(Path folder) throws IOException {
        try (Stream<Path> entries = Files.list(folder)) {
            return entries.count();
        }
    }
}
