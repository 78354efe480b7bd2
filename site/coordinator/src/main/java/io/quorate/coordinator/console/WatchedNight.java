package io.quorate.coordinator.console;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.quorate.coordinator.console.DeliveryReport.State;
import io.quorate.coordinator.delivery.NightSurvey;
import io.quorate.coordinator.delivery.NightSurveys;
import io.quorate.protocol.model.JobInputs;
import io.quorate.protocol.model.Nights;
import io.quorate.protocol.wire.BindDataset;
import io.quorate.protocol.wire.Specification;
import io.quorate.store.Store;
import io.quorate.store.StoredFile;
import io.quorate.transport.wire.Deliveries;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * What the register has made of one watched root.
 *
 * @param lineage the newest dataset, and then those that it was derived from. No other correction is in its result
 * @param removed these stay in the lineage, but their manifests may be gone
 * @param result the newest committed job that settles the newest dataset
 */
record WatchedNight(Deliveries told, List<Bound> lineage, Set<String> removed, Optional<String> result) {
    static final String SETTLEMENT = "io.quorate.jobs.Settlement";

    /** Of a listing, and of the one manifest beside it: some 100,000 files in a heap of 1 GiB. */
    private static final long MAX_LIST_BYTES =
            Math.max(1L << 30, Runtime.getRuntime().maxMemory()) / 32;

    /** A bound job, without its bulk. */
    record Reader(String id, String className, List<String> inputs) {
        static Reader of(Bound job) {
            Specification specification = job.request().getSubmitJob().getSpecification();
            return new Reader(job.subject(), specification.getClassName(), JobInputs.names(specification));
        }
    }

    /** Both lists have the newest first, and the datasets are those that were made of the root. */
    static WatchedNight of(
            Deliveries told,
            List<Bound> datasets,
            Set<String> removed,
            List<Reader> jobs,
            Predicate<String> isCommitted) {
        List<String> left = datasets.stream()
                .map(Bound::subject)
                .filter(name -> !removed.contains(name))
                .toList();
        if (left.isEmpty()) {
            return new WatchedNight(told, List.of(), removed, Optional.empty());
        }
        Map<String, Bound> byName = new HashMap<>();
        datasets.forEach(dataset -> byName.put(dataset.subject(), dataset));
        // Other jobs read a night too, as to list its bad lines. They settle nothing.
        boolean hasSettlement = jobs.stream()
                .anyMatch(job -> job.className().equals(SETTLEMENT)
                        && job.inputs().stream().anyMatch(left::contains));
        String nightly = hasSettlement ? SETTLEMENT : told.getPreparedClass();
        String newest = newestOf(left, byName);
        Optional<String> result = jobs.stream()
                .filter(job -> job.className().equals(nightly) && job.inputs().contains(newest))
                .map(Reader::id)
                .filter(isCommitted)
                .findFirst();
        return new WatchedNight(told, takeLineage(newest, byName), removed, result);
    }

    /** Takes the dataset and those that it was derived from out of the map. */
    private static List<Bound> takeLineage(String name, Map<String, Bound> byName) {
        List<Bound> lineage = new ArrayList<>();
        for (Bound next = byName.remove(name); next != null; next = byName.remove(baseOf(next))) {
            lineage.add(next);
        }
        return lineage;
    }

    private static String baseOf(Bound dataset) {
        return dataset.request().getBindDataset().getBase();
    }

    /** A site that catches up may learn of a dataset after its corrections. */
    private static String newestOf(List<String> names, Map<String, Bound> byName) {
        Map<String, Bound> unseen = new HashMap<>(byName);
        Set<String> ancestors = names.stream()
                .flatMap(name -> takeLineage(baseOf(byName.get(name)), unseen).stream())
                .map(Bound::subject)
                .collect(Collectors.toSet());
        return names.stream()
                .filter(name -> !ancestors.contains(name))
                .findFirst()
                .orElse(names.get(0));
    }

    DeliveryReport report(Store store, DeliveredBytes bytes, Instant now) {
        List<DeliveryReport.Delivery> deliveries = List.of();
        Optional<String> problem = Optional.empty();
        try {
            List<StoredFile> listing = store.inputs().listDelivered(told.getRoot(), MAX_LIST_BYTES);
            DeliveredFiles files = new DeliveredFiles(told, listing, bytes.lookAt(told.getRoot(), listing));
            for (Bound bound : lineage) {
                BindDataset each = bound.request().getBindDataset();
                if (!hasManifest(store, bound)) {
                    continue;
                }
                files.addDataset(
                        each.getRoot(),
                        store.blobs().readManifest(each.getManifestDigest(), MAX_LIST_BYTES),
                        bound.at().orElse(now));
            }
            if (told.getRefused().getIsPartial() && result.isEmpty()) {
                problem = Optional.of(
                        "more files would stop the job than a console follows; quorate prepare names the worst");
            } else {
                deliveries = files.deliveries(result.isPresent(), stateOfUnbound(store), now);
            }
        } catch (IOException | RuntimeException e) {
            // The console changes nothing, so neither a store's failure nor its own is a reason to stop the site.
            problem = Optional.of(ConsoleTexts.oneLine(e.toString()));
        }
        return reportOf(deliveries, problem, now);
    }

    /** For the root of a sealed night. Once it has a dataset, the sites count that, and the peers are not asked. */
    DeliveryReport reportSealed(Store store, NightSurveys surveys, Instant now) {
        try {
            Set<String> paths = new HashSet<>();
            for (Bound bound : lineage) {
                ByteString manifest = bound.request().getBindDataset().getManifestDigest();
                if (hasManifest(store, bound)) {
                    store.blobs()
                            .readManifest(manifest, MAX_LIST_BYTES)
                            .getFilesList()
                            .forEach(file -> paths.add(file.getPath()));
                }
            }
            NightSurvey survey = surveys.of(Nights.ofRoot(told.getRoot()), lineage.isEmpty());
            SealedBanks banks =
                    new SealedBanks(survey, due(), Optional.of(paths).filter(any -> !lineage.isEmpty()));
            return reportOf(banks.deliveries(stateOfUnbound(store), now), Optional.empty(), now);
        } catch (IOException | RuntimeException e) {
            return reportOf(List.of(), Optional.of(ConsoleTexts.oneLine(e.toString())), now);
        }
    }

    private boolean hasManifest(Store store, Bound dataset) throws IOException {
        return !removed.contains(dataset.subject())
                || store.blobs().exists(dataset.request().getBindDataset().getManifestDigest());
    }

    /** Only the adopted dataset's manifest tells a late file from one that a correction has replaced or dropped. */
    private State stateOfUnbound(Store store) throws IOException {
        Bound oldest = Iterables.getLast(lineage, null);
        return oldest == null || (baseOf(oldest).isEmpty() && hasManifest(store, oldest))
                ? State.AFTER_CLOSE
                : State.UNKNOWN;
    }

    private DeliveryReport reportOf(List<DeliveryReport.Delivery> deliveries, Optional<String> problem, Instant now) {
        Optional<String> dataset = lineage.stream().findFirst().map(Bound::subject);
        return new DeliveryReport(told.getRoot(), now, due(), dataset, result, problem, deliveries);
    }

    private Optional<Instant> due() {
        return Optional.of(told)
                .filter(Deliveries::hasExpected)
                .map(each -> Instant.ofEpochMilli(each.getExpected().getDueEpochMillis()));
    }
}
