package io.quorate.cli;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.quorate.client.Client;
import io.quorate.client.JobState;
import io.quorate.client.JobStatus;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "status",
        description = "Says how far a job is. Exits 0 whenever it can report.",
        footer = {"%nExamples:", "  quorate status settle-0104", "  quorate status settle-0104 --json | jq .state"})
final class StatusCommand extends Subcommand {
    @Parameters(paramLabel = "ID")
    String id;

    @Override
    int run(Client client, Terminal terminal) {
        report(client, terminal, id);
        return DONE;
    }

    /** Prints the job's status and standing. */
    @CanIgnoreReturnValue
    static JobStatus report(Client client, Terminal terminal, String id) {
        return report(client, terminal, id, () -> {});
    }

    /** @param beforeOutcome runs if the job has ended, and may fail before anything is printed */
    static JobStatus report(Client client, Terminal terminal, String id, Runnable beforeOutcome) {
        CompletableFuture<StandingReport> asked = CompletableFuture.supplyAsync(() -> StandingReport.ask(client, id));
        JobStatus status = client.status(id);
        if (status.state().hasEnded()) {
            beforeOutcome.run();
        }
        StandingReport report = asked.join();
        JobStatus shown = report.doubt().map(status::withWarning).orElse(status);
        Table table = StatusReport.table(shown);
        if (!report.standing().supersedes().isEmpty()) {
            table.row("supersedes", String.join(", ", report.standing().supersedes()));
        }
        StandingReport.describe(id, report.standing()).ifPresent(words -> table.row("standing", words));
        if (status.state() == JobState.COMMITTED) {
            report.warnUnlessCurrent(terminal);
        }
        terminal.result(report.addTo(StatusReport.document(shown)), table.lines());
        return status;
    }
}
