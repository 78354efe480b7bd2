package io.quorate.protocol.custody;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Lists;
import com.google.common.math.LongMath;
import io.quorate.protocol.core.Backoff;
import io.quorate.protocol.core.Recovered;
import io.quorate.protocol.evidence.RequestRules;
import io.quorate.protocol.evidence.Requests;
import io.quorate.protocol.model.JobInputs;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.wire.CustodyView;
import io.quorate.protocol.wire.DamagedInput;
import io.quorate.protocol.wire.JobBinding;
import io.quorate.protocol.wire.KnownDamage;
import io.quorate.protocol.wire.OwedInput;
import io.quorate.protocol.wire.Proposal;
import io.quorate.protocol.wire.Purge;
import io.quorate.protocol.wire.Specification;
import io.quorate.protocol.wire.StoreCommand;
import io.quorate.protocol.wire.Surveyed;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * This site's copies of all datasets, and their deletion once they are removed and no job needs them. Of a dataset that
 * was deleted only the name stays in memory, and the rest is read from its decision when it is asked for.
 */
final class InputKeeper {
    private static final String PURGED = "custody/purged/";

    /** With the longest name and root, and its lines in the site's views while they are being sent. */
    private static final long DATASET_BYTES = 8 << 10;

    /** Its names here and in the register. */
    private static final long PURGED_BYTES = 1 << 10;

    private final Services services;
    private final Consumer<String> onChange;
    private final CustodyContext site;
    private final Map<String, KnownDamage> recoveredDamage;
    private final Map<String, OwedInput> recoveredDebts;
    private final Set<String> purged;
    private final SortedMap<String, HeldInput> inputs = new TreeMap<>();
    private final SortedMap<String, HeldInput> unpurged = new TreeMap<>();
    private final Map<String, Removal> removals = new HashMap<>();
    private final Map<String, Long> promisedUntilMillis = new HashMap<>();
    private long inputsBytes;

    /** @param onChange is told the name of a dataset that a site has gained or lost, or that was removed */
    InputKeeper(Services services, Consumer<String> onChange, Recovered journal) {
        this.onChange = onChange;
        this.services = services;
        this.site = services.site();
        this.recoveredDamage = journal.readAll(HeldInput.KEY, KnownDamage.parser());
        this.recoveredDebts = journal.readAll(InputLoss.KEY, OwedInput.parser());
        this.purged = new HashSet<>(journal.readAll(PURGED, Purge.parser()).keySet());
    }

    long permanentBytes() {
        return inputsBytes + PURGED_BYTES * purged.size();
    }

    /** Empty also for a dataset that is purged, unless an open job names it. */
    Optional<HeldInput> find(String name) {
        return Optional.ofNullable(inputs.get(name));
    }

    private HeldInput findOrRead(String name) {
        return find(name).orElseGet(() -> {
            checkState(purged.contains(name), "a job was decided before its dataset %s", name);
            BoundDataset dataset = datasetOf(site.host().decidedValue(Names.DATASET + name));
            dataset.wasPurged();
            InputLoss owed = new InputLoss(site, dataset, Optional.of(OwedInput.getDefaultInstance()), false);
            return new HeldInput(services, dataset, owed, HeldInput.DELETED, true, this::blockedMaps);
        });
    }

    private BoundDataset datasetOf(Proposal binding) {
        String name = Names.subjectOf(binding.getName());
        return new BoundDataset(
                site.self(), site.federation().sites(), binding.getDataset(), () -> onChange.accept(name));
    }

    private void keep(HeldInput input) {
        if (inputs.put(input.dataset().name(), input) == null) {
            inputsBytes += DATASET_BYTES + input.dataset().ancestryBytes();
        }
    }

    /** A late job may have found adopted files still there, and its output can then be made again from them. */
    private void forgetIfPurged(BoundDataset dataset) {
        if (purged.contains(dataset.name())
                && !dataset.isNeeded()
                && !dataset.isHeldBy(site.self())
                && inputs.remove(dataset.name()) != null) {
            inputsBytes -= DATASET_BYTES + dataset.ancestryBytes();
            services.announcer().forget(Names.DATASET + dataset.name());
        }
    }

    /** The first dataset that this site lacks, and should have before the next epoch begins. */
    Optional<String> scarceInNextEpoch() {
        return inputs.values().stream()
                .map(HeldInput::dataset)
                .filter(dataset -> !dataset.isRemoved()
                        && !dataset.isWholeAt(site.self())
                        && !site.isLeaving(site.self())
                        && site.peers().stream()
                                        .filter(peer -> dataset.isWholeAt(peer) && !site.isLeaving(peer))
                                        .count()
                                <= 2L * site.faultsToSurvive())
                .map(BoundDataset::name)
                .findFirst();
    }

    boolean hasPurged(String name) {
        return purged.contains(name);
    }

