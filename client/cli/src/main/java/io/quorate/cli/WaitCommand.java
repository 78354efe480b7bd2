package io.quorate.cli;

import io.quorate.client.Client;
import io.quorate.client.JobState;
import io.quorate.client.JobStatus;
import io.quorate.client.QuorateException;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "wait",
        description = "Waits for a job's outcome, and verifies its receipt.",
        footer = {"%nExamples:", "  quorate wait settle-0104 --timeout 30m"})
final class WaitCommand extends Subcommand {
    @Parameters(paramLabel = "ID")
    String id;

    @Option(
            names = "--timeout",
            paramLabel = "TIME",
            converter = Converters.Time.class,
            description = "Stops waiting, not the job. Default: never.")
    Duration timeout = Client.FOREVER;

    @Override
    int run(Client client, Terminal terminal) {
        return await(client, terminal, id, timeout);
    }

    static int await(Client client, Terminal terminal, String id, Duration timeout) {
        if (terminal.json()) {
            client.await(id, timeout);
        } else {
            try (ProgressDisplay display = new ProgressDisplay(terminal.err(), ProgressDisplay.isErrorATerminal())) {
                client.await(id, timeout, display::show);
            }
        }
        // The wait may have run out while the outcome was decided, but in too few stores.
        JobStatus status = StatusCommand.report(client, terminal, id, () -> client.requireSavedOutcome(id));
        if (status.state().hasEnded()) {
            return explainEnd(terminal, status);
        }
        terminal.complain("job " + id + " is still " + status.state()
                + status.reason().map(reason -> ": " + reason).orElse("") + ". `quorate wait " + id + "` waits on");
        return QuorateException.Kind.NO_ANSWER.exitCode();
    }

    /** Says why a job that has ended has no result, if so, and returns the exit code. */
    static int explainEnd(Terminal terminal, JobStatus status) {
        if (status.state() == JobState.COMMITTED) {
            return DONE;
        }
        terminal.complain(
                "job " + status.id() + " has no result: " + status.reason().orElseThrow());
        StatusReport.failureLines(status).forEach(terminal.err()::println);
        return QuorateException.Kind.NO_RESULT.exitCode();
    }
}
