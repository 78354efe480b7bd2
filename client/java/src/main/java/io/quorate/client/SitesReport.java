package io.quorate.client;

import io.quorate.protocol.model.Federation;
import io.quorate.protocol.wire.DatasetCustody;
import io.quorate.protocol.wire.SiteView;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * What each site says of itself and its peers. The views are unchecked: pass their texts through {@link Untrusted}.
 *
 * @param unreachable what is wrong with each site that has no view
 */
public record SitesReport(
        Federation federation, SortedMap<String, SiteView> views, SortedMap<String, String> unreachable) {

    static SitesReport of(Federation federation, Replies<SiteView> replies) {
        return new SitesReport(federation, replies.answers(), replies.missing());
    }

    /** The sites that have answered and caught up. */
    public List<String> ready() {
        return views.keySet().stream()
                .filter(site -> views.get(site).getCaughtUp())
                .toList();
    }

    /** Who holds the dataset now, by each site's word on itself. */
    public Holding holding(Dataset dataset) {
        List<String> holders = new ArrayList<>();
        SortedMap<String, String> others = new TreeMap<>(unreachable);
        views.forEach((site, view) -> {
            Optional<DatasetCustody> custody = view.getCustody().getDatasetsList().stream()
                    .filter(each -> each.getName().equals(dataset.name()))
                    .findFirst();
            if (custody.isPresent() && custody.get().getHoldersList().contains(site)) {
                holders.add(site);
            } else {
                others.put(
                        site,
                        custody.map(each -> each.getProblem().isEmpty()
                                        ? "has not looked at its copy yet"
                                        : Untrusted.line(each.getProblem()))
                                .orElse("does not know of it yet"));
            }
        });
        return new Holding(dataset, holders, others);
    }

    /** Present if sites run different major versions of Java, whose libraries may compute different bytes. */
    public Optional<String> javaWarning() {
        SortedMap<String, String> versions = new TreeMap<>();
        views.forEach((site, view) -> versions.put(
                site, "Java " + Untrusted.line(view.getJavaVersion()).replaceFirst("[.+-].*", "")));
        return Claims.group(versions).size() < 2
                ? Optional.empty()
                : Optional.of("the sites differ in their Java (" + Claims.attributed(versions)
                        + "), so a job that prints floating-point numbers, say, may be disputed");
    }
}
