package io.quorate.coordinator.console;

import io.quorate.coordinator.console.DeliveryReport.Delivery;
import io.quorate.coordinator.console.DeliveryReport.State;
import io.quorate.protocol.model.FileNames;
import io.quorate.protocol.model.Manifests;
import io.quorate.protocol.model.PathMarks;
import io.quorate.protocol.wire.Manifest;
import io.quorate.protocol.wire.ManifestFile;
import io.quorate.store.StoredFile;
import io.quorate.transport.Glob;
import io.quorate.transport.wire.Deliveries;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;

/** Works out the state of each file under a root, from its listing and the datasets that were made of it. */
final class DeliveredFiles {
    private static final int MAX_EXAMPLES = 5;

    private final Deliveries told;
    private final SortedMap<String, StoredFile> files = new TreeMap<>();
    private final DeliveredBytes.Look bytes;
    private final Set<String> inNewestDataset = new HashSet<>();

    /** The newest dataset has these as they were delivered, or a correction on the way to it has replaced or dropped them. */
    private final Set<String> accountedFor = new HashSet<>();

    /** A dataset has inherited these as they were adopted, so other bytes under such a name came later. */
    private final Set<String> inherited = new HashSet<>();

    private final Set<String> refused;
    private boolean isClosed;

    DeliveredFiles(Deliveries told, List<StoredFile> listing, DeliveredBytes.Look bytes) {
        this.told = told;
        this.bytes = bytes;
        listing.forEach(file -> files.put(file.path(), file));
        long[] marks =
                PathMarks.unpack(told.getRefused().getPathMarks()).sorted().toArray();
        refused = new HashSet<>(told.getRefused().getPathsList());
        files.keySet().stream()
                .filter(path -> Arrays.binarySearch(marks, PathMarks.of(path)) >= 0)
                .forEach(refused::add);
    }

    /** The newest dataset first, and then those that it was derived from. */
    void addDataset(String datasetRoot, Manifest manifest, Instant boundAt) {
        for (ManifestFile bound : manifest.getFilesList()) {
            String path = bound.getPath();
            if (!isClosed) {
                addToNewest(datasetRoot, bound);
            }
            if (Manifests.rootOf(bound, datasetRoot).equals(told.getRoot())) {
                inherited.add(path);
            }
            if (files.containsKey(path)
                    && !accountedFor.contains(path)
                    && bytes.isAsBound(files.get(path), bound, boundAt)) {
                accountedFor.add(path);
            }
        }
        isClosed = true;
    }

    private void addToNewest(String datasetRoot, ManifestFile bound) {
        String path = bound.getPath();
        inNewestDataset.add(path);
        // A correction may have brought a file that was never delivered.
        if (files.putIfAbsent(path, new StoredFile(path, bound.getLengthBytes(), 0, "")) == null) {
            accountedFor.add(path);
        }
        if (!Manifests.rootOf(bound, datasetRoot).equals(told.getRoot())) {
            refused.remove(path);
        }
    }

    private boolean isDropped(StoredFile file) {
        return accountedFor.contains(file.path()) && !inNewestDataset.contains(file.path());
    }

    /**
     * @param hasResult the night's job has then accepted the refused files, under another limit
     * @param unbound the state of a file of which the datasets that were added say nothing
     */
    List<Delivery> deliveries(boolean hasResult, State unbound, Instant now) {
        Function<StoredFile, State> stateOf = file -> isClosed && !accountedFor.contains(file.path())
                ? (inherited.contains(file.path()) ? State.AFTER_CLOSE : unbound)
                : refused.contains(file.path()) && !hasResult ? State.REFUSED : State.IN;
        State missing =
                isClosed || now.toEpochMilli() >= told.getExpected().getDueEpochMillis() ? State.LATE : State.AWAITED;
        Predicate<String> isDelivered = FileNames.deliveredAmong(files.keySet());
        List<StoredFile> counted = files.values().stream()
                .filter(file -> file.lengthBytes() > 0 && isDelivered.test(file.path()) && !isDropped(file))
                .toList();
        Set<StoredFile> unexpected = new LinkedHashSet<>(counted);
        List<Delivery> deliveries = new ArrayList<>();
        for (String expected : told.getExpected().getGlobsList()) {
            Glob glob = new Glob(expected);
            List<StoredFile> matching =
                    counted.stream().filter(file -> glob.matches(file.path())).toList();
            matching.forEach(unexpected::remove);
            deliveries.add(delivery(expected, matching, stateOf, missing));
        }
        if (!unexpected.isEmpty()) {
            deliveries.add(delivery("", unexpected, stateOf, missing));
        }
        deliveries.sort(Comparator.comparing(Delivery::state));
        return deliveries;
    }

    private static Delivery delivery(
            String expected, Collection<StoredFile> files, Function<StoredFile, State> stateOf, State missing) {
        State state = files.stream().map(stateOf).min(Comparator.naturalOrder()).orElse(missing);
        return new Delivery(
                expected,
                state,
                files.size(),
                files.stream().mapToLong(StoredFile::lengthBytes).sum(),
                files.stream()
                        .filter(file -> state != State.IN && stateOf.apply(file) == state)
                        .map(StoredFile::path)
                        .limit(MAX_EXAMPLES)
                        .toList());
    }
}
