package io.quorate.client;

import com.google.common.collect.Iterables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.grpc.Deadline;
import io.quorate.protocol.evidence.DatasetAdvice;
import io.quorate.protocol.evidence.Limits;
import io.quorate.protocol.evidence.Receipts;
import io.quorate.protocol.evidence.RequestRules;
import io.quorate.protocol.evidence.Requests;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.FileNames;
import io.quorate.protocol.model.JobInputs;
import io.quorate.protocol.model.Manifests;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.model.Nights;
import io.quorate.protocol.model.Priority;
import io.quorate.protocol.model.Signer;
import io.quorate.protocol.wire.BindDataset;
import io.quorate.protocol.wire.DatasetBinding;
import io.quorate.protocol.wire.ExpiryCondition;
import io.quorate.protocol.wire.Manifest;
import io.quorate.protocol.wire.ManifestFile;
import io.quorate.protocol.wire.Part;
import io.quorate.protocol.wire.Proposal;
import io.quorate.protocol.wire.RemoveDataset;
import io.quorate.protocol.wire.Request;
import io.quorate.transport.wire.DownloadRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/** Binds, finds and removes datasets. */
final class Datasets {
    /** Up to some 100 KB, a manifest is asked of all sites at once, so that a dark one costs nothing. A larger one
     * is asked of f+1, so that a liar which sends garbage slowly costs nothing either. */
    private static final long FILES_OF_A_SMALL_MANIFEST = 2_000;

    private record Known(ByteString digest, Manifest manifest) {}

    private final Sites sites;
    private final RegisterClient register;
    private final Signer signer;

    /** Fetching one costs a round trip, and a client's next question is often about the same dataset. */
    private volatile Known lastManifest;

    private volatile Priority priority = Priority.NORMAL;

    Datasets(Sites sites, RegisterClient register, Signer signer) {
        this.sites = sites;
        this.register = register;
        this.signer = signer;
    }

    void setPriority(Priority priority) {
        this.priority = priority;
    }

    Holding put(String name, Path folder, Deadline deadline) {
        CompletableFuture<Optional<Proposal>> earlier = sites.meanwhile(() -> earlier(name, deadline));
        LocalDataset local = LocalDataset.read(folder, Optional.of(deadline));
        if (Sites.join(earlier).isEmpty()) {
            TableLogs.refuseAbove(folder);
        }
        return put(name, local, earlier, Optional.empty(), deadline);
    }

    /** The files are hashed first, so that the time for an answer is not used up. */
    boolean isBoundTo(String name, Path folder) {
        ByteString digest = LocalDataset.read(folder, Optional.empty()).manifestDigest();
        return register.lookup(
                        Names.DATASET + name, Patience.after(sites.patience().answer()))
                .map(binding -> Requests.datasetOf(binding.value().getDataset()).getManifestDigest())
                .equals(Optional.of(digest));
    }

