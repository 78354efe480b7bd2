package io.quorate.cli;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import io.quorate.client.SiteTimes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.SortedMap;

/** Where a job's time went, for people and for programs. */
final class TimesReport {
    private TimesReport() {}

    static JsonElement document(SortedMap<String, SiteTimes> sites) {
        return Json.of(Maps.transformValues(
                sites,
                site -> Json.object(
                        "bindingMillis", millis(site.binding()),
                        "stripes", Lists.transform(site.stripes(), TimesReport::stripeDocument),
                        "decidedMillis", millis(site.decided()),
                        "savedMillis", millis(site.saved()))));
    }

    private static JsonObject stripeDocument(SiteTimes.OfStripe stripe) {
        return Json.object(
                "takeoverMillis", millis(stripe.takeover()),
                "takeoverReason", stripe.takeoverReason(),
                "rounds", Lists.transform(stripe.rounds(), TimesReport::roundDocument),
                "signedMillis", millis(stripe.signed()),
                "certifiedMillis", millis(stripe.certified()));
    }

    private static JsonObject roundDocument(SiteTimes.OfRound round) {
        return Json.object(
                "firstTaskMillis", millis(round.firstTask()),
                "lastTaskMillis", millis(round.lastTask()),
                "agreedMillis", millis(round.agreed()));
    }

    /** A row for each site, and then one for each stripe that a site has worked on. */
    static List<String> lines(SortedMap<String, SiteTimes> sites) {
        Table ends = new Table().row("site", "binding took", "certified", "decided", "saved");
        Table runs = new Table()
                .row(
                        "site",
                        "stripe",
                        "taken over",
                        "signed",
                        "certified",
                        "first task..last task/agreed, of the maps and each round");
        sites.forEach((name, site) -> {
            ends.row(
                    name,
                    seconds(site.binding()),
                    seconds(allCertified(site)),
                    seconds(site.decided()),
                    seconds(site.saved()));
            for (int number = 0; number < site.stripes().size(); number++) {
                SiteTimes.OfStripe stripe = site.stripes().get(number);
                if (hasWorkedOn(stripe)) {
                    String takeover = seconds(stripe.takeover())
                            + stripe.takeoverReason().map(why -> " " + why).orElse("");
                    String rounds = String.join("  ", Lists.transform(stripe.rounds(), TimesReport::describe));
                    runs.row(name, number, takeover, seconds(stripe.signed()), seconds(stripe.certified()), rounds);
                }
            }
        });
        List<String> lines =
                new ArrayList<>(List.of("Where the time went, in seconds since each site saw the job bound:"));
        List.of(ends, runs).forEach(table -> table.lines().forEach(line -> lines.add("  " + line)));
        return lines;
    }

    private static boolean hasWorkedOn(SiteTimes.OfStripe stripe) {
        return stripe.takeover().isPresent()
                || stripe.rounds().stream().anyMatch(round -> round.firstTask().isPresent());
    }

    private static Optional<Duration> allCertified(SiteTimes site) {
        List<Duration> moments = site.stripes().stream()
                .flatMap(stripe -> stripe.certified().stream())
                .toList();
        return moments.stream()
                .max(Comparator.naturalOrder())
                .filter(any -> moments.size() == site.stripes().size());
    }

    private static String describe(SiteTimes.OfRound round) {
        return seconds(round.firstTask()) + ".." + seconds(round.lastTask()) + "/" + seconds(round.agreed());
    }

    private static Optional<Long> millis(Optional<Duration> time) {
        return time.map(Duration::toMillis);
    }

    private static String seconds(Optional<Duration> time) {
        return millis(time)
                .map(millis -> String.format(Locale.ROOT, "%.2f", millis / 1000.0))
                .orElse("-");
    }
}
