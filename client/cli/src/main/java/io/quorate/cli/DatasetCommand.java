package io.quorate.cli;

import com.google.gson.JsonArray;
import com.google.gson.JsonObject;
import io.quorate.client.Client;
import io.quorate.client.Dataset;
import io.quorate.client.DeliveryClient;
import io.quorate.client.Holding;
import io.quorate.client.QuorateException;
import io.quorate.client.Untrusted;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.Priority;
import io.quorate.protocol.wire.ManifestFile;
import io.quorate.transport.Units;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "dataset",
        description = "Makes, lists, shows and removes datasets.",
        footer = {"%nExamples:", "  quorate dataset put night-0104 /data/banks", "  quorate dataset list"},
        subcommands = {
            DatasetCommand.Put.class,
            HashCommand.class,
            DatasetCommand.Adopt.class,
            DatasetCommand.Derive.class,
            DatasetCommand.FromJob.class,
            RefillCommand.class,
            DatasetCommand.ListAll.class,
            DatasetCommand.Show.class,
            DatasetCommand.ListFiles.class,
            DatasetCommand.Remove.class
        })
final class DatasetCommand {
    static Holding bindSealed(Main main, Priority priority, Function<DeliveryClient, Holding> binding) {
        try (DeliveryClient client = main.connectForDeliveries()) {
            client.hashAt(priority);
            return binding.apply(client);
        }
    }

    static void warnOfOthers(Terminal terminal, Holding holding) {
        holding.others().forEach((site, why) -> terminal.warn("site " + site + " is not among the holders: " + why));
    }

    static String describe(Holding holding) {
        return "dataset " + holding.dataset().name() + ": "
                + Units.count(holding.dataset().files(), "file") + ", "
                + Units.describeBytes(holding.dataset().totalBytes()) + ", held by "
                + String.join(", ", holding.holders());
    }

    /** What the commands that bind a dataset share. */
    abstract static class Bind extends Subcommand {
        @Parameters(index = "0", paramLabel = "NAME")
        String name;

        // One link carries 2 TB in a day. Sites that are dark end the wait within seconds, whatever this is.
        @Option(
                names = "--timeout",
                paramLabel = "TIME",
                converter = Converters.Time.class,
                description = "Default: 24h.")
        Duration timeout = Duration.ofDays(1);

        @Mixin
        PriorityOption priority;

        abstract Holding bind(Client client);

        Holding bindSealed(Function<DeliveryClient, Holding> binding) {
            return DatasetCommand.bindSealed(Main.of(command), priority.level, binding);
        }

        /** The job whose result the files are, if they are. */
        Optional<String> sourceJob() {
            return Optional.empty();
        }

        @Override
        int run(Client client, Terminal terminal) {
            client.hashAt(priority.level);
            Holding holding = bind(client);
            warnOfOthers(terminal, holding);
            JsonObject document = document(holding.dataset(), holding.holders());
            document.add("others", Json.of(holding.others()));
            sourceJob().map(id -> StandingReport.ask(client, id)).ifPresent(standing -> {
                document.add("job", standing.addTo(Json.object("id", standing.id())));
                standing.warnUnlessCurrent(terminal);
            });
            terminal.result(document, List.of(describe(holding)));
            return DONE;
        }
    }

    @Command(
            name = "put",
            description = "Uploads the files under DIR. Repeating it refills a site that lost them.",
            footer = {"%nExamples:", "  quorate dataset put night-0104 /data/banks"})
    static final class Put extends Bind {
        @Parameters(index = "1", paramLabel = "DIR")
        Path folder;

        @Override
        Holding bind(Client client) {
            return client.put(name, folder, timeout);
        }
    }

    @Command(
            name = "adopt",
            description = "Takes the sealed files of a night, or the files under PATH in each site's store.",
            footer = {
                "%nExamples:",
                "  quorate dataset adopt night-0104 --delivered 2027-01-04",
                "  quorate dataset adopt night-0104 delivered/2027-01-04 --expect banks.txt"
            })
    static final class Adopt extends Bind {
        @Parameters(
                index = "1",
                arity = "0..1",
                paramLabel = "PATH",
                description = "Relative to the top of each store.")
        String root;

