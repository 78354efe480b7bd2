package io.quorate.cli;

import io.quorate.client.Client;
import io.quorate.client.Outcome;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "get",
        description = "Downloads a job's result, checking every byte: parts, _RECEIPT, then _SUCCESS.",
        footer = {"%nExamples:", "  quorate get settle-0104 result"})
final class GetCommand extends Subcommand {
    @Parameters(index = "0", paramLabel = "ID")
    String id;

    @Parameters(index = "1", paramLabel = "DIR", description = "New, empty, or from an earlier get of this job.")
    Path folder;

    @Override
    int run(Client client, Terminal terminal) {
        Outcome outcome = client.get(id, folder);
        // Asked last, since a correction can be committed during a long download.
        StandingReport standing = StandingReport.ask(client, id);
        terminal.result(standing.addTo(VerifyCommand.document(outcome)), List.of(VerifyCommand.line(folder, outcome)));
        standing.warnUnlessCurrent(terminal);
        return DONE;
    }
}
