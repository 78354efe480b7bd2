package io.quorate.client;

import io.grpc.Deadline;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.quorate.protocol.evidence.RequestRules;
import io.quorate.protocol.model.Priority;
import io.quorate.protocol.wire.BindDataset;
import io.quorate.protocol.wire.Manifest;
import io.quorate.protocol.wire.ManifestFile;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** Gives one site a bound dataset again, with no local copy: files come from the other sites. */
record Refill(Sites sites, BindDataset dataset, Manifest manifest, Priority priority) {
    Refilled at(String site, Deadline deadline) {
        AtomicBoolean wereFilesSent = new AtomicBoolean();
        AdoptedFiles adopted = new AdoptedFiles(sites, dataset, manifest);
        AtomicReference<Optional<String>> uncarried = new AtomicReference<>(Optional.empty());
        LastingTrouble trouble = new LastingTrouble(sites.patience().report());
        try (QuorumCall<Optional<String>> quorumCall = sites.quorumCall(
                List.of(site),
                each -> trouble.watch(() -> {
                    uncarried.set(adopted.carryTo(each, () -> wereFilesSent.set(true)));
                    return isDelivered()
                            ? lackInDelivered(each, deadline)
                            : lackIn(each, deliver(each, wereFilesSent), copy -> manifest);
                }))) {
            Replies<Optional<String>> replies = quorumCall.await(so -> so.allHeard() && trouble.isShown(), deadline);
            Optional<String> lack = replies.answers().containsKey(site)
                    ? replies.answers().get(site)
                    : Optional.of(replies.missing().get(site));
            String remedy = isDelivered()
                    ? "; deliver its files to " + dataset.getRoot() + " as they were, and repeat this"
                    : "";
            return new Refilled(
                    wereFilesSent.get(),
                    lack.map(words ->
                            words + uncarried.get().map(why -> " (" + why + ")").orElse("") + remedy));
        }
    }

    /**
     * Only the bound bytes of the files that jobs read count. A survey cannot judge a file that has grown, nor a folder with
     * something in it that could not be adopted, such as a broken link. The site then reads the bound bytes by name,
     * and refuses if a power cut could take them.
     */
    private Optional<String> lackInDelivered(SiteConnection site, Deadline deadline) {
        SiteChecksums checksums = new SiteChecksums(sites, dataset.getRoot(), priority, deadline);
        List<ManifestFile> needed = Datasets.visibleIn(manifest);
        DatasetWitnesses.Survey survey;
        try {
            survey = surveys().look(site);
        } catch (StatusRuntimeException e) {
            if (e.getStatus().getCode() != Status.Code.INVALID_ARGUMENT) {
                throw e;
            }
            checksums.verifyAt(site, needed);
            return Optional.empty();
        }
        if (survey.reply().getOpenPathsCount() > 0) {
            // The site names only some of those that are open.
            checksums.verifyAt(site, needed);
            return Optional.empty();
        }
        return lackIn(site, survey, copy -> {
            Map<String, Long> lengths = Datasets.lengthsIn(copy);
            Map<Boolean, List<ManifestFile>> byGrowth = needed.stream()
                    .collect(Collectors.partitioningBy(
                            file -> lengths.getOrDefault(file.getPath(), 0L) > file.getLengthBytes()));
            checksums.verifyAt(site, byGrowth.get(true));
            return Manifest.newBuilder().addAllFiles(byGrowth.get(false)).build();
        });
    }

    /** @param required given the site's copy, the files that it must have exactly. Any others take nothing from it */
    private Optional<String> lackIn(
            SiteConnection site, DatasetWitnesses.Survey survey, UnaryOperator<Manifest> required) {
        if (survey.manifestDigest().equals(dataset.getManifestDigest())) {
            return Optional.empty();
        }
        Optional<Differences> differences = ManifestAtSite.read(
                        site, survey.manifestDigest(), survey.reply().getFiles())
                .map(copy -> new Differences(required.apply(copy), copy));
        return differences.isEmpty()
                ? Optional.of("has other files")
                : differences.filter(found -> !found.positions().isEmpty()).map(Differences::describe);
    }

    private boolean isDelivered() {
        return !RequestRules.isUploadRoot(dataset.getRoot());
    }

    private DatasetWitnesses surveys() {
        return new DatasetWitnesses(
                sites, dataset.getRoot(), dataset.getBaseRootsList(), DatasetWitnesses.Reading.EVERY_FILE, priority);
    }

    private DatasetWitnesses.Survey deliver(SiteConnection site, AtomicBoolean wereFilesSent) {
        Map<String, Integer> positions = new HashMap<>();
        manifest.getFilesList().forEach(file -> positions.put(file.getPath(), positions.size()));
        Relay relay =
                new Relay(sites, site, dataset.getName(), manifest, SharedCopies.inTemporaryFolder(), bytes -> {});
        LocalDataset borrowed = new LocalDataset(
                Path.of(""),
                manifest,
                dataset.getManifestDigest(),
                (path, use) -> relay.lend(positions.get(path), use));
        Delivery delivery = new Delivery(borrowed, Optional.empty(), surveys(), sites.threads());
        try {
            return delivery.refill(sites, site, dataset.getName());
        } finally {
            wereFilesSent.compareAndSet(false, delivery.hasSentFiles());
        }
    }
}
