package io.quorate.cli;

import com.google.gson.JsonObject;
import io.quorate.client.Client;
import io.quorate.client.Outcome;
import io.quorate.client.QuorateException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "get",
        description = "Downloads a job's result, checking every byte: parts, _RECEIPT, then _SUCCESS.",
        footer = {
            "%nExamples:",
            "  quorate get settle-0104 result",
            "  quorate get statements-0104 mine --only bank=BK07DEFF"
        })
final class GetCommand extends Subcommand {
    @Parameters(index = "0", paramLabel = "ID")
    String id;

    @Parameters(index = "1", paramLabel = "DIR", description = "New, empty, or from an earlier get of this job.")
    Path folder;

    @Option(
            names = "--only",
            paramLabel = "FOLDER",
            description = "Just this folder of the result, with a receipt that shows nothing of what the others hold.")
    Optional<String> only = Optional.empty();

    @Option(
            names = "--allow-empty",
            description = "With --only: if the job wrote nothing there, get the receipt that proves it.")
    boolean mayBeEmpty;

    @Override
    int run(Client client, Terminal terminal) {
        if (only.isPresent()) {
            return getOnly(client, terminal, only.get());
        }
        if (mayBeEmpty) {
            throw QuorateException.refused("--allow-empty goes with --only FOLDER");
        }
        Outcome outcome = client.get(id, folder);
        // Asked last, since a correction can be committed during a long download.
        StandingReport standing = StandingReport.ask(client, id);
        standing.warnUnlessCurrent(terminal);
        terminal.result(standing.addTo(VerifyCommand.document(outcome)), List.of(VerifyCommand.line(folder, outcome)));
        return DONE;
    }

    private int getOnly(Client client, Terminal terminal, String name) {
        Outcome outcome = client.getOnly(id, name, mayBeEmpty, folder);
        JsonObject document = VerifyCommand.document(outcome);
        StandingReport report = StandingReport.ask(id, () -> client.standing(id, name));
        if (report.doubt().isEmpty()) {
            document.add("supersededBy", Json.of(report.standing().supersededBy()));
            document.add("current", Json.of(report.standing().current()));
        }
        report.warnUnlessCurrent(terminal);
        terminal.result(document, List.of(VerifyCommand.line(folder, outcome)));
        return DONE;
    }
}
