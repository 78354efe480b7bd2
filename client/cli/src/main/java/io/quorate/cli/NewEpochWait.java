package io.quorate.cli;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import java.time.Duration;
import java.util.Optional;
import picocli.CommandLine.ParseResult;

/** How long a command starts over while the sites catch up in a new epoch. All do so at once, and a long register takes its time. */
final class NewEpochWait {
    /** From the first failure. It is all that a site's lie can add to a command that fails anyway. */
    static final Duration LONGEST = Duration.ofMinutes(2);

    private final Optional<Duration> timeout;
    private final Stopwatch sinceStart;
    private final Stopwatch sinceFailure;

    NewEpochWait(ParseResult parsed, Ticker ticker) {
        ParseResult last = parsed;
        while (last.hasSubcommand()) {
            last = last.subcommand();
        }
        Object given = last.matchedOptionValue("--timeout", (Object) null);
        timeout = (given instanceof Optional<?> optional ? optional : Optional.ofNullable(given))
                .filter(Duration.class::isInstance)
                .map(Duration.class::cast);
        sinceStart = Stopwatch.createStarted(ticker);
        sinceFailure = Stopwatch.createUnstarted(ticker);
    }

    /** After each such failure. */
    boolean hasTimeLeft() {
        if (!sinceFailure.isRunning()) {
            sinceFailure.start();
        }
        return sinceFailure.elapsed().compareTo(LONGEST) < 0
                && timeout.filter(given -> sinceStart.elapsed().compareTo(given) >= 0)
                        .isEmpty();
    }
}
