package io.quorate.cli;

import com.google.gson.JsonObject;
import io.quorate.client.Client;
import io.quorate.client.Hashing;
import io.quorate.transport.Units;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "hash",
        description =
                "Has each site hash what has arrived under PATH, and binds nothing. Run it through the day, and adopt reads only the last files.",
        footer = {"%nExamples:", "  quorate dataset hash inbox/night-0104"})
final class HashCommand extends Subcommand {
    @Parameters(paramLabel = "PATH", description = "Relative to the top of each store.")
    String root;

    @Option(names = "--timeout", paramLabel = "TIME", converter = Converters.Time.class, description = "Default: 24h.")
    Duration timeout = Duration.ofDays(1);

    @Override
    int run(Client client, Terminal terminal) {
        Hashing hashing = client.hash(root, timeout);
        hashing.others().forEach((site, why) -> terminal.warn("site " + site + " has not hashed " + root + ": " + why));
        Table table = new Table().row("SITE", "FILES", "SIZE", "NEW", "UNLIKE THE OTHERS");
        JsonObject sites = new JsonObject();
        hashing.copies().forEach((site, copy) -> {
            table.row(
                    site,
                    copy.files(),
                    Units.describeBytes(copy.totalBytes()),
                    Units.describeBytes(copy.readBytes()),
                    copy.difference().orElse(""));
            JsonObject document =
                    Json.object("files", copy.files(), "bytes", copy.totalBytes(), "readBytes", copy.readBytes());
            document.addProperty("difference", copy.difference().orElse(null));
            sites.add(site, document);
        });
        terminal.result(Json.object("root", root, "sites", sites, "others", Json.of(hashing.others())), table.lines());
        return DONE;
    }
}
