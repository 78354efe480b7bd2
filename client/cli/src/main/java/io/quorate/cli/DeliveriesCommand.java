package io.quorate.cli;

import com.google.common.collect.Iterables;
import com.google.gson.JsonObject;
import io.quorate.client.DeliveryClient;
import io.quorate.client.NightDeliveries;
import io.quorate.client.QuorateException;
import io.quorate.client.SealedFile;
import io.quorate.transport.Units;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ParentCommand;

@Command(
        name = "deliveries",
        description = "Shows what each bank has delivered for a night, and which site lacks which file."
                + " A bank sees only its own.",
        footer = {"%nExamples:", "  quorate deliveries 2027-01-05", "  quorate deliveries 2026-10-05 --remove"})
final class DeliveriesCommand implements Runnable {
    @ParentCommand
    Main main;

    @Parameters(arity = "0..1", paramLabel = "NIGHT", description = "Without it, the nights are listed.")
    Optional<String> named = Optional.empty();

    @Option(
            names = "--remove",
            description =
                    "Deletes the night's files for good, once its datasets are removed. That frees the banks' quotas.")
    boolean removes;

    @Override
    public void run() {
        if (removes && named.isEmpty()) {
            throw QuorateException.refused("name the night to remove");
        }
        Terminal terminal = main.terminal();
        try (DeliveryClient client = main.connectForDeliveries()) {
            if (named.isEmpty()) {
                List<String> nights = client.nights();
                terminal.result(Json.object("nights", nights), nights);
            } else if (removes) {
                client.removeNight(named.get());
                terminal.result(
                        Json.object("night", named.get(), "removed", true),
                        List.of("night " + named.get() + " is removed"));
            } else {
                show(named.get(), client.deliveries(named.get()), terminal);
            }
        }
    }

    private static void show(String night, NightDeliveries report, Terminal terminal) {
        Table table = new Table().row("BANK", "STATE", "FILES", "SIZE", "LINES", "REJECTED", "TOTALS");
        List<JsonObject> banks = new ArrayList<>();
        List<String> notes = new ArrayList<>();
        report.banks().forEach((bank, delivered) -> {
            List<SealedFile> files = delivered.files();
            String state = delivered.isClosed() ? "closed" : "open";
            delivered.corrections().forEach(file -> notes.add("correction " + SealReport.line(file)));
            if (delivered.lostFiles() > 0) {
                notes.add("no site holds " + Units.count(delivered.lostFiles(), "file") + " of the close of " + bank);
            }
            SortedMap<String, List<String>> lacking = new TreeMap<>();
            for (SealedFile file : Iterables.concat(files, delivered.corrections())) {
                report.sitesThatLack(file)
                        .forEach(site -> lacking.computeIfAbsent(site, first -> new ArrayList<>())
                                .add(file.path()));
            }
            lacking.forEach((site, paths) -> notes.add("site " + site + " lacks " + String.join(", ", paths)));
            long bytes = sum(files, SealedFile::bytes);
            long lines = sum(files, SealedFile::lines);
            long rejected = sum(files, SealedFile::rejectedLines);
            SortedMap<String, SealedFile.Total> totals = SealedFile.totalsOf(files);
            table.row(bank, state, files.size(), Units.describeBytes(bytes), lines, rejected, SealReport.line(totals));
            banks.add(Json.object(
                    "bank",
                    bank,
                    "state",
                    state,
                    "corrections",
                    delivered.corrections().stream().map(SealReport::document).toList(),
                    "lostFiles",
                    delivered.lostFiles(),
                    "files",
                    files.stream().map(SealReport::document).toList(),
                    "bytes",
                    bytes,
                    "lines",
                    lines,
                    "rejectedLines",
                    rejected,
                    "totals",
                    SealReport.document(totals),
                    "lacking",
                    lacking));
        });
        report.unreachable().forEach((site, why) -> terminal.warn("site " + site + ": " + why));
        boolean isUnused = report.banks().values().stream()
                .allMatch(bank -> !bank.isClosed() && bank.files().isEmpty());
        List<String> lines = new ArrayList<>(table.lines());
        if (isUnused) {
            String from = report.banks().size() == 1
                    ? " from " + Iterables.getOnlyElement(report.banks().keySet())
                    : "";
            lines = new ArrayList<>(List.of("nothing is known of night " + night + from));
            terminal.warn(
                    "no bank that you may see has delivered anything for night " + night + " yet; check its name");
        }
        lines.addAll(notes);
        terminal.result(Json.object("night", night, "banks", banks, "unreachable", report.unreachable()), lines);
    }

    private static long sum(List<SealedFile> files, ToLongFunction<SealedFile> figure) {
        return files.stream().mapToLong(figure).sum();
    }
}