    /**
     * Once the output is removed, a repeat takes the parts from the dataset's own holders, and so still refills.
     *
     * @param roomBytes a larger output passes through the folder part by part
     */
    Holding fromJob(String name, String jobId, BoundJobs jobs, Path folder, long roomBytes, Deadline deadline) {
        CompletableFuture<Optional<Proposal>> earlier = sites.meanwhile(() -> earlier(name, deadline));
        Destination destination = new Destination(folder, Destination.Naming.OF_REDUCES);
        LocalDataset local;
        try {
            BoundJobs.ProvenResult result = jobs.committed(jobId);
            if (result.outcome().hasFolders()) {
                throw QuorateException.refused(
                        "job " + jobId
                                + " has written into folders; `quorate get` those that you want, and make the dataset with `quorate dataset put`");
            }
            local = result.outcome().parts().stream()
                                    .mapToLong(Part::getLengthBytes)
                                    .sum()
                            > roomBytes
                    ? new ResultRelay(sites, result.outcome(), folder, deadline).describe()
                    : LocalDataset.ofResult(
                            folder, jobs.get(result, destination, Optional.of(deadline)), Optional.of(deadline));
        } catch (QuorateException failure) {
            if (failure.kind() != QuorateException.Kind.REFUSED) {
                throw failure;
            }
            BindDataset copy = Sites.join(earlier)
                    .map(binding -> Requests.datasetOf(binding.getDataset()))
                    .filter(dataset -> dataset.getFromJob().equals(jobId))
                    .orElseThrow(() -> failure);
            Deadline soon = Patience.after(sites.patience().answer());
            RegisterClient.Proof binding = jobs.find(jobId, soon);
            RegisterClient.Proof outcome =
                    register.lookup(Names.OUTCOME + jobId, soon).orElseThrow(() -> failure);
            local = new JobCopy(
                            copy,
                            manifestOf(copy, deadline),
                            Outcome.of(sites.verifier(), binding, outcome),
                            Receipts.of(binding.decision(), outcome.decision()))
                    .fetch(sites, destination, deadline);
        }
        return put(name, local, earlier, Optional.of(jobId), deadline);
    }

    /** @param jobId the job whose parts the files are, if they are */
    private Holding put(
            String name,
            LocalDataset local,
            CompletableFuture<Optional<Proposal>> earlier,
            Optional<String> jobId,
            Deadline deadline) {
        lastManifest = new Known(local.manifestDigest(), local.manifest());
        Optional<Dataset> bound = Sites.join(earlier).map(Dataset::of);
        if (bound.isPresent()) {
            requireSame(bound.get(), local.manifestDigest(), local.root());
            if (!bound.get().root().equals(local.root())) {
                return adopt(name, bound.get().root(), Optional.empty(), TemporaryFiles.Adoption.BIND, deadline);
            }
        }
        return upload(BindDataset.newBuilder().setName(name), local, jobId, bound.isPresent(), deadline);
    }

    /** Repeating it refills a site, even after the base was removed. */
    Holding derive(String name, String baseName, Optional<Path> put, List<String> without, Deadline deadline) {
        if (put.isEmpty() && without.isEmpty()) {
            throw QuorateException.refused("name a folder of files to put, or a file to leave out");
        }
        Deadline soon = Patience.after(sites.patience().answer()).minimum(deadline);
        CompletableFuture<Optional<Proposal>> earlier = sites.meanwhile(() -> earlier(name, deadline));
        CompletableFuture<Optional<RegisterClient.Proof>> removal =
                sites.meanwhile(() -> register.lookupOnce(Names.REMOVAL + baseName, soon));
        BindDataset base = Requests.datasetOf(find(baseName, soon).getDataset());
        if (base.hasNight()) {
            throw QuorateException.refused("dataset " + baseName + " is a sealed night, which takes no unsealed file."
                    + " Have the bank deliver it with --correction, and derive with --correction BANK/NAME");
        }
        Optional<Dataset> bound = Sites.join(earlier).map(Dataset::of);
        if (bound.isEmpty() && Sites.join(removal).isPresent()) {
            throw removed(baseName);
        }
        LocalDataset local = LocalDataset.derive(base, manifestOf(base, deadline), put, without, Optional.of(deadline));
        if (bound.isEmpty()) {
            TemporaryFiles.refuseToUnmark(name, local, without);
        }
        bound.ifPresent(dataset -> requireSame(dataset, local.manifestDigest(), local.root()));
        BindDataset.Builder request = derivedFrom(base).setName(name);
        try {
            return upload(request, local, Optional.empty(), bound.isPresent(), deadline);
        } catch (QuorateException failure) {
            // The sites can only say that they lack the base's files.
            if (bound.isEmpty() && failure.kind() == QuorateException.Kind.REFUSED) {
                Deadline answered = Patience.after(sites.patience().answer());
                if (register.lookupAtThoseUp(Names.REMOVAL + baseName, answered).isPresent()) {
                    throw removed(baseName);
                }
            }
            throw failure;
        }
    }

