package io.quorate.cli;

import io.quorate.client.Client;
import io.quorate.client.Expired;
import io.quorate.client.QuorateException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "prune",
        description =
                "Lists or removes old results, and datasets that no recent or open job has read. Their names stay taken.",
        footer = {"%nExamples:", "  quorate prune --older-than 90d", "  quorate prune --older-than 90d --remove"})
final class PruneCommand extends Subcommand {
    @Option(
            names = "--older-than",
            required = true,
            paramLabel = "TIME",
            converter = Converters.Time.class,
            description = "Such as 36h or 90d.")
    Duration age;

    @Option(names = "--remove", description = "Removes them at every site, for good. It takes the role operate.")
    boolean remove;

    private final List<String> lines = new ArrayList<>();

    @Override
    int run(Client client, Terminal terminal) {
        Instant cutoff = Instant.now().minus(age);
        Expired expired = client.expiredBefore(cutoff);
        // Outputs first, since a lost part of one that is kept is computed again from its dataset.
        expired.outputs().forEach(id -> prune("the output of job " + id, () -> client.removeOutput(id)));
        expired.datasets().forEach(name -> prune("dataset " + name, () -> client.remove(name)));
        if (lines.isEmpty()) {
            lines.add("nothing is older than " + cutoff);
        } else if (!remove) {
            terminal.note("these are older than " + cutoff + "; add --remove to remove them");
        }
        terminal.result(
                Json.object(
                        "before",
                        cutoff,
                        "removed",
                        remove,
                        "outputs",
                        expired.outputs(),
                        "datasets",
                        expired.datasets()),
                lines);
        return DONE;
    }

    private void prune(String what, Runnable removal) {
        try {
            if (remove) {
                removal.run();
            }
        } catch (QuorateException failure) {
            throw lines.isEmpty()
                    ? failure
                    : QuorateException.noAnswer("all before " + what + " is removed, but then " + failure.getMessage());
        }
        lines.add(what + (remove ? " is removed" : " would be removed"));
    }
}