    /** The job may have raced with the removal of its input. */
    BoundJob open(String id, JobBinding binding) {
        JobInputs.names(Requests.submitOf(binding).getSpecification()).forEach(name -> keep(findOrRead(name)));
        return jobOf(id, binding);
    }

    /** With the budget as it was last saved. Two of them for one job would spend it twice. */
    BoundJob jobOf(String id, JobBinding binding) {
        Specification specification = Requests.submitOf(binding).getSpecification();
        List<BoundDataset> datasets = JobInputs.names(specification).stream()
                .map(name -> findOrRead(name).dataset())
                .toList();
        long inputBytes = datasets.stream().mapToLong(BoundDataset::totalBytes).reduce(0, LongMath::saturatedAdd);
        Budget budget = new Budget(site, id, specification, inputBytes);
        return new BoundJob(id, specification, Requests.ordersOf(binding, site.federation()), datasets, budget);
    }

    List<HeldInput> of(BoundJob job) {
        return Lists.transform(job.datasets(), dataset -> findOrRead(dataset.name()));
    }

    /** A task names the file by the job's number for it, and each dataset is checked by its own. */
    void damaged(BoundJob job, DamagedInput damage) {
        BoundDataset dataset = job.datasetOf(damage.getFile());
        int file = damage.getFile() - job.firstFileOf(dataset);
        findOrRead(dataset.name()).damaged(job, damage.toBuilder().setFile(file).build());
    }

    private int blockedMaps(BoundJob job) {
        return of(job).stream().mapToInt(HeldInput::blockedMaps).sum();
    }

    void bound(Proposal binding, boolean atStart, boolean isJournalLost) {
        BoundDataset dataset = datasetOf(binding);
        if (purged.contains(dataset.name())) {
            return;
        }
        KnownDamage damage = recoveredDamage.getOrDefault(dataset.name() + "/", KnownDamage.getDefaultInstance());
        InputLoss owed =
                new InputLoss(site, dataset, Optional.ofNullable(recoveredDebts.get(dataset.name() + "/")), atStart);
        HeldInput input = new HeldInput(services, dataset, owed, damage, atStart, this::blockedMaps);
        keep(input);
        promisedUntilMillis.remove(dataset.root());
        site.withdrawDeletions();
        unpurged.put(dataset.name(), input);
        if (atStart && isJournalLost) {
            input.journalLost();
        }
    }

    void removed(String name, boolean atStart) {
        find(name).ifPresent(input -> {
            if (atStart && unpurged.containsKey(name)) {
                // The site does not remember whether it had promised the files again before it stopped.
                promise(input.dataset().root());
            }
            input.dataset().remove();
            maybePurge(input.dataset());
        });
    }

    void jobEnded(BoundJob job, boolean committed) {
        of(job).forEach(input -> input.jobEnded(job, committed));
        job.datasets().forEach(this::maybePurge);
        job.datasets().forEach(this::forgetIfPurged);
    }

    void surveyed(Surveyed surveyed) {
        if (!surveyed.getError().isEmpty()) {
            reread(surveyed.getRoot());
            return;
        }
        for (HeldInput input : List.copyOf(unpurged.values())) {
            BoundDataset dataset = input.dataset();
            if (!dataset.hasFilesUnder(surveyed.getRoot())) {
                continue;
            }
            // Digests from memory do not show that damage is gone, and a power cut could take an open file.
            if (dataset.manifestDigest().equals(surveyed.getManifestDigest())
                    && surveyed.getRememberedBytes() == 0
                    && surveyed.getOpenPathsCount() == 0) {
                input.refilled();
            } else {
                input.check();
            }
        }
        // Also for a dataset whose purge is with the store, which will refuse it.
        if (Stream.concat(unpurged.values().stream(), removals.values().stream().map(removal -> removal.input))
                .map(HeldInput::dataset)
                .anyMatch(dataset -> dataset.hasFilesUnder(surveyed.getRoot()))) {
            promise(surveyed.getRoot());
        }
    }

    boolean hasDatasetUnder(String root) {
        return unpurged.values().stream().anyMatch(input -> input.dataset().hasFilesUnder(root));
    }

    /** A reader may have found out something about the files under this root. */
    void reread(String root) {
        List.copyOf(unpurged.values()).stream()
                .filter(input -> input.dataset().hasFilesUnder(root))
                .forEach(HeldInput::check);
    }

    void diskLost() {
        List.copyOf(unpurged.values()).forEach(HeldInput::diskLost);
    }

    void storeReplaced() {
        List.copyOf(unpurged.values()).forEach(HeldInput::storeReplaced);
    }

    /** Those whose files must stay. */
    List<BoundDataset> kept() {
        return inputs.values().stream()
                .map(HeldInput::dataset)
                .filter(dataset -> dataset.isNeeded() || unpurged.containsKey(dataset.name()))
                .toList();
    }