        @Option(
                names = "--delivered",
                paramLabel = "NIGHT",
                description = "In place of PATH: what the banks have closed.")
        Optional<String> night = Optional.empty();

        @Option(
                names = "--without-bank",
                paramLabel = "CODE",
                description = "Goes on without this bank. May be repeated.")
        List<String> withoutBanks = new ArrayList<>();

        @Option(
                names = "--expect",
                paramLabel = "FILE",
                description =
                        "Binds nothing unless each path or glob in FILE, one a line, matches a file that is not empty,"
                                + " and each line of sha256sum's matches its file.")
        Optional<Path> expected = Optional.empty();

        @Option(
                names = "--with-temporary-files",
                description =
                        "Binds the folder though it has files such as a.csv.part, so that derive can leave them out.")
        boolean withTemporaryFiles;

        @Override
        Holding bind(Client client) {
            if (night.isPresent()
                    ? root != null || expected.isPresent() || withTemporaryFiles
                    : root == null || !withoutBanks.isEmpty()) {
                throw QuorateException.refused(
                        "give either PATH with its options, or --delivered NIGHT with any --without-bank");
            }
            if (night.isPresent()) {
                return bindSealed(nights -> nights.adopt(name, night.get(), withoutBanks, timeout));
            }
            Optional<List<String>> lines = expected.map(Adopt::readLines);
            if (withTemporaryFiles) {
                return client.adoptWithTemporaryFiles(name, root, lines, timeout);
            }
            return lines.isEmpty() ? client.adopt(name, root, timeout) : client.adopt(name, root, lines.get(), timeout);
        }

        static List<String> readLines(Path file) {
            try {
                return Files.readAllLines(file);
            } catch (IOException e) {
                throw QuorateException.refused("read " + file, e);
            }
        }
    }

    @Command(
            name = "derive",
            description = "Makes a dataset from another, with files added, replaced or left out. Only those are sent.",
            footer = {"%nExamples:", "  quorate dataset derive night-0104-c1 --from night-0104 --put corrections"})
    static final class Derive extends Bind {
        @Option(names = "--from", required = true, paramLabel = "BASE", description = "The dataset to start from.")
        String base;

        @Option(
                names = "--put",
                paramLabel = "DIR",
                description = "Adds the files under DIR, in place of those with the same paths.")
        Optional<Path> folder = Optional.empty();

        @Option(
                names = "--without",
                paramLabel = "FILE",
                description = "Leaves out this file of BASE. May be repeated.")
        List<String> without = new ArrayList<>();

        @Option(
                names = "--correction",
                paramLabel = "BANK/NAME",
                description = "For a sealed night: takes a file that was delivered with --correction. May be repeated.")
        List<String> corrections = new ArrayList<>();

        @Override
        Holding bind(Client client) {
            if (folder.isPresent() && !corrections.isEmpty()) {
                throw QuorateException.refused("a sealed night takes --correction, and any other dataset --put");
            }
            if (folder.isEmpty() && (!corrections.isEmpty() || (!without.isEmpty() && client.isSealedNight(base)))) {
                return bindSealed(nights -> nights.derive(name, base, corrections, without, timeout));
            }
            return client.derive(name, base, folder, without, timeout);
        }
    }

    @Command(
            name = "files",
            description = "Lists a dataset's files, with their sizes and digests, checked against its binding.",
            footer = {"%nExamples:", "  quorate dataset files night-0104 --json | jq -r '.files[].name'"})
    static final class ListFiles extends Subcommand {
        @Parameters(paramLabel = "NAME")
        String name;

        @Override
        int run(Client client, Terminal terminal) {
            Table table = new Table().row("NAME", "BYTES", "DIGEST");
            JsonArray documents = new JsonArray();
            for (ManifestFile file : client.listFiles(name)) {
                String digest = Digests.hex(file.getDigest());
                table.row(Untrusted.line(file.getPath()), file.getLengthBytes(), digest);
                documents.add(Json.object("name", file.getPath(), "bytes", file.getLengthBytes(), "digest", digest));
            }
            terminal.result(Json.object("name", name, "files", documents), table.lines());
            return DONE;
        }
    }

