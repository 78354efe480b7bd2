package io.quorate.cli;

import io.quorate.client.Client;
import io.quorate.client.QuorateException;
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
        footer = {"%nExamples:", "  quorate expect delivered/2027-01-05 banks.txt --due 2027-01-05T01:00"})
final class ExpectCommand extends Subcommand {
    @Parameters(
            index = "0",
            paramLabel = "PATH",
            description = "Relative to the top of each store. It need not exist yet.")
    String root;

    @Parameters(
            index = "1",
            paramLabel = "FILE",
            description = "A path or glob on each line, as for dataset adopt --expect.")
    Path expected;

    @Option(
            names = "--due",
            paramLabel = "WHEN",
            converter = Converters.Moment.class,
            description =
                    "From when a missing delivery is late. In this machine's zone, unless it ends in one. Default: now.")
    Optional<Instant> due = Optional.empty();

    @Override
    int run(Client client, Terminal terminal) {
        List<String> lines;
        try {
            lines = Files.readAllLines(expected);
        } catch (IOException e) {
            throw QuorateException.refused("read " + expected, e);
        }
        List<String> sites = client.expect(root, lines, due.orElseGet(Instant::now));
        terminal.result(
                Json.object("root", root, "sites", sites),
                List.of("the consoles of " + String.join(", ", sites) + " follow the deliveries under " + root));
        return DONE;
    }
}
