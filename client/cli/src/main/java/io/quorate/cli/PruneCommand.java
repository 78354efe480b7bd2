package io.quorate.cli;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.quorate.client.Client;
import io.quorate.client.Expired;
import io.quorate.client.Pruning;
import io.quorate.client.QuorateException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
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
        Pruning pruning = client.olderThan(age);
        Instant cutoff = pruning.cutoff();
        Expired expired = pruning.expired();
        // Outputs first, since a lost part of one that is kept is computed again from its dataset.
        for (String id : expired.outputs()) {
            prune("the output of job " + id, () -> {
                client.removeOutput(id);
                return true;
            });
        }
        List<String> datasets = new ArrayList<>();
        List<String> kept = new ArrayList<>();
        for (String name : expired.datasets()) {
            boolean goes = prune("dataset " + name, () -> pruning.removeIfUnused(name));
            (goes ? datasets : kept).add(name);
        }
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
                        datasets,
                        "kept",
                        kept),
                lines);
        return DONE;
    }

    /** Returns false if the sites have kept it. */
    @CanIgnoreReturnValue
    private boolean prune(String what, BooleanSupplier removal) {
        try {
            if (remove && !removal.getAsBoolean()) {
                lines.add(what + " is kept, since the sites could not confirm that it is still unused");
                return false;
            }
        } catch (QuorateException failure) {
            throw lines.isEmpty()
                    ? failure
                    : QuorateException.noAnswer("all before " + what + " is pruned, but then " + failure.getMessage());
        }
        lines.add(what + (remove ? " is removed" : " would be removed"));
        return true;
    }
}
