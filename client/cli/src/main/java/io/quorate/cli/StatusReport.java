package io.quorate.cli;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import io.quorate.client.Failure;
import io.quorate.client.JobStatus;
import io.quorate.client.Outcome;
import io.quorate.client.Untrusted;
import io.quorate.transport.Units;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** A job's status, as submit, wait and status print it. */
final class StatusReport {
    private StatusReport() {}

    static JsonObject document(JobStatus status) {
        return Json.object(
                "id", status.id(),
                "state", status.state(),
                "reason", status.reason(),
                "resultDigest", status.resultDigest(),
                "activeSites", status.activeSites(),
                "maps", document(status.maps()),
                "reduces", document(status.reduces()),
                "stripes", status.stripes().stream().map(StatusReport::document).toList(),
                "attempts", status.attempts(),
                "reusedMaps", status.reusedMaps(),
                "disputes", status.disputes(),
                "intermediateBytes", status.intermediateBytes(),
                "crossSiteBytes", status.crossSiteBytes(),
                "counters", status.counters(),
                "warnings", status.warnings(),
                "failure", failureOf(status).map(StatusReport::document));
    }

    static List<String> lines(JobStatus status) {
        return table(status).lines();
    }

    static Table table(JobStatus status) {
        Table table = new Table().row("job", status.id()).row("state", status.state());
        status.reason().ifPresent(reason -> table.row("reason", reason));
        status.resultDigest().ifPresent(digest -> table.row("result", digest));
        table.row("agreed", fraction(status.maps()) + " maps, " + fraction(status.reduces()) + " reduces")
                .row("active", String.join(", ", status.activeSites()))
                .row("attempts", pairs(status.attempts()));
        if (status.reusedMaps().values().stream().anyMatch(maps -> maps > 0)) {
            table.row("reused maps", pairs(status.reusedMaps()));
        }
        table.row("disputes", status.disputes())
                .row(
                        "traffic",
                        Units.describeBytes(status.crossSiteBytes()) + " between sites, for "
                                + Units.describeBytes(status.intermediateBytes()) + " of intermediate data");
        stripeLines(status).forEach(line -> table.row("stripe", line));
        status.counters().forEach((name, value) -> table.row("counter", Untrusted.escaped(name) + " = " + value));
        status.warnings().forEach(warning -> table.row("warning", warning));
        return table;
    }

    /** Who runs each stripe and how far it is. A job with one stripe has nothing to add to its own figures. */
    static List<String> stripeLines(JobStatus status) {
        Table table = new Table();
        for (int index = 0; index < status.stripes().size() && status.stripes().size() > 1; index++) {
            JobStatus.Stripe stripe = status.stripes().get(index);
            table.row(
                    index,
                    "at " + String.join(", ", stripe.owners())
                            + (stripe.takenOverBy().isEmpty()
                                    ? ""
                                    : "; taken over by " + String.join(", ", stripe.takenOverBy())),
                    stripe.state()
                            + (stripe.isCertified()
                                    ? ""
                                    : ": " + fraction(stripe.maps()) + " maps, " + fraction(stripe.reduces())
                                            + " reduces"));
        }
        return table.lines();
    }

    /** The failing task's input and stack trace. Indented, so that a site's words cannot pass for ours. */
    static List<String> failureLines(JobStatus status) {
        List<String> lines = new ArrayList<>();
        for (Failure.Account account : failureOf(status).map(Failure::accounts).orElse(List.of())) {
            lines.add("as seen at " + String.join(", ", account.sites()) + ":");
            if (!account.input().isEmpty()) {
                lines.add("  input: " + account.input());
            }
            account.detail().lines().forEach(line -> lines.add("  " + line));
        }
        return lines;
    }

    static String fraction(JobStatus.Progress progress) {
        return progress.agreed() + "/" + progress.total();
    }

    static String pairs(Map<String, Long> figures) {
        return figures.entrySet().stream()
                .map(each -> each.getKey() + " " + each.getValue())
                .collect(Collectors.joining(", "));
    }

    private static Optional<Failure> failureOf(JobStatus status) {
        return status.outcome().flatMap(Outcome::failure);
    }

    private static JsonObject document(JobStatus.Progress progress) {
        return Json.object("total", progress.total(), "agreed", progress.agreed());
    }

    private static JsonObject document(JobStatus.Stripe stripe) {
        return Json.object(
                "order", stripe.order(),
                "owners", stripe.owners(),
                "activeSites", stripe.activeSites(),
                "state", stripe.state(),
                "maps", document(stripe.maps()),
                "reduces", document(stripe.reduces()));
    }

    private static JsonElement document(Failure failure) {
        return Json.of(failure.accounts().stream()
                .map(each -> Json.object("sites", each.sites(), "input", each.input(), "detail", each.detail()))
                .toList());
    }
}