    static BindDataset.Builder derivedFrom(BindDataset base) {
        BindDataset.Builder request = BindDataset.newBuilder().setBase(base.getName());
        request.addAncestorsBuilder().setRoot(base.getRoot()).setManifestDigest(base.getManifestDigest());
        return request.addAllAncestors(Iterables.limit(base.getAncestorsList(), Limits.MAX_KEPT_LAYOUTS - 1));
    }

    /** The files are at the sites already, but for holes. A repeat has each site read all of them, and mends what is damaged. */
    Holding bindSealed(
            BindDataset.Builder request,
            LocalDataset local,
            Optional<BindDataset> bound,
            HoleFilling holes,
            Deadline deadline) {
        if (bound.isPresent()) {
            requireSame(Dataset.of(find(request.getName(), deadline)), local.manifestDigest(), local.root());
        }
        List<String> roots = Manifests.baseRoots(local.manifest());
        DatasetWitnesses surveys = new DatasetWitnesses(
                sites,
                local.root(),
                roots,
                bound.isPresent() ? DatasetWitnesses.Reading.EVERY_FILE : DatasetWitnesses.Reading.NEW_FILES,
                priority);
        Delivery manifest = new Delivery(local, Optional.empty(), surveys, sites.threads());
        DatasetWitnesses.Agreement agreement = surveys.collectUploaded(
                site -> holes.fillAndSurvey(site, () -> surveys.noteReceiving(site), () -> manifest.to(site)),
                holes::sentBytes,
                "dataset " + request.getName(),
                bound.isPresent(),
                deadline);
        return bind(request.setRoot(local.root()).addAllBaseRoots(roots), agreement, deadline);
    }

    Optional<BindDataset> earlierBinding(String name, Deadline deadline) {
        return earlier(name, deadline).map(value -> Requests.datasetOf(value.getDataset()));
    }

    BindDataset bindingOf(String name, Deadline deadline) {
        return Requests.datasetOf(find(name, deadline).getDataset());
    }

    private Holding upload(
            BindDataset.Builder request, LocalDataset local, Optional<String> jobId, boolean bound, Deadline deadline) {
        if (!bound) {
            TemporaryFiles.refuseToUpload(request.getName(), local);
        }
        request.setRoot(local.root())
                .addAllBaseRoots(Manifests.baseRoots(local.manifest()))
                .setFromJob(jobId.orElse(""));
        Holding holding = deliverAndBind(request, local, jobId, bound, deadline);
        // A site keeps files that have no name only for a while, and its statement may be hours old by now.
        Deadline soon = Patience.after(sites.patience().answer()).minimum(deadline);
        if (Delivery.isStillAt(sites, holding.holders(), local, soon)) {
            return holding;
        }
        try {
            return deliverAndBind(request, local, jobId, true, deadline);
        } catch (QuorateException failure) {
            throw failure.kind() == QuorateException.Kind.REFUSED
                    ? QuorateException.noAnswer("dataset " + request.getName()
                            + " is bound, but a site has lost files of it, and sending them again failed: "
                            + failure.getMessage())
                    : failure;
        }
    }

