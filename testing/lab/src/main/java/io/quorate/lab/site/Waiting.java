package io.quorate.lab.site;

import io.quorate.lab.LabException;
import io.quorate.lab.process.LabProcess;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;

/** Waits for processes to come up, and gives up as soon as one of them dies. Thread-safe. */
public final class Waiting {
    // Seven Spark clusters on two cores take some minutes.
    private static final Duration LIMIT = Duration.ofMinutes(10);
    private static final Duration BETWEEN_REPORTS = Duration.ofSeconds(30);
    private static final long POLL_MILLIS = 100;
    private static final int LOG_LINES_SHOWN = 6;

    private final Map<LabProcess, Path> logs = new ConcurrentHashMap<>();

    public interface Obstacle {
        /** What is still being waited for. */
        Optional<String> find() throws IOException;
    }

    public void watch(LabProcess process, Path log) {
        logs.put(process, log);
    }

    public void until(String what, BooleanSupplier condition) throws IOException, InterruptedException {
        whileThereIs(() -> condition.getAsBoolean() ? Optional.empty() : Optional.of(what));
    }

    public void whileThereIs(Obstacle obstacle) throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + LIMIT.toNanos();
        long reportNanos = System.nanoTime() + BETWEEN_REPORTS.toNanos();
        for (Optional<String> what = obstacle.find(); what.isPresent(); what = obstacle.find()) {
            if (System.nanoTime() - reportNanos > 0) {
                reportNanos = System.nanoTime() + BETWEEN_REPORTS.toNanos();
                System.err.println("still waiting for " + what.get());
            }
            for (Map.Entry<LabProcess, Path> entry : logs.entrySet()) {
                LabProcess process = entry.getKey();
                if (!process.isAlive()) {
                    throw LabException.failed(
                            "the %s of %s ended while it was starting. The end of %s:%n%s",
                            process.role(), process.name(), entry.getValue(), tail(entry.getValue()));
                }
            }
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new LabException(
                        LabException.TIMED_OUT,
                        "waited " + LIMIT.toMinutes() + " minutes for " + what.get() + "; see the site's logs");
            }
            Thread.sleep(POLL_MILLIS);
        }
    }

    public static String tail(Path log) throws IOException {
        List<String> lines = Files.readAllLines(log, StandardCharsets.ISO_8859_1).stream()
                .filter(line -> !line.startsWith("\t"))
                .toList();
        return String.join("\n", lines.subList(Math.max(0, lines.size() - LOG_LINES_SHOWN), lines.size()));
    }
}
