package io.quorate.cli;

import com.google.gson.JsonArray;
import io.quorate.client.Client;
import io.quorate.client.JobState;
import io.quorate.client.JobSummary;
import io.quorate.client.Untrusted;
import io.quorate.protocol.model.Corrections;
import io.quorate.protocol.model.JobInputs;
import io.quorate.protocol.wire.Specification;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;

@Command(
        name = "jobs",
        description = "Lists the jobs.",
        footer = {"%nExamples:", "  quorate jobs", "  quorate jobs --json | jq -r '.jobs[].id'"})
final class JobsCommand extends Subcommand {
    private static final int SHOWN_DIGEST_CHARACTERS = 16;

    @Override
    int run(Client client, Terminal terminal) {
        List<JobSummary> jobs = client.jobs();
        Corrections corrections = new Corrections();
        jobs.forEach(summary -> corrections.add(summary.job()));
        Set<String> committed = jobs.stream()
                .filter(summary -> summary.state() == JobState.COMMITTED)
                .map(summary -> summary.job().getId())
                .collect(Collectors.toSet());
        boolean anyLink = jobs.stream().anyMatch(summary -> summary.job().getSupersedesCount() > 0);
        Table table = new Table()
                .row("ID", "STATE", "INPUT", "CLASS", "RESULT", "SUBMITTED", "ENDED", anyLink ? "STANDING" : "");
        JsonArray documents = new JsonArray();
        for (JobSummary summary : jobs) {
            Corrections.Standing standing = corrections.standingOf(summary.job().getId(), committed::contains);
            Specification specification = summary.job().getSpecification();
            table.row(
                    summary.job().getId(),
                    summary.state(),
                    JobInputs.describe(specification),
                    Untrusted.line(specification.getClassName()),
                    summary.resultDigest()
                            .map(digest -> digest.substring(0, SHOWN_DIGEST_CHARACTERS))
                            .orElse(""),
                    shown(summary.submittedAt()),
                    shown(summary.endedAt()),
                    StandingReport.describe(summary.job().getId(), standing).orElse(""));
            documents.add(StandingReport.with(
                    standing,
                    Json.object(
                            "id",
                            summary.job().getId(),
                            "state",
                            summary.state(),
                            "input",
                            specification.getDataset(),
                            "inputs",
                            JobInputs.names(specification),
                            "class",
                            specification.getClassName(),
                            "resultDigest",
                            summary.resultDigest(),
                            "submittedAt",
                            summary.submittedAt(),
                            "endedAt",
                            summary.endedAt())));
        }
        terminal.result(Json.object("jobs", documents), table.lines());
        return DONE;
    }

    private static String shown(Optional<Instant> time) {
        return time.map(at -> at.truncatedTo(ChronoUnit.SECONDS).toString()).orElse("");
    }
}