    private Holding deliverAndBind(
            BindDataset.Builder request, LocalDataset local, Optional<String> jobId, boolean bound, Deadline deadline) {
        // It need not wait for its whole base to be read again. The sites read its own files in any case.
        boolean isNewCorrection =
                !bound && !Manifests.baseRoots(local.manifest()).isEmpty();
        DatasetWitnesses surveys = new DatasetWitnesses(
                sites,
                local.root(),
                Manifests.baseRoots(local.manifest()),
                isNewCorrection ? DatasetWitnesses.Reading.NEW_FILES : DatasetWitnesses.Reading.EVERY_FILE,
                priority);
        Delivery delivery = new Delivery(local, jobId, surveys, sites.threads());
        // The only point of putting a bound dataset is to refill the others, so that is waited for.
        LongSupplier refilled = bound ? delivery::sentBytes : () -> 0;
        Function<SiteConnection, DatasetWitnesses.Survey> send =
                bound ? site -> delivery.refill(sites, site, request.getName()) : delivery::to;
        DatasetWitnesses.Agreement agreement =
                surveys.collectUploaded(send, refilled, "dataset " + request.getName(), bound, deadline);
        if (!agreement.manifestDigest().equals(local.manifestDigest())) {
            throw QuorateException.refused(
                    "the sites see other files than those in " + local.folder() + "; did they change? Repeat this");
        }
        return bind(request, agreement, deadline);
    }

    /** A name that is bound already is adopted again to refill a site, which must then read all that it holds. */
    Holding adopt(
            String name,
            String path,
            Optional<ExpectedFiles> expected,
            TemporaryFiles.Adoption temporary,
            Deadline deadline) {
        String root = rootAt(path);
        if ((root + "/").startsWith(Nights.ROOTS)) {
            throw QuorateException.refused(
                    "sealed files are bound by their banks' closes; adopt with --delivered NIGHT");
        }
        Optional<BindDataset> bound = earlierBinding(name, deadline);
        bound.ifPresent(dataset -> requireRoot(name, dataset.getRoot(), root));
        if (bound.isPresent() && expected.isPresent()) {
            requireFiles(name, expected.get(), deadline);
        }
        DatasetWitnesses surveys = new DatasetWitnesses(
                sites,
                root,
                bound.isPresent() ? DatasetWitnesses.Reading.EVERY_FILE : DatasetWitnesses.Reading.NEW_FILES,
                priority);
        DatasetWitnesses.Agreement agreement = surveys.collectDelivered("dataset " + name, bound.isPresent(), deadline);
        BindDataset.Builder request = BindDataset.newBuilder().setName(name).setRoot(root);
        if (bound.isPresent() && differOnlyInHiddenFiles(bound.get(), withFiles(request, agreement), deadline)) {
            return new Holding(
                    Dataset.of(find(name, deadline)),
                    List.copyOf(agreement.statements().keySet()),
                    agreement.others());
        }
        if (bound.isEmpty() && temporary == TemporaryFiles.Adoption.REFUSE) {
            TemporaryFiles.refuseToAdopt(name, root, manifestOf(withFiles(request, agreement), deadline));
        }
        if (bound.isEmpty() && expected.isPresent()) {
            require(
                    expected.get(),
                    withFiles(request, agreement),
                    "dataset " + name + " is refused: " + root,
                    deadline);
        }
        return bind(request, agreement, deadline);
    }

    void requireFiles(String name, ExpectedFiles expected, Deadline deadline) {
        require(expected, bindingOf(name, deadline), "dataset " + name + " is bound already, and", deadline);
    }

    private void require(ExpectedFiles expected, BindDataset dataset, String subject, Deadline deadline) {
        expected.requireAmong(
                manifestOf(dataset, deadline),
                subject,
                new SiteChecksums(sites, dataset.getRoot(), priority, deadline)::of);
    }

    private boolean differOnlyInHiddenFiles(BindDataset bound, BindDataset found, Deadline deadline) {
        return !bound.getManifestDigest().equals(found.getManifestDigest())
                && visibleIn(manifestOf(bound, deadline)).equals(visibleIn(manifestOf(found, deadline)));
    }

    /** No job reads a delivered file with a hidden name, so it may change or go once the dataset is bound. */
    static List<ManifestFile> visibleIn(Manifest manifest) {
        return manifest.getFilesList().stream()
                .filter(file -> !FileNames.isHidden(file.getPath()))
                .toList();
    }

