package io.quorate.client;

import io.grpc.Deadline;
import io.quorate.protocol.evidence.RequestRules;
import io.quorate.protocol.model.Priority;
import io.quorate.protocol.wire.BindDataset;
import io.quorate.protocol.wire.Manifest;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;

/** Gives one site a bound dataset again, with no local copy: uploaded files come from the other sites. */
record Refill(Sites sites, BindDataset dataset, Manifest manifest) {
    Refilled at(String site, Deadline deadline) {
        AtomicBoolean wereFilesSent = new AtomicBoolean();
        try (QuorumCall<Optional<String>> quorumCall =
                sites.quorumCall(List.of(site), each -> lackIn(each, deliver(each, wereFilesSent)))) {
            Replies<Optional<String>> replies = quorumCall.await(Replies::allHeard, deadline);
            Optional<String> lack = replies.answers().containsKey(site)
                    ? replies.answers().get(site)
                    : Optional.of(replies.missing().get(site));
            String remedy = isDelivered()
                    ? "; deliver its files to " + dataset.getRoot() + " as they were, and repeat this"
                    : "";
            return new Refilled(wereFilesSent.get(), lack.map(words -> words + remedy));
        }
    }

    /** Files that reached the folder after the dataset was bound are no part of it, and take nothing from the copy. */
    private Optional<String> lackIn(SiteConnection site, DatasetWitnesses.Survey survey) {
        if (survey.manifestDigest().equals(dataset.getManifestDigest())) {
            return Optional.empty();
        }
        Optional<Differences> differences = ManifestAtSite.read(
                        site, survey.manifestDigest(), survey.reply().getFiles())
                .map(copy -> new Differences(manifest, copy));
        return differences.isEmpty()
                ? Optional.of("has other files")
                : differences.filter(found -> !found.positions().isEmpty()).map(Differences::describe);
    }

    private boolean isDelivered() {
        return !RequestRules.isUploadRoot(dataset.getRoot());
    }

    private DatasetWitnesses.Survey deliver(SiteConnection site, AtomicBoolean wereFilesSent) {
        DatasetWitnesses surveys = new DatasetWitnesses(
                sites,
                dataset.getRoot(),
                dataset.getBaseRootsList(),
                DatasetWitnesses.Reading.EVERY_FILE,
                Priority.NORMAL);
        if (isDelivered()) {
            return surveys.ask(site);
        }
        Map<String, Integer> positions = new HashMap<>();
        manifest.getFilesList().forEach(file -> positions.put(file.getPath(), positions.size()));
        Relay relay =
                new Relay(sites, site, dataset.getName(), manifest, SharedCopies.inTemporaryFolder(), bytes -> {});
        LocalDataset borrowed = new LocalDataset(
                Path.of(""),
                manifest,
                dataset.getManifestDigest(),
                (path, use) -> relay.lend(positions.get(path), use));
        Delivery delivery = new Delivery(borrowed, Optional.empty(), surveys, sites.threads());
        DatasetWitnesses.Survey survey = delivery.refill(sites, site, dataset.getName());
        wereFilesSent.set(delivery.hasSentFiles());
        return survey;
    }
}
