package io.quorate.cli;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import io.quorate.client.Client;
import io.quorate.client.Dataset;
import io.quorate.client.DeliveryClient;
import io.quorate.client.QuorateException;
import io.quorate.client.Refilled;
import io.quorate.client.SitesReport;
import io.quorate.protocol.wire.SiteView;
import io.quorate.transport.Units;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "refill",
        description =
                "Has a site read all its datasets and sealed files, gives it what is missing or damaged from the other sites, and names those that it still lacks.",
        footer = {"%nExamples:", "  quorate dataset refill north"})
final class RefillCommand extends Subcommand {
    /** After that, each dataset says what is wrong. A cold engine takes some ten seconds on an idle machine. */
    private static final Duration LONGEST_START = Duration.ofMinutes(2);

    @Parameters(paramLabel = "SITE")
    String site;

    @Option(
            names = "--timeout",
            paramLabel = "TIME",
            converter = Converters.Time.class,
            description = "For each dataset and night. Default: none.")
    Duration timeout = Client.FOREVER;

    @Mixin
    PriorityOption priority = new PriorityOption();

    @Override
    int run(Client client, Terminal terminal) {
        List<String> refilled = new ArrayList<>();
        SortedMap<String, String> lacking = new TreeMap<>();
        List<String> intact = new ArrayList<>();
        List<String> removed = new ArrayList<>();
        requireMember(client);
        client.hashAt(priority.level);
        List<Dataset> datasets = client.neededDatasets();
        SitesReport before = reportOnceStarted(client, terminal);
        SortedMap<String, Refilled> nights = refillNights(datasets, terminal);
        // A site learns of damage only when it reads its files, so its word spares no dataset the reading.
        for (Dataset dataset : datasets) {
            terminal.note("checking and refilling dataset " + dataset.name());
            Refilled result = attempt(() -> client.refill(dataset.name(), site, timeout));
            if (result.wasRemoved()) {
                removed.add(dataset.name());
                continue;
            }
            boolean wasWhole =
                    !result.wereFilesSent() && before.holding(dataset).holders().contains(site);
            result.lack()
                    .ifPresentOrElse(
                            why -> lacking.put(dataset.name(), why),
                            () -> (wasWhole ? intact : refilled).add(dataset.name()));
        }
        List<String> lines = new ArrayList<>();
        lines.add("site " + site + " was refilled with " + Units.count(refilled.size(), "dataset") + ", and had "
                + intact.size() + " intact");
        lacking.forEach((name, why) -> lines.add("it still lacks dataset " + name + ": " + why));
        List<String> refilledNights = List.copyOf(Maps.filterValues(
                        nights, night -> night.wereFilesSent() && night.lack().isEmpty())
                .keySet());
        SortedMap<String, String> lackingNights = new TreeMap<>();
        nights.forEach((night, result) -> result.lack().ifPresent(why -> lackingNights.put(night, why)));
        refilledNights.forEach(night -> lines.add("it was refilled with sealed files of night " + night));
        lackingNights.forEach((night, why) -> lines.add("it still lacks sealed files of night " + night + ": " + why));
        removed.forEach(name -> lines.add("dataset " + name + " was removed meanwhile"));
        terminal.result(
                Json.object(
                        "site",
                        site,
                        "refilled",
                        refilled,
                        "intact",
                        intact,
                        "lacking",
                        lacking,
                        "removed",
                        removed,
                        "refilledNights",
                        refilledNights,
                        "lackingNights",
                        lackingNights),
                lines);
        return lacking.isEmpty() && lackingNights.isEmpty() ? DONE : QuorateException.Kind.NO_ANSWER.exitCode();
    }

    /** They come first, since the datasets of sealed nights have no files of their own. */
    private SortedMap<String, Refilled> refillNights(List<Dataset> datasets, Terminal terminal) {
        SortedMap<String, Refilled> results = new TreeMap<>();
        if (!Client.readFederation(Main.of(command).home()).mayHaveBanks()) {
            return results;
        }
        try (DeliveryClient client = Main.of(command).connectForDeliveries()) {
            Set<String> nights = new TreeSet<>(nightsOf(client, terminal));
            datasets.forEach(dataset -> dataset.night().ifPresent(nights::add));
            for (String night : nights) {
                terminal.note("checking and refilling night " + night);
                results.put(night, attempt(() -> client.refill(night, site, timeout)));
            }
        }
        return results;
    }

    /** Sites of the release before level 10 of the wire refuse to list them. */
    private static List<String> nightsOf(DeliveryClient client, Terminal terminal) {
        try {
            return client.nights();
        } catch (QuorateException failure) {
            if (failure.kind() != QuorateException.Kind.REFUSED) {
                throw failure;
            }
            terminal.warn("only nights that have a dataset are refilled, since " + failure.getMessage());
            return List.of();
        }
    }

    private void requireMember(Client client) {
        List<String> known = client.verifier().federation().sites();
        if (!known.contains(site)) {
            throw QuorateException.refused("there is no site '" + site + "', only " + String.join(", ", known));
        }
    }

    /** A site is refilled right after its first start, or its start with a new disk. */
    private SitesReport reportOnceStarted(Client client, Terminal terminal) {
        Stopwatch waited = Stopwatch.createStarted();
        SitesReport report = reportOfSite(client);
        if (isStarting(report)) {
            terminal.note("waiting for site " + site + " to start");
        }
        while (isStarting(report) && waited.elapsed().compareTo(Comparators.min(timeout, LONGEST_START)) < 0) {
            Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1));
            report = reportOfSite(client);
        }
        return report;
    }

    private boolean isStarting(SitesReport report) {
        SiteView view = report.views().get(site);
        return !view.getCaughtUp() || view.getImpediment().endsWith("it is starting");
    }

    private SitesReport reportOfSite(Client client) {
        SitesReport report = client.site(site);
        if (report.unreachable().containsKey(site)) {
            throw QuorateException.noAnswer(
                    "site " + site + " " + report.unreachable().get(site) + "; start it, and repeat this");
        }
        return report;
    }

    /** One dataset or night that no site has must not stop the others. */
    private static Refilled attempt(Supplier<Refilled> refill) {
        try {
            return refill.get();
        } catch (QuorateException failure) {
            return new Refilled(false, Optional.of(failure.getMessage()));
        }
    }
}