    Refilled refill(String name, String site, Deadline deadline) {
        BindDataset dataset = Requests.datasetOf(find(name, deadline).getDataset());
        Refilled result;
        try {
            result = new Refill(sites, dataset, manifestOf(dataset, deadline), priority).at(site, deadline);
        } catch (QuorateException failure) {
            if (isGivenUp(name)) {
                return Refilled.REMOVED;
            }
            throw failure;
        }
        return result.lack().isPresent() && isGivenUp(name) ? Refilled.REMOVED : result;
    }

    /** Whether it is proven to be removed, and no open job reads it. Sites then delete its files, which looks like damage. */
    private boolean isGivenUp(String name) {
        try {
            Deadline soon = Patience.after(sites.patience().answer());
            return register.lookupAtThoseUp(Names.REMOVAL + name, soon).isPresent()
                    && listNeeded(soon).stream().noneMatch(each -> each.name().equals(name));
        } catch (QuorateException unknown) {
            return false;
        }
    }

    Hashing hash(String path, Deadline deadline) {
        return new DatasetWitnesses(sites, rootAt(path), DatasetWitnesses.Reading.NEW_FILES, priority)
                .hashEverywhere(deadline);
    }

    static String rootAt(String path) {
        String root = path.replaceFirst("/+$", "");
        if (!RequestRules.isSaneRoot(root)) {
            throw QuorateException.refused(
                    "'" + path + "' is not a path inside the stores; write it from their top, like inbox/night-0104");
        }
        return root;
    }

    List<Dataset> list(Deadline deadline) {
        CompletableFuture<SortedMap<String, Proposal>> removals =
                sites.meanwhile(() -> register.list(Names.REMOVAL, deadline));
        List<Dataset> bound = register.list(Names.DATASET, deadline).values().stream()
                .map(Dataset::of)
                .toList();
        Set<String> removed = Sites.join(removals).keySet();
        return bound.stream()
                .filter(dataset -> !removed.contains(Names.REMOVAL + dataset.name()))
                .toList();
    }

    List<Dataset> listNeeded(Deadline deadline) {
        CompletableFuture<SortedMap<String, Proposal>> jobs = sites.meanwhile(() -> register.list(Names.JOB, deadline));
        CompletableFuture<SortedMap<String, Proposal>> outcomes =
                sites.meanwhile(() -> register.list(Names.OUTCOME, deadline));
        List<Dataset> listed = list(deadline);
        Stream<Dataset> removed = Sites.join(jobs).values().stream()
                .map(binding -> Requests.submitOf(binding.getJob()))
                .filter(job -> !Sites.join(outcomes).containsKey(Names.OUTCOME + job.getId()))
                .flatMap(job -> JobInputs.names(job.getSpecification()).stream())
                .distinct()
                .filter(name ->
                        listed.stream().noneMatch(dataset -> dataset.name().equals(name)))
                .map(name -> Dataset.of(find(name, deadline)));
        return Stream.concat(removed, listed.stream()).toList();
    }

    Dataset show(String name, Deadline deadline) {
        CompletableFuture<Optional<RegisterClient.Proof>> removal =
                sites.meanwhile(() -> register.lookupOnce(Names.REMOVAL + name, deadline));
        Proposal binding = find(name, deadline);
        if (Sites.join(removal).isPresent()) {
            throw removed(name);
        }
        return Dataset.of(binding);
    }

    /** The job whose output the dataset is, or was before its removal. */
    Optional<String> jobOf(String name, Deadline deadline) {
        return Dataset.of(find(name, deadline)).fromJob();
    }

    void remove(String name, Deadline deadline) {
        Proposal binding = find(name, deadline);
        Request request = Request.newBuilder()
                .setRemoveDataset(RemoveDataset.newBuilder().setName(name))
                .build();
        new DestructiveRequest(request, binding, "the removal of dataset " + name)
                .send(sites, register, signer, deadline);
    }

