package io.quorate.cli;

import io.quorate.client.JobStatus;
import io.quorate.transport.Units;
import java.io.PrintStream;
import java.time.Duration;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;

/** A bar that redraws itself on a terminal. Elsewhere, a line now and then, so that a log stays short. */
final class ProgressDisplay implements AutoCloseable {
    private static final int BAR_CHARACTERS = 24;
    private static final Duration BETWEEN_PLAIN_LINES = Duration.ofSeconds(5);
    private static final String ERASE_LINE = "\r\033[K";

    private final PrintStream err;
    private final boolean redraws;
    private final long startNanos = System.nanoTime();
    private final Set<String> warned = new HashSet<>();
    private Duration nextPlainLine = Duration.ZERO;
    private String lastFigures = "";
    private Optional<String> lastReason = Optional.empty();

    ProgressDisplay(PrintStream err, boolean redraws) {
        this.err = err;
        this.redraws = redraws;
    }

    /** Java cannot ask this of stderr, so the launcher does. */
    static boolean isErrorATerminal() {
        return Boolean.getBoolean("quorate.terminal");
    }

    void show(JobStatus status) {
        Duration elapsed = Duration.ofNanos(System.nanoTime() - startNanos);
        if (!status.reason().equals(lastReason)) {
            announce(status.reason().map(reason -> "stalled: " + reason).orElse("running again"));
            lastReason = status.reason();
        }
        status.warnings().stream().filter(warned::add).forEach(warning -> announce("warning: " + warning));
        String figures = "maps " + StatusReport.fraction(status.maps()) + ", reduces "
                + StatusReport.fraction(status.reduces()) + stripes(status) + ", at "
                + String.join(",", status.activeSites())
                + (status.disputes() == 0 ? "" : ", " + Units.count(status.disputes(), "dispute"));
        if (redraws) {
            err.print(ERASE_LINE + bar(status) + " " + elapsed.toSeconds() + " s  " + figures);
            err.flush();
        } else if (!figures.equals(lastFigures) && elapsed.compareTo(nextPlainLine) >= 0) {
            err.println(Units.describeSeconds(elapsed) + ": " + figures);
            lastFigures = figures;
            nextPlainLine = elapsed.plus(BETWEEN_PLAIN_LINES);
        }
    }

    @Override
    public void close() {
        err.print(redraws ? ERASE_LINE : "");
        err.flush();
    }

    private void announce(String line) {
        err.println(redraws ? ERASE_LINE + line : line);
    }

    private static String stripes(JobStatus status) {
        long certified =
                status.stripes().stream().filter(JobStatus.Stripe::isCertified).count();
        return status.stripes().size() <= 1
                ? ""
                : ", stripes " + certified + "/" + status.stripes().size();
    }

    private static String bar(JobStatus status) {
        int done = BAR_CHARACTERS
                * (status.maps().agreed() + status.reduces().agreed())
                / (status.maps().total() + status.reduces().total());
        return "[" + "#".repeat(done) + "-".repeat(BAR_CHARACTERS - done) + "]";
    }
}
