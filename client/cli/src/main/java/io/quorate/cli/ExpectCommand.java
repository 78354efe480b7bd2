package io.quorate.cli;

import io.quorate.client.Client;
import io.quorate.client.DeliveryClient;
import io.quorate.client.QuorateException;
import io.quorate.protocol.model.Nights;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "expect",
        description =
                "Has every site's console and metrics show which deliveries under PATH are in, late, refused, or came after the close. Safe to repeat.",
        footer = {
            "%nExamples:",
            "  quorate expect --delivered 2027-01-05 --due 2027-01-05T01:00",
            "  quorate expect delivered/2027-01-05 banks.txt --due 2027-01-05T01:00"
        })
final class ExpectCommand extends Subcommand {
    @Parameters(
            index = "0",
            arity = "0..1",
            paramLabel = "PATH",
            description = "Relative to the top of each store. It need not exist yet.")
    String path;

    @Parameters(
            index = "1",
            arity = "0..1",
            paramLabel = "FILE",
            description = "A path or glob on each line, as for dataset adopt --expect.")
    Path expected;

    @Option(
            names = "--delivered",
            paramLabel = "NIGHT",
            description = "In place of PATH and FILE: every bank must close that night.")
    Optional<String> night = Optional.empty();

    @Option(
            names = "--due",
            paramLabel = "WHEN",
            converter = Converters.Moment.class,
            description =
                    "From when a missing delivery is late. In this machine's zone, unless it ends in one. Default: now.")
    Optional<Instant> due = Optional.empty();

    @Override
    int run(Client client, Terminal terminal) {
        if (night.isPresent() ? path != null || !Nights.isValid(night.get()) : expected == null) {
            throw QuorateException.refused(
                    "give either PATH and FILE, or --delivered with a night's name of " + Nights.RULE);
        }
        night.ifPresent(name -> {
            try (DeliveryClient nights = Main.of(command).connectForDeliveries()) {
                nights.requireNotRemoved(name);
            }
        });
        String root = night.map(Nights::rootOf).orElse(path);
        // The sites know their banks.
        List<String> lines = night.isPresent() ? List.of("**") : readLines();
        List<String> sites = client.expect(root, lines, due.orElseGet(Instant::now));
        terminal.result(
                Json.object("root", root, "sites", sites),
                List.of("the consoles of " + String.join(", ", sites) + " follow the deliveries "
                        + night.map(name -> "of night " + name).orElse("under " + root)));
        return DONE;
    }

    private List<String> readLines() {
        try {
            return Files.readAllLines(expected);
        } catch (IOException e) {
            throw QuorateException.refused("read " + expected, e);
        }
    }
}