    /** Removes the dataset if the jobs that read it still have this checksum, and returns whether it did. */
    boolean expire(String name, ByteString readersChecksum) {
        RemoveDataset removal = RemoveDataset.newBuilder()
                .setName(name)
                .setCondition(ExpiryCondition.newBuilder()
                        .setReadersChecksum(readersChecksum)
                        .setNonce(UUID.randomUUID().toString()))
                .build();
        String subject = "the removal of dataset " + name;
        Proposal binding = find(name, Patience.after(sites.patience().answer()));
        Proposal verdict = new DestructiveRequest(
                        Request.newBuilder().setRemoveDataset(removal).build(), binding, subject)
                .send(sites, register, signer, Patience.after(sites.patience().answer()))
                .value();
        if (verdict.hasExpired()) {
            var unused = register.offer(
                    Proposal.newBuilder()
                            .setName(Names.REMOVAL + name)
                            .setRemoval(verdict.getExpired())
                            .build(),
                    sites.federation().sites(),
                    subject,
                    Patience.after(sites.patience().decision()));
        }
        return verdict.hasExpired();
    }

    /** The binding, which outlives the dataset's removal. */
    @CanIgnoreReturnValue
    Proposal find(String name, Deadline deadline) {
        return register.lookup(Names.DATASET + name, deadline)
                .orElseThrow(() -> QuorateException.refused(
                        "there is no dataset " + name + "; `quorate dataset list` shows those that exist"))
                .value();
    }

    Manifest manifestOf(BindDataset dataset, Deadline deadline) {
        return manifest(dataset, Optional.of(deadline));
    }

    SortedMap<String, Long> filesOf(String name, Deadline deadline) {
        return lengthsIn(manifest(Requests.datasetOf(find(name, deadline).getDataset()), Optional.empty()));
    }

    List<ManifestFile> listFiles(String name, Deadline deadline) {
        show(name, deadline);
        return manifest(Requests.datasetOf(find(name, deadline).getDataset()), Optional.empty())
                .getFilesList();
    }

    static SortedMap<String, Long> lengthsIn(Manifest manifest) {
        SortedMap<String, Long> lengths = new TreeMap<>();
        manifest.getFilesList().forEach(file -> lengths.put(file.getPath(), file.getLengthBytes()));
        return lengths;
    }

    private Manifest manifest(BindDataset dataset, Optional<Deadline> deadline) {
        Known known = lastManifest;
        if (known == null || !known.digest().equals(dataset.getManifestDigest())) {
            known = new Known(dataset.getManifestDigest(), fetchManifest(dataset, deadline));
            lastManifest = known;
        }
        return known.manifest();
    }

    private Manifest fetchManifest(BindDataset dataset, Optional<Deadline> deadline) {
        ByteString digest = dataset.getManifestDigest();
        DownloadAttempt.Wanted wanted = new DownloadAttempt.Wanted(
                DownloadRequest.newBuilder().setBlob(digest).build(),
                digest,
                dataset.getFiles() * ManifestAtSite.MAX_BYTES_PER_FILE * (dataset.getBaseRootsCount() > 0 ? 2 : 1));
        List<String> order = sites.federation().sites();
        int atOnce = dataset.getFiles() <= FILES_OF_A_SMALL_MANIFEST
                ? order.size()
                : sites.federation().witnesses();
        try (TemporaryFolder folder = TemporaryFolder.create("quorate-manifest")) {
            Path file = folder.path().resolve("manifest");
            try (Download download = new Download(
                    sites,
                    new SiteSpeeds(),
                    wanted,
                    file,
                    PlacedFiles.unshared(),
                    passedOver -> {},
                    Download.lastTurn(sites))) {
                download.run(order, atOnce, "the manifest of dataset " + dataset.getName(), deadline);
                return Manifest.parseFrom(Files.readAllBytes(file));
            }
        } catch (IOException e) {
            throw QuorateException.refused("keep the dataset's manifest in a temporary file", e);
        }
    }

