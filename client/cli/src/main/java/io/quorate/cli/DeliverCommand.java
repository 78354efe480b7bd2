package io.quorate.cli;

import com.google.gson.JsonObject;
import io.quorate.client.Client;
import io.quorate.client.Delivered;
import io.quorate.client.DeliveryClient;
import io.quorate.client.DeliveryRequest;
import io.quorate.client.QuorateException;
import io.quorate.transport.Units;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ParentCommand;

@Command(
        name = "deliver",
        description = "As a bank: checks and seals files, sends them to all sites, and keeps their acknowledgements.",
        footer = {
            "%nExamples:",
            "  quorate deliver 2027-01-05 morning.csv afternoon.csv.gz",
            "  quorate deliver 2027-01-05 morning.csv --replace",
            "  quorate deliver 2027-01-05 evening.csv --close"
        })
final class DeliverCommand implements Runnable {
    @ParentCommand
    Main main;

    @Parameters(index = "0", paramLabel = "NIGHT")
    String night;

    @Parameters(
            index = "1..*",
            paramLabel = "FILE",
            description = "Plain, or compressed with gzip, bzip2, xz, zstd or LZ4.")
    List<Path> files = new ArrayList<>();

    @Option(names = "--close", description = "These were the bank's last files of the night.")
    boolean close;

    @Option(names = "--without", paramLabel = "NAME", description = "With --close: withdraws a file. May be repeated.")
    List<String> without = new ArrayList<>();

    @Option(names = "--correction", description = "For files that come after the close.")
    boolean correction;

    @Option(names = "--replace", description = "Each file takes the place of the night's former one of its name.")
    boolean replace;

    @Option(
            names = "--max-rejected",
            paramLabel = "N|P%",
            description = "The rejected lines that a file may have. Default: settlement's rule.")
    Optional<String> maxRejected = Optional.empty();

    @Option(
            names = "--acknowledgements",
            paramLabel = "DIR",
            description = "Where they are kept. Default: acknowledgements in the home.")
    Optional<Path> acknowledgements = Optional.empty();

    @Option(
            names = "--timeout",
            paramLabel = "TIME",
            converter = Converters.Time.class,
            description = "For the sending. Default: as long as it makes progress.")
    Duration timeout = Client.FOREVER;

    @Override
    public void run() {
        Terminal terminal = main.terminal();
        DeliveryRequest request = DeliveryRequest.of(
                        night, files, acknowledgements.orElse(main.home().resolve("acknowledgements")))
                .timeout(timeout)
                .onWarning(terminal::warn)
                .onProgress(terminal::note);
        maxRejected.ifPresent(request::maxRejected);
        if (replace) {
            request.replace();
        }
        if (correction) {
            request.correction();
        }
        if (close ? correction : !without.isEmpty()) {
            throw QuorateException.refused("--without needs --close, and --correction comes after it");
        }
        try (DeliveryClient client = main.connectForDeliveries()) {
            List<Delivered> delivered = close && files.isEmpty() ? List.of() : client.deliver(request);
            show(delivered, close ? Optional.of(close(client, delivered)) : Optional.empty(), terminal);
        }
    }

    private int close(DeliveryClient client, List<Delivered> delivered) {
        try {
            return client.closeNight(night, Set.copyOf(without), timeout);
        } catch (QuorateException failure) {
            // A refusal would say that nothing was changed.
            throw delivered.isEmpty() || failure.kind() != QuorateException.Kind.REFUSED
                    ? failure
                    : QuorateException.noAnswer("the files are acknowledged, but " + failure.getMessage());
        }
    }

    /** @param closedFiles how many the close lists */
    private void show(List<Delivered> delivered, Optional<Integer> closedFiles, Terminal terminal) {
        SortedMap<String, List<String>> missed = new TreeMap<>();
        List<JsonObject> documents = new ArrayList<>();
        List<String> lines = new ArrayList<>();
        for (Delivered each : delivered) {
            each.missed()
                    .forEach((site, why) -> missed.computeIfAbsent(site, first -> new ArrayList<>())
                            .add(why));
            JsonObject document = SealReport.document(each.file());
            document.add("missed", Json.of(each.missed()));
            document.add("acknowledgement", Json.of(each.acknowledgement()));
            documents.add(document);
            lines.add(SealReport.line(each.file()));
        }
        missed.forEach((site, reasons) -> terminal.warn("site " + site + " has missed "
                + Units.count(reasons.size(), "file") + " (" + reasons.get(0)
                + "). The other sites suffice, and a repeat of this command tries it again"));
        delivered.stream()
                .limit(1)
                .forEach(any -> lines.add(
                        "acknowledgements are in " + any.acknowledgement().getParent()));
        closedFiles.ifPresent(count -> lines.add("night " + night + " is closed, with " + Units.count(count, "file")));
        terminal.result(Json.object("night", night, "files", documents, "closed", closedFiles.isPresent()), lines);
    }
}
