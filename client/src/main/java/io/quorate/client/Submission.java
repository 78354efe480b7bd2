package io.quorate.client;

import com.google.common.collect.Iterables;
import com.google.common.math.IntMath;
import com.google.common.math.LongMath;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.grpc.Deadline;
import io.quorate.api.HiddenFiles;
import io.quorate.api.Plan;
import io.quorate.protocol.evidence.RequestRules;
import io.quorate.protocol.evidence.Requests;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.Manifests;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.model.Signer;
import io.quorate.protocol.wire.BindDataset;
import io.quorate.protocol.wire.JobBinding;
import io.quorate.protocol.wire.Manifest;
import io.quorate.protocol.wire.Proposal;
import io.quorate.protocol.wire.Request;
import io.quorate.protocol.wire.Signed;
import io.quorate.protocol.wire.SiteView;
import io.quorate.protocol.wire.Specification;
import io.quorate.protocol.wire.SubmitJob;
import io.quorate.transport.wire.BlobDigests;
import io.quorate.transport.wire.Nothing;
import io.quorate.transport.wire.UploadPiece;
import java.math.RoundingMode;
import java.nio.file.Path;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/** One attempt to bind a job's ID. All that can be wrong with the job is found before anything is sent. */
final class Submission {
    private final Sites sites;
    private final Register register;
    private final Datasets datasets;
    private final JobRequest request;
    private final Deadline deadline;
    private final Map<ByteString, Path> blobs = new LinkedHashMap<>();
    private final Set<String> uploading = ConcurrentHashMap.newKeySet();

    Submission(Sites sites, Register register, Datasets datasets, JobRequest request, Deadline deadline) {
        this.sites = sites;
        this.register = register;
        this.datasets = datasets;
        this.request = request;
        this.deadline = deadline;
    }

    Accepted run(Signer signer) {
        List<String> through = request.via
                .map(site -> List.of(sites.get(site).name()))
                .orElse(sites.federation().sites());
        // Time must be left for the offer, which is what finds out which sites are missing.
        Deadline soon = Patience.after(sites.patience().report())
                .minimum(Deadline.after(deadline.timeRemaining(TimeUnit.MILLISECONDS) / 2, TimeUnit.MILLISECONDS));
        // These share one round trip, which also hides the loading of the jar.
        Future<Optional<Register.Proof>> earlier = sites.meanwhile(() -> register.peek(Names.JOB + request.id, soon));
        Future<Optional<Register.Proof>> removal =
                sites.meanwhile(() -> register.peek(Names.REMOVAL + request.dataset, soon));
        Future<Proposal> datasetBinding = sites.meanwhile(() -> datasets.find(request.dataset, deadline));
        Specification.Builder specification = describeCode();
        try (Canvass<SiteView> views = sites.canvass(site -> site.ask().describeSite(Nothing.getDefaultInstance()));
                Canvass<Set<ByteString>> missing = sites.canvass(this::missingBlobs)) {
            Plan plan = request.code.plan(request.parameters, request.files);
            Optional<SubmitJob> bound = Sites.join(earlier).map(Submission::jobIn);
            if (bound.isPresent()
                    && !bound.get().getSpecification().getDataset().equals(request.dataset)) {
                throw conflict(bound.get(), List.of("input"));
            }
            BindDataset dataset = Requests.datasetOf(Sites.join(datasetBinding).getDataset());
            describeInput(specification, plan, dataset);
            if (bound.isEmpty() && Sites.join(removal).isPresent()) {
                bound = Optional.of(register.lookup(Names.JOB + request.id, deadline)
                        .map(Submission::jobIn)
                        .orElseThrow(() -> Datasets.removed(request.dataset)));
            }
            if (bound.isPresent()) {
                // The number of maps follows from the other fields, so a repeat needs no manifest, which may be gone.
                Specification theirs = bound.get().getSpecification();
                requireSame(
                        bound.get(),
                        checked(specification.setMaps(theirs.getMaps()).setSplitsPerMap(theirs.getSplitsPerMap())));
                return new Accepted(bound.get(), true, List.of());
            }
            Manifest manifest = datasets.manifestOf(dataset, deadline);
            Optional<String> hiddenFiles = describeHiddenFiles(manifest);
            SubmitJob job = checked(describeMaps(specification, manifest));
            SubmitJob winner =
                    offer(signer.sign(Request.newBuilder().setSubmitJob(job).build()), through, missing);
            requireSame(winner, job);
            return new Accepted(
                    winner,
                    false,
                    Stream.of(
                                    hiddenFiles,
                                    SitesReport.of(sites.federation(), views.replies())
                                            .javaWarning())
                            .flatMap(Optional::stream)
                            .toList());
        }
    }

