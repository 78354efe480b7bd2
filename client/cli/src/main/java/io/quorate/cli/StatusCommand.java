package io.quorate.cli;

import com.google.gson.JsonObject;
import io.quorate.client.Client;
import io.quorate.client.JobStatus;
import io.quorate.client.QuorateException;
import io.quorate.protocol.model.Corrections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "status",
        description = "Says how far a job is. Exits 0 whenever it can report.",
        footer = {"%nExamples:", "  quorate status settle-0104", "  quorate status settle-0104 --json | jq .state"})
final class StatusCommand extends Subcommand {
    private static final Corrections.Standing UNKNOWN = new Corrections.Standing(List.of(), List.of(), List.of());

    @Parameters(paramLabel = "ID")
    String id;

    @Override
    int run(Client client, Terminal terminal) {
        CompletableFuture<Corrections.Standing> asked = CompletableFuture.supplyAsync(() -> client.standing(id));
        JobStatus status = client.status(id);
        Corrections.Standing standing = UNKNOWN;
        try {
            standing = asked.join();
        } catch (CompletionException failure) {
            if (!(failure.getCause() instanceof QuorateException noAnswer)) {
                throw failure;
            }
            status = status.withWarning("whether this result is current is unknown: " + noAnswer.getMessage());
        }
        Table table = StatusReport.table(status);
        if (!standing.supersedes().isEmpty()) {
            table.row("supersedes", String.join(", ", standing.supersedes()));
        }
        describe(id, standing).ifPresent(words -> table.row("standing", words));
        terminal.result(with(standing, StatusReport.document(status)), table.lines());
        return DONE;
    }

    /** Empty for a job that has nothing to do with a correction. */
    static Optional<String> describe(String id, Corrections.Standing standing) {
        List<String> current = standing.current();
        if (current.isEmpty()
                || (current.equals(List.of(id)) && standing.supersedes().isEmpty())) {
            return Optional.empty();
        }
        if (current.size() > 1) {
            return Optional.of("no single result is current: " + String.join(", ", current)
                    + " are rivals until one job supersedes them all");
        }
        return Optional.of(
                current.contains(id)
                        ? "current"
                        : standing.supersededBy().isEmpty()
                                ? "the current result is " + current.get(0)
                                : "superseded by " + current.get(0));
    }

    static JsonObject with(Corrections.Standing standing, JsonObject document) {
        document.add("supersedes", Json.of(standing.supersedes()));
        document.add("supersededBy", Json.of(standing.supersededBy()));
        document.add("current", Json.of(standing.current()));
        return document;
    }
}