    static QuorateException removed(String name) {
        return QuorateException.refused("dataset " + name + " was removed; put its files under a new name");
    }

    /** The name's binding, if it has one. An offer cannot stand in for this, since a binding outlives its removal. */
    private Optional<Proposal> earlier(String name, Deadline deadline) {
        Deadline soon = Patience.after(sites.patience().answer()).minimum(deadline);
        CompletableFuture<Optional<RegisterClient.Proof>> removal =
                sites.meanwhile(() -> register.lookupOnce(Names.REMOVAL + name, soon));
        Optional<RegisterClient.Proof> binding = register.lookupOnce(Names.DATASET + name, soon);
        if (Sites.join(removal).isPresent()) {
            throw new QuorateException(
                    QuorateException.Kind.CONFLICT,
                    "dataset " + name + " was removed, and a name is bound only once; choose another");
        }
        return binding.map(any -> register.awaitSaved(
                        Names.DATASET + name,
                        Patience.after(sites.patience().decision()).minimum(deadline))
                .value());
    }

    private static BindDataset withFiles(BindDataset.Builder request, DatasetWitnesses.Agreement agreement) {
        return request.setManifestDigest(agreement.manifestDigest())
                .setFiles(agreement.files())
                .setTotalBytes(agreement.totalBytes())
                .build();
    }

    private Holding bind(BindDataset.Builder unfinished, DatasetWitnesses.Agreement agreement, Deadline deadline) {
        BindDataset request = withFiles(unfinished, agreement);
        RequestRules.objectionTo(request).ifPresent(reason -> {
            throw QuorateException.refused(reason);
        });
        String name = request.getName();
        Proposal proposal = Proposal.newBuilder()
                .setName(Names.DATASET + name)
                .setDataset(DatasetBinding.newBuilder()
                        .setRequest(signer.sign(
                                Request.newBuilder().setBindDataset(request).build()))
                        .addAllStatements(agreement.statements().values()))
                .build();
        Deadline soon = Patience.after(sites.patience().decision()).minimum(deadline);
        try (OfferCheck check = OfferCheck.ofDataset(sites, proposal.getName(), request.getManifestDigest())) {
            check.requireNoObjection("dataset " + name, soon);
        }
        Dataset dataset = Dataset.of(register.offer(proposal, sites.federation().sites(), "dataset " + name, soon)
                .value());
        requireSame(dataset, agreement.manifestDigest(), request.getRoot());
        requireRoot(name, dataset.root(), request.getRoot());
        return new Holding(dataset, List.copyOf(agreement.statements().keySet()), agreement.others());
    }

    /** Jobs read a dataset only under the root of its binding, so equal files elsewhere are no copy of it. */
    private static void requireRoot(String name, String boundRoot, String root) {
        if (!boundRoot.equals(root)) {
            String remedy = RequestRules.isUploadRoot(root)
                    ? "choose another name"
                    : DatasetAdvice.toAdoptCorrected(name, root);
            throw new QuorateException(
                    QuorateException.Kind.CONFLICT,
                    "dataset " + name + " is bound to other files: those under " + boundRoot
                            + ", where its jobs look for them. To use those under " + root + ", " + remedy);
        }
    }

    private static void requireSame(Dataset bound, ByteString manifestDigest, String root) {
        if (!bound.manifestDigest().equals(Digests.hex(manifestDigest))) {
            String remedy = root.equals(RequestRules.uploadRoot(manifestDigest))
                    ? "Choose another name"
                    : "To use the files that are there now, " + DatasetAdvice.toAdoptCorrected(bound.name(), root);
            throw new QuorateException(
                    QuorateException.Kind.CONFLICT,
                    "dataset " + bound.name() + " is bound to other files (" + bound.files() + " of "
                            + bound.totalBytes() + " bytes in all); `quorate dataset show " + bound.name()
                            + "` describes them. " + remedy);
        }
    }
}