    void describe(CustodyView.Builder view) {
        for (HeldInput input : unpurged.values()) {
            if (!input.dataset().isRemoved()) {
                view.addDatasetsBuilder()
                        .setName(input.dataset().name())
                        .addAllHolders(input.wholeHolders())
                        .setProblem(input.problem().orElse(""));
            }
        }
    }

    /** For each dataset of which the store does not serve all just now, a sentence that says so. */
    List<String> outOfReach() {
        return unpurged.values().stream()
                .flatMap(input -> input.whyOutOfReach().stream())
                .toList();
    }

    /** Those that keep the site from being ready for this reason. */
    List<HeldInput> owed(InputLoss.State state) {
        return unpurged.values().stream()
                .filter(input -> input.owed().state() == state)
                .toList();
    }

    /** A site that hashes an upload again may be signing for a new or a derived name, which takes a while to be bound. */
    private void promise(String root) {
        if (RequestRules.isUploadRoot(root)) {
            promisedUntilMillis.put(root, site.nowMillis() + site.timing().scrubMillis());
        }
    }

    private void maybePurge(BoundDataset dataset) {
        if (!dataset.isNeeded() && !purged.contains(dataset.name())) {
            // A job or another name for the same files, which raced with the removal, may be bound any moment.
            removals.computeIfAbsent(dataset.name(), name -> new Removal(inputs.get(name)))
                    .timer
                    .after(site.allowances(2));
        }
    }

    private final class Removal {
        private final HeldInput input;
        private final TimerQueue.Timer timer = site.timers().timer(this::purge);
        private final Backoff retries =
                new Backoff(site.allowances(2), site.timing().scrubMillis());

        private final long learnedMillis = site.nowMillis();
        private boolean wasInTouch = site.isInTouch();

        Removal(HeldInput input) {
            this.input = input;
            // Asked now, so that the answer is there when the timer fires.
            var unused = site.host().isCurrentAsOf(learnedMillis);
        }

        /** A site may have learned of the removal, and not of a job or a derived dataset that came before it. */
        private boolean mayBeWanted(BoundDataset dataset) {
            boolean informed = wasInTouch && site.isInTouch() && site.host().isCurrentAsOf(learnedMillis);
            wasInTouch = site.isInTouch();
            return !informed
                    || mayBeBoundAgain(dataset.root())
                    || site.host().undecidedValues().stream()
                            .filter(Proposal::hasJob)
                            .anyMatch(job -> JobInputs.names(
                                            Requests.submitOf(job.getJob()).getSpecification())
                                    .contains(dataset.name()));
        }

        private boolean mayBeBoundAgain(String root) {
            return site.nowMillis() < promisedUntilMillis.getOrDefault(root, Long.MIN_VALUE)
                    || site.host().undecidedValues().stream()
                            .filter(Proposal::hasDataset)
                            .anyMatch(value -> Requests.rootsOf(Requests.datasetOf(value.getDataset()))
                                    .contains(root));
        }

        private void purge() {
            BoundDataset dataset = input.dataset();
            if (dataset.isNeeded()) {
                return;
            }
            if (dataset.backsUnconfirmedOutput() || mayBeWanted(dataset)) {
                timer.after(retries.nextMillis());
                return;
            }
            unpurged.remove(dataset.name());
            input.purged();
            List<BoundDataset> kept = kept();
            Purge purge = Purge.newBuilder()
                    .setManifestDigest(dataset.manifestDigest())
                    .setDeleteUpload(dataset.isUploaded()
                            && kept.stream().noneMatch(other -> other.hasFilesUnder(dataset.root())))
                    .addAllBaseUploads(dataset.baseUploads()
                            .filter(base -> kept.stream()
                                    .noneMatch(other -> other.hasFilesUnder(RequestRules.uploadRoot(base))))
                            .filter(base -> !mayBeBoundAgain(RequestRules.uploadRoot(base)))
                            .toList())
                    .addAllKeptManifests(kept.stream()
                            .map(BoundDataset::manifestDigest)
                            .distinct()
                            .toList())
                    .build();
            site.delete(StoreCommand.newBuilder().setPurge(purge), event -> {
                if (event.getIntact()) {
                    purged.add(dataset.name());
                    removals.remove(dataset.name());
                    forgetIfPurged(dataset);
                    site.outbox()
                            .save(
                                    PURGED + dataset.name(),
                                    purge.toBuilder().clearKeptManifests().build());
                } else {
                    unpurged.put(dataset.name(), input);
                    timer.after(retries.nextMillis());
                }
                // A name that was bound while the files were being deleted may have been checked too early.
                List.copyOf(unpurged.values()).stream()
                        .filter(other -> purge.getDeleteUpload()
                                && Requests.rootsOf(dataset.binding()).stream()
                                        .anyMatch(other.dataset()::hasFilesUnder))
                        .forEach(HeldInput::check);
            });
        }
    }
}
