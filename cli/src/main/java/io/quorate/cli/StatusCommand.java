package io.quorate.cli;

import io.quorate.client.Client;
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
        StatusReport.print(terminal, client.status(id));
        return DONE;
    }
}