    /** A job on nothing but hidden files would commit an empty result, so it is refused. */
    private Optional<String> describeHiddenFiles(Manifest manifest) {
        SortedMap<String, Long> lengths = Datasets.lengthsIn(manifest);
        Optional<String> description = HiddenFiles.describe(lengths).map(Untrusted::line);
        if (description.isPresent() && lengths.keySet().stream().allMatch(HiddenFiles::isHidden)) {
            throw QuorateException.refused("dataset " + request.dataset
                    + " has nothing to read; rename its files and make a new one: " + description.get());
        }
        return description;
    }

    private Specification.Builder describeCode() {
        Specification.Builder specification = Specification.newBuilder()
                .setCodeDigest(addBlob(request.code.jar()))
                .setClassName(request.code.className());
        request.parameters.forEach((name, value) ->
                specification.addParametersBuilder().setName(name).setValue(value));
        request.files.forEach(
                (name, file) -> specification.addFilesBuilder().setName(name).setDigest(addBlob(file)));
        return specification;
    }

    private void describeInput(Specification.Builder specification, Plan plan, BindDataset dataset) {
        int stripes = chooseStripes(plan, dataset.getTotalBytes());
        int partitions = request.partitions.isPresent()
                ? IntMath.divide(request.partitions.getAsInt(), stripes, RoundingMode.CEILING)
                : Defaults.partitionsInEachStripe(dataset.getTotalBytes(), stripes);
        specification
                .setDataset(dataset.getName())
                .setManifestDigest(dataset.getManifestDigest())
                .setSplitBytes(request.splitBytes.orElse(Defaults.splitBytes(dataset.getTotalBytes())))
                .setStripes(stripes == 1 ? 0 : stripes)
                .addAllPartitions(plan.partitions(partitions));
    }

    private int chooseStripes(Plan plan, long totalBytes) {
        if (plan.stripeKey().isEmpty()) {
            if (request.stripes.orElse(1) > 1) {
                throw QuorateException.refused(
                        request.code.className() + " declares no stripe key, so it has one stripe: see Plan.stripedBy");
            }
            return 1;
        }
        // Whoever names the number of parts gets exactly so many.
        boolean namesParts = request.partitions.isPresent()
                && Iterables.getLast(plan.rounds()).fixedPartitions().isEmpty();
        IntPredicate allowed = count -> !namesParts || request.partitions.getAsInt() % count == 0;
        int stripes = request.stripes.orElseGet(() -> Defaults.stripes(totalBytes, sites.federation(), allowed));
        if (!allowed.test(stripes)) {
            throw QuorateException.refused(
                    "the number of stripes must divide the number of partitions, since each partition of this job is a part");
        }
        return stripes;
    }

    private static Specification.Builder describeMaps(Specification.Builder specification, Manifest manifest) {
        long splits = Manifests.countSplits(manifest, specification.getSplitBytes());
        int splitsPerMap =
                Defaults.splitsPerMap(splits, specification.getSplitBytes(), Math.max(1, specification.getStripes()));
        return specification
                .setSplitsPerMap(splitsPerMap == 1 ? 0 : splitsPerMap)
                .setMaps(Ints.saturatedCast(LongMath.divide(splits, splitsPerMap, RoundingMode.CEILING)));
    }

    private ByteString addBlob(Path file) {
        ByteString digest = Optional.ofNullable(request.hashed.get(file)).orElseGet(() -> HashedFile.read(file)).sha256;
        blobs.put(digest, file);
        return digest;
    }

    private SubmitJob checked(Specification.Builder specification) {
        SubmitJob job = request.options
                .clone()
                .setId(request.id)
                .setSpecification(specification)
                .build();
        RequestRules.objectionTo(job, sites.federation()).ifPresent(reason -> {
            throw QuorateException.refused(reason);
        });
        return job;
    }