    @Command(
            name = "from-job",
            description = "Makes a committed job's output a dataset, for the next job to read.",
            footer = {"%nExamples:", "  quorate dataset from-job totals-0104 settle-0104"})
    static final class FromJob extends Bind {
        @Parameters(index = "1", paramLabel = "ID")
        String jobId;

        @Option(
                names = "--through",
                paramLabel = "DIR",
                description =
                        "Keeps the output here, as get does, so that a repeat need not download it again. Default: a temporary folder.")
        Optional<Path> folder = Optional.empty();

        @Override
        Holding bind(Client client) {
            return folder.map(kept -> client.datasetFromJob(name, jobId, kept, timeout))
                    .orElseGet(() -> client.datasetFromJob(name, jobId, timeout));
        }

        @Override
        Optional<String> sourceJob() {
            return Optional.of(jobId);
        }
    }

    @Command(
            name = "list",
            description = "Lists the datasets.",
            footer = {"%nExamples:", "  quorate dataset list"})
    static final class ListAll extends Subcommand {
        @Override
        int run(Client client, Terminal terminal) {
            Table table = new Table().row("NAME", "FILES", "SIZE");
            JsonArray documents = new JsonArray();
            for (Dataset dataset : client.datasets()) {
                table.row(dataset.name(), dataset.files(), Units.describeBytes(dataset.totalBytes()));
                documents.add(document(dataset));
            }
            terminal.result(Json.object("datasets", documents), table.lines());
            return DONE;
        }
    }

    @Command(
            name = "show",
            description = "Describes a dataset, and says which sites hold it now.",
            footer = {"%nExamples:", "  quorate dataset show night-0104 --json"})
    static final class Show extends Subcommand {
        @Parameters(paramLabel = "NAME")
        String name;

        @Override
        int run(Client client, Terminal terminal) {
            Dataset dataset = client.dataset(name);
            Holding holding = client.sites().holding(dataset);
            Table table = new Table()
                    .row("dataset", name)
                    .row("files", dataset.files())
                    .row("size", Units.describeBytes(dataset.totalBytes()) + " (" + dataset.totalBytes() + " bytes)")
                    .row("root", dataset.root())
                    .row("manifest", dataset.manifestDigest())
                    .row("held by", String.join(", ", holding.holders()));
            dataset.night().ifPresent(night -> table.row("sealed night", night));
            if (!dataset.withoutBanks().isEmpty()) {
                table.row("without banks", String.join(", ", dataset.withoutBanks()));
            }
            dataset.base().ifPresent(base -> table.row("derived from", base));
            dataset.fromJob().ifPresent(job -> table.row("from job", Untrusted.line(job)));
            holding.others().forEach((site, why) -> table.row("site " + site, why));
            JsonObject document = document(dataset, holding.holders());
            document.add("others", Json.of(holding.others()));
            terminal.result(document, table.lines());
            return DONE;
        }
    }

    @Command(
            name = "rm",
            description = "Removes a dataset. Its name stays taken; its files stay while a job needs them.",
            footer = {"%nExamples:", "  quorate dataset rm night-0104"})
    static final class Remove extends Subcommand {
        @Parameters(paramLabel = "NAME")
        String name;

        @Override
        int run(Client client, Terminal terminal) {
            client.remove(name);
            terminal.result(Json.object("name", name, "removed", true), List.of("dataset " + name + " is removed"));
            return DONE;
        }
    }

    private static JsonObject document(Dataset dataset, List<String> holders) {
        JsonObject document = document(dataset);
        document.add("holders", Json.of(holders));
        return document;
    }

    private static JsonObject document(Dataset dataset) {
        return Json.object(
                "name",
                dataset.name(),
                "files",
                dataset.files(),
                "bytes",
                dataset.totalBytes(),
                "root",
                dataset.root(),
                "base",
                dataset.base(),
                "fromJob",
                dataset.fromJob(),
                "night",
                dataset.night(),
                "withoutBanks",
                dataset.withoutBanks(),
                "manifestDigest",
                dataset.manifestDigest());
    }
}
