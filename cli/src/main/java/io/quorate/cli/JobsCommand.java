package io.quorate.cli;

import com.google.gson.JsonArray;
import io.quorate.client.Client;
import io.quorate.client.JobSummary;
import io.quorate.client.Untrusted;
import io.quorate.protocol.wire.Specification;
import picocli.CommandLine.Command;

@Command(
        name = "jobs",
        description = "Lists the jobs.",
        footer = {"%nExamples:", "  quorate jobs", "  quorate jobs --json | jq -r '.jobs[].id'"})
final class JobsCommand extends Subcommand {
    private static final int SHOWN_DIGEST_CHARACTERS = 16;

    @Override
    int run(Client client, Terminal terminal) {
        Table table = new Table().row("ID", "STATE", "INPUT", "CLASS", "RESULT");
        JsonArray documents = new JsonArray();
        for (JobSummary summary : client.jobs()) {
            Specification specification = summary.job().getSpecification();
            table.row(
                    summary.job().getId(),
                    summary.state(),
                    specification.getDataset(),
                    Untrusted.line(specification.getClassName()),
                    summary.resultDigest()
                            .map(digest -> digest.substring(0, SHOWN_DIGEST_CHARACTERS))
                            .orElse(""));
            documents.add(Json.object(
                    "id", summary.job().getId(),
                    "state", summary.state(),
                    "input", specification.getDataset(),
                    "class", specification.getClassName(),
                    "resultDigest", summary.resultDigest()));
        }
        terminal.result(Json.object("jobs", documents), table.lines());
        return DONE;
    }
}
