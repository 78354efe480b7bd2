package io.quorate.client;

import io.quorate.protocol.wire.JobView;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Something that went wrong during a job, or was done about it, in the words of the sites that saw it.
 *
 * @param after the time since the first of those sites learned of the job
 */
public record Incident(Duration after, List<String> sites, String text) {
    /** Far more than a person reads, and a bound on what a liar can make us print. */
    private static final int MAX_PER_SITE = 1_000;

    /** Oldest first, with equal words merged. */
    static List<Incident> merge(SortedMap<String, JobView> views) {
        Map<String, SortedMap<String, Long>> timesByText = new LinkedHashMap<>();
        views.forEach((site, view) -> view.getIncidentsList().stream()
                .limit(MAX_PER_SITE)
                .forEach(incident -> timesByText
                        .computeIfAbsent(Untrusted.line(incident.getText()), unused -> new TreeMap<>())
                        .putIfAbsent(site, Math.max(0, incident.getAfterMillis()))));
        return timesByText.entrySet().stream()
                .map(each -> new Incident(
                        Duration.ofMillis(Collections.min(each.getValue().values())),
                        List.copyOf(each.getValue().keySet()),
                        each.getKey()))
                .sorted(Comparator.comparing(Incident::after))
                .toList();
    }
}