    /** The uploads go on beside the offer: a site that still lacks the code would have to fetch it from a peer. */
    private SubmitJob offer(Signed signed, List<String> through, Canvass<Set<ByteString>> missing) {
        Proposal proposal = Proposal.newBuilder()
                .setName(Names.JOB + request.id)
                .setJob(JobBinding.newBuilder().setRequest(signed))
                .build();
        int quorum = sites.federation().quorum();
        try (Canvass<Boolean> uploads = sites.canvass(site -> uploadMissingBlobs(site, missing));
                WaitReporter unused =
                        WaitReporter.start(sites, "the code of job " + request.id, uploads, "still receiving it")) {
            Replies<Boolean> uploaded = uploads.await(so -> so.answers().size() >= quorum, deadline);
            if (uploaded.answers().size() < quorum) {
                throw uploaded.shortfall("job " + request.id, quorum, sites.federation());
            }
            if (uploaded.answers().containsValue(true)) {
                uploads.await(Replies::allHeard, Patience.after(sites.patience().grace()));
            }
            return jobIn(register.offer(proposal, through, "job " + request.id, deadline));
        }
    }

    private Set<ByteString> missingBlobs(Site site) {
        Set<ByteString> missing = new LinkedHashSet<>(blobs.keySet());
        missing.retainAll(site.files()
                .withDeadline(Patience.after(sites.patience().answer()))
                .missingBlobs(
                        BlobDigests.newBuilder().addAllDigests(blobs.keySet()).build())
                .getDigestsList());
        return missing;
    }

    /** Whether there were any. A site is asked again what it lacks only after an upload has broken. */
    private boolean uploadMissingBlobs(Site site, Canvass<Set<ByteString>> asked) {
        Map<String, Set<ByteString>> known =
                asked.await(so -> so.isHeard(site.name()), deadline).answers();
        Set<ByteString> missing = uploading.add(site.name()) && known.containsKey(site.name())
                ? known.get(site.name())
                : missingBlobs(site);
        if (missing.isEmpty()) {
            return false;
        }
        try (Upload upload = new Upload(site)) {
            missing.forEach(digest -> upload.send(UploadPiece.newBuilder().setBlob(digest), blobs.get(digest)));
            upload.finish();
        }
        return true;
    }

    private static SubmitJob jobIn(Register.Proof proof) {
        return Requests.submitOf(proof.value().getJob());
    }

    private static void requireSame(SubmitJob bound, SubmitJob submitted) {
        Specification theirs = bound.getSpecification();
        Specification ours = submitted.getSpecification();
        if (theirs.equals(ours)) {
            return;
        }
        Map<String, Function<Specification, Object>> aspects = new LinkedHashMap<>();
        aspects.put("input", Specification::getDataset);
        aspects.put("jar", Specification::getCodeDigest);
        aspects.put("class", Specification::getClassName);
        aspects.put("parameters", Specification::getParametersList);
        aspects.put("shipped files", Specification::getFilesList);
        aspects.put("split size", Specification::getSplitBytes);
        aspects.put("stripes", Specification::getStripes);
        aspects.put("partitions", Specification::getPartitionsList);
        aspects.values().removeIf(aspect -> aspect.apply(theirs).equals(aspect.apply(ours)));
        throw conflict(bound, aspects.keySet());
    }

    /** Two compilers make different jars of one source, and nothing shows a client that they compute alike. */
    private static String hint(Specification bound, Collection<String> differences) {
        return List.copyOf(differences).equals(List.of("jar"))
                ? "If this is a repeat from another build (the bound jar is " + Digests.hex(bound.getCodeDigest())
                        + "; see `quorate --version`), the job needs no repeating. "
                : "";
    }

    private static QuorateException conflict(SubmitJob bound, Collection<String> differences) {
        Specification specification = bound.getSpecification();
        return new QuorateException(
                QuorateException.Kind.CONFLICT,
                "job " + bound.getId() + " is bound to " + Untrusted.line(specification.getClassName())
                        + " on dataset " + specification.getDataset() + " (splits of " + specification.getSplitBytes()
                        + " bytes, partitions " + specification.getPartitionsList() + "), and yours differs in: "
                        + String.join(", ", differences) + ". " + hint(specification, differences) + "`quorate get "
                        + bound.getId()
                        + " DIR` fetches that job's result; submit yours under another ID");
    }
}
