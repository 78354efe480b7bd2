package io.quorate.cli;

import com.google.common.collect.Maps;
import com.google.gson.JsonObject;
import io.quorate.client.Client;
import io.quorate.client.Hashing;
import io.quorate.client.PhaseTimes;
import io.quorate.transport.Units;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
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
        report(terminal, root, client.hash(root, timeout), new JsonObject(), false);
        return DONE;
    }

    /** Prints what each site has done, and adds it to the document. */
    static void report(Terminal terminal, String root, Hashing hashing, JsonObject result, boolean withMaps) {
        hashing.others().forEach((site, why) -> terminal.warn("site " + site + " has not hashed " + root + ": " + why));
        Table table = new Table().row("SITE", "FILES", "SIZE", "NEW", withMaps ? "MAPS" : "", "UNLIKE THE OTHERS");
        JsonObject sites = new JsonObject();
        hashing.copies().forEach((site, copy) -> {
            table.row(
                    site,
                    copy.files(),
                    Units.describeBytes(copy.totalBytes()),
                    Units.describeBytes(copy.readBytes()),
                    withMaps ? describe(copy.maps()) : "",
                    copy.difference().orElse(""));
            JsonObject document =
                    Json.object("files", copy.files(), "bytes", copy.totalBytes(), "readBytes", copy.readBytes());
            document.addProperty("difference", copy.difference().orElse(null));
            if (withMaps) {
                Hashing.Maps maps = copy.maps();
                maps.whyMissing().ifPresent(why -> terminal.warn("site " + site + " has not mapped all files: " + why));
                document.add(
                        "maps",
                        Json.object(
                                "new",
                                maps.added(),
                                "earlier",
                                maps.earlier(),
                                "missing",
                                maps.missing(),
                                "whyMissing",
                                maps.whyMissing()));
            }
            sites.add(site, document);
        });
        Json.object("root", root, "sites", sites, "others", hashing.others())
                .asMap()
                .forEach(result::add);
        List<String> lines = new ArrayList<>(table.lines());
        if (withMaps) {
            SortedMap<String, List<PhaseTimes>> phases = Maps.transformValues(hashing.copies(), Hashing.Copy::phases);
            result.add("time", PhasesReport.document(phases));
            lines.addAll(PhasesReport.lines(phases, "got the call"));
        }
        terminal.result(result, lines);
    }

    private static String describe(Hashing.Maps maps) {
        return maps.added() + " new, " + maps.earlier() + " earlier"
                + (maps.missing() == 0 ? "" : ", " + maps.missing() + " missing");
    }
}
