package io.quorate.client;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.grpc.Deadline;
import io.quorate.api.HiddenFiles;
import io.quorate.protocol.evidence.Limits;
import io.quorate.protocol.evidence.RequestRules;
import io.quorate.protocol.evidence.Requests;
import io.quorate.protocol.model.ClientRole;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.Hasher;
import io.quorate.protocol.model.JobInputs;
import io.quorate.protocol.model.Layouts;
import io.quorate.protocol.model.Levels;
import io.quorate.protocol.model.MapPacking;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.model.Nights;
import io.quorate.protocol.model.Priority;
import io.quorate.protocol.model.Signer;
import io.quorate.protocol.model.Stripes;
import io.quorate.protocol.wire.BindDataset;
import io.quorate.protocol.wire.JobBinding;
import io.quorate.protocol.wire.Proposal;
import io.quorate.protocol.wire.Request;
import io.quorate.protocol.wire.SaltSeed;
import io.quorate.protocol.wire.Signed;
import io.quorate.protocol.wire.SiteView;
import io.quorate.protocol.wire.Specification;
import io.quorate.protocol.wire.SubmitJob;
import io.quorate.transport.wire.Nothing;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;

/** One attempt to bind a job's ID. All that can be wrong with the job is found before anything is sent. */
final class Submission {
    private final Sites sites;
    private final RegisterClient register;
    private final Datasets datasets;
    private final Signer signer;
    private final JobRequest request;
    private final Optional<Deadline> callersDeadline;
    private final Deadline deadline;
    private final List<String> warnings = new ArrayList<>();
    private final List<SubmitJob> offered = new ArrayList<>();
    private final Set<String> uploading = ConcurrentHashMap.newKeySet();

    Submission(
            Sites sites,
            RegisterClient register,
            Datasets datasets,
            Signer signer,
            JobRequest request,
            Optional<Deadline> callersDeadline) {
        this.sites = sites;
        this.register = register;
        this.datasets = datasets;
        this.signer = signer;
        this.request = request;
        this.callersDeadline = callersDeadline;
        this.deadline =
                callersDeadline.orElseGet(() -> Patience.after(sites.patience().restart()));
    }

    Accepted run() {
        List<String> through = request.via
                .map(site -> List.of(sites.get(site).name()))
                .orElse(sites.federation().sites());
        // Time must be left for the offer, which is what finds out which sites are missing.
        Deadline soon = Patience.after(sites.patience().report())
                .minimum(Deadline.after(deadline.timeRemaining(TimeUnit.MILLISECONDS) / 2, TimeUnit.MILLISECONDS));
        // These share one round trip, which also hides the loading of the jar.
        Future<Optional<RegisterClient.Proof>> earlier =
                sites.meanwhile(() -> register.peek(Names.JOB + request.id, soon));
        Supplier<List<Optional<String>>> removals = askForEach(
                request.datasets,
                name -> register.peek(Names.REMOVAL + name, soon).map(proof -> name));
        Supplier<List<BindDataset>> bindings = askForEach(
                request.datasets,
                name -> Requests.datasetOf(datasets.find(name, deadline).getDataset()));
        JobProgram program = new JobProgram(request, sites.federation(), callersDeadline);
        try (QuorumCall<SiteView> views =
                        sites.quorumCall(site -> site.ask().describeSite(Nothing.getDefaultInstance()));
                QuorumCall<Set<ByteString>> missing = sites.quorumCall(program::missingAt);
                OfferCheck early = OfferCheck.ofAmpleJob(sites, Names.JOB + request.id, request.datasets)) {
            program.check();
            Optional<RegisterClient.Proof> bound = Sites.join(earlier);
            if (bound.isPresent()
                    && !JobInputs.names(jobIn(bound.get()).getSpecification()).equals(request.datasets)) {
                throw conflict(jobIn(bound.get()), List.of("input"));
            }
            List<BindDataset> inputs = bindings.get();
            if (bound.isPresent()) {
                return repeatOf(bound.get(), program);
            }
            JoinedInput input;
            SubmitJob job;
            try {
                removals.get().stream().flatMap(Optional::stream).findFirst().ifPresent(name -> {
                    throw Datasets.removed(name);
                });
                input = new JoinedInput(
                        inputs,
                        askForEach(inputs, each -> datasets.manifestOf(each, deadline))
                                .get());
                job = plan(program, views, soon, input);
            } catch (QuorateException obstacle) {
                if (deadline.isExpired()) {
                    throw obstacle;
                }
                // The quick look may have missed the binding.
                Deadline patience = Patience.after(sites.patience().answer()).minimum(deadline);
                return repeatOf(
                        register.lookup(Names.JOB + request.id, patience).orElseThrow(() -> obstacle), program);
            }
            RegisterClient.Proof winner;
            try {
                winner = offer(job, program, through, views, missing, early);
            } catch (QuorateException failure) {
                winner = offer(smallerThan(job, failure, program, input), program, through, views, missing, early);
            }
            requireSame(winner, program);
            SitesReport.of(sites.federation(), views.replies()).javaWarning().ifPresent(warnings::add);
            return new Accepted(jobIn(winner), !offered.contains(jobIn(winner)), List.copyOf(warnings));
        }
    }

    /** Asks about all at once. The supplier waits for the answers. */
    private <T, R> Supplier<List<R>> askForEach(List<T> subjects, Function<T, R> question) {
        List<CompletableFuture<R>> answers = subjects.stream()
                .map(subject -> sites.meanwhile(() -> question.apply(subject)))
                .toList();
        return () -> answers.stream().map(Sites::join).toList();
    }

    /** A repeat needs no manifest, which may be gone. */
    private Accepted repeatOf(RegisterClient.Proof bound, JobProgram program) {
        // They may speak of a plan that was given up.
        warnings.clear();
        requireSame(bound, program);
        var unused = register.awaitSaved(Names.JOB + request.id, deadline);
        return new Accepted(jobIn(bound), true, List.copyOf(warnings));
    }

    private SubmitJob plan(JobProgram program, QuorumCall<SiteView> views, Deadline soon, JoinedInput input) {
        if (request.code.imitatesBuiltIn()) {
            throw QuorateException.refused(
                    request.code.className() + " is the name of a built-in job, but " + request.code.jar()
                            + " is not this release's jar of them; rename your class, or use --job or --mapper");
        }
        for (int index = 0; index < request.datasets.size(); index++) {
            SortedMap<String, Long> lengths =
                    Datasets.lengthsIn(input.manifests().get(index));
            describeHiddenFiles(request.datasets.get(index), lengths).ifPresent(warnings::add);
            TemporaryFiles.checkInput(request.code.className(), request.datasets.get(index), lengths.keySet())
                    .ifPresent(warnings::add);
            UnreadFiles.refuseIfPayments(request.code.className(), lengths);
            String dataset = request.datasets.get(index);
            TableLogs.refuse(
                    "dataset " + dataset,
                    lengths.keySet(),
                    path -> !HiddenFiles.isHidden(path) && request.isRead.test(dataset, path));
        }
        LevelInForce level = new LevelInForce(sites, views, deadline);
        program.keepTo(level);
        SubmitJob job = auditing(program, input)
                .or(() -> reusing(program, views, soon, input))
                .orElseGet(() -> describe(program, program.layoutFor(input.totalBytes(), input.files()), input))
                .build();
        RequestRules.objectionTo(job, sites.federation()).ifPresent(reason -> {
            throw QuorateException.refused(reason);
        });
        level.requireApiOf(request.code.classPath(request.files), "job " + request.id);
        return job;
    }

    /**
     * Only the sites know how many tasks they have memory for. If they refuse a job in a kept layout, this is the job
     * that would have been offered without it. Any other failure is thrown again.
     */
    private SubmitJob smallerThan(SubmitJob job, QuorateException failure, JobProgram program, JoinedInput input) {
        if (failure.kind() != QuorateException.Kind.REFUSED) {
            throw failure;
        }
        SubmitJob plain = describe(program, program.layoutFor(input.totalBytes(), input.files()), input)
                .build();
        if (RequestRules.objectionTo(plain, sites.federation()).isPresent()
                || new Stripes(plain.getSpecification()).tasks() >= new Stripes(job.getSpecification()).tasks()) {
            throw failure;
        }
        warnings.add("the kept maps are not used, because with their layout " + failure.getMessage());
        return plain;
    }

    /** A job that is to reuse nothing, in the layout of the earlier job that it computes again, if there is one. */
    private Optional<SubmitJob.Builder> auditing(JobProgram program, JoinedInput input) {
        if (!request.options.getNoReuse()) {
            return Optional.empty();
        }
        Specification unprepared = describe(program, program.layoutFor(input.totalBytes(), input.files()), input)
                .getSpecification();
        Future<SortedMap<String, Proposal>> outcomes = sites.meanwhile(() -> register.list(Names.OUTCOME, deadline));
        String client = signer.sign(SaltSeed.getDefaultInstance()).getSigner();
        List<SubmitJob> earlier = AuditedJobs.findAmong(
                register.list(Names.JOB, deadline).values(), Sites.join(outcomes), client, program, unprepared);
        if (earlier.isEmpty()) {
            return Optional.empty();
        }
        SubmitJob audited = earlier.get(0);
        earlier.stream()
                .filter(other -> !other.getSpecification().equals(audited.getSpecification()))
                .findFirst()
                .ifPresent(other -> warnings.add("compare the result digest with that of job " + audited.getId()
                        + "; job " + other.getId() + " ran the same command in another layout"));
        return Optional.of(request.options
                .clone()
                .setId(request.id)
                .setSpecification(program.with(Layouts.brief(audited.getSpecification()))));
    }

    /**
     * The job with the layout that map outputs are kept for, and at the sites that keep them, if the options allow it. A job
     * that is to reuse nothing takes only the layout, so that its parts are those of a job that does.
     */
    private Optional<SubmitJob.Builder> reusing(
            JobProgram program, QuorumCall<SiteView> views, Deadline soon, JoinedInput input) {
        if (input.datasets().size() > 1) {
            return Optional.empty();
        }
        Optional<KeptLayouts.Layout> found = KeptLayouts.await(
                        views,
                        sites.federation(),
                        KeptLayouts.isFor(input.datasets().get(0)),
                        soon)
                .choose(program, KeptLayouts.Layout::hasOutputs, this::warnOfUnusedMaps);
        if (found.isEmpty()) {
            return Optional.empty();
        }
        Specification layout = program.with(found.get().brief(), input.files());
        if (program.hasOutgrown(layout, input.totalBytes(), input.files())
                || input.totalBytes() / layout.getSplitBytes() > Limits.MAX_TASKS
                || MapPacking.countMaps(input.files(), layout) > RequestRules.mostMaps(layout)) {
            warnOfUnusedMaps(
                    "the kept maps are not used, because they were laid out for far less input; next time, give"
                            + " `quorate prepare` the option --expect-size");
            return Optional.empty();
        }
        SubmitJob.Builder job = describe(program, layout, input);
        found.get().assignment().filter(any -> !request.options.getNoReuse()).ifPresent(kept -> {
            if (Assignments.agrees(kept, request.options)) {
                job.setAssignment(kept);
            } else {
                warnings.add("some kept maps will not be used, because the options choose other sites than "
                        + String.join(", ", kept.getOrderList().subList(0, kept.getSharingSites()))
                        + ", in that order");
            }
        });
        return Optional.of(job);
    }

    private void warnOfUnusedMaps(String warning) {
        if (!request.options.getNoReuse()) {
            warnings.add(warning);
        }
    }

    private SubmitJob.Builder describe(JobProgram program, Specification layout, JoinedInput input) {
        long maps = MapPacking.countMaps(input.files(), layout);
        Specification.Builder job = input.namedIn(layout).setMaps(Ints.saturatedCast(maps));
        if (program.hasFolders()) {
            job.setFolderSalt(saltOf(job.build()));
        }
        return request.options
                .clone()
                .setId(request.id)
                .setSpecification(job)
                .addAllWithoutBanks(Nights.banksMissingFrom(input.datasets()));
    }

    /** It takes this client's key to work it out. Unlike a random salt, it leaves a rerun with the same result digest. */
    private ByteString saltOf(Specification job) {
        Hasher seed = new Hasher("quorate salt").add(job.getClassName());
        JobInputs.manifests(job).forEach(seed::add);
        return Digests.sha256(
                signer.sign(SaltSeed.newBuilder().setDigest(seed.finish()).build())
                        .getSignature());
    }

    /** A job on nothing but hidden files would commit an empty result, so it is refused. */
    private Optional<String> describeHiddenFiles(String dataset, SortedMap<String, Long> lengths) {
        Optional<String> description = HiddenFiles.describe(lengths).map(Untrusted::line);
        if (description.isPresent() && lengths.keySet().stream().allMatch(HiddenFiles::isHidden)) {
            throw QuorateException.refused("dataset " + dataset
                    + " has nothing to read; rename its files and make a new one: " + description.get());
        }
        return description.map(words -> request.datasets.size() == 1 ? words : "in dataset " + dataset + ", " + words);
    }

    /** The uploads go on beside the offer: a site that still lacks the code would have to fetch it from a peer. */
    private RegisterClient.Proof offer(
            SubmitJob job,
            JobProgram program,
            List<String> through,
            QuorumCall<SiteView> views,
            QuorumCall<Set<ByteString>> missing,
            OfferCheck early) {
        boolean asOperator = Priority.of(job.getPriority()).role() == ClientRole.OPERATE;
        SubmitJob dated =
                job.toBuilder().setSubmittedAtMillis(System.currentTimeMillis()).build();
        offered.add(dated);
        Signed signed = signer.sign(Request.newBuilder()
                .setAsOperator(asOperator)
                .setSubmitJob(dated)
                .build());
        Proposal proposal = Proposal.newBuilder()
                .setName(Names.JOB + request.id)
                .setJob(JobBinding.newBuilder().setRequest(signed))
                .build();
        int quorum = sites.federation().quorum();
        if (asOperator && RoleCheck.countConfirming(views.replies(), ClientRole.OPERATE) < quorum) {
            Replies<SiteView> roles =
                    RoleCheck.ask(sites, signed.getSigner(), ClientRole.OPERATE, "job " + request.id, deadline);
            if (roles.answers().size() < quorum) {
                throw roles.shortfall("job " + request.id, quorum, sites.federation());
            }
        }
        try (QuorumCall<Boolean> uploads = sites.quorumCall(site -> uploadMissingBlobs(site, program, missing));
                WaitReporter unused =
                        WaitReporter.start(sites, "the code of job " + request.id, uploads, "still receiving it")) {
            Replies<Boolean> uploaded = uploads.await(so -> so.answers().size() >= quorum, deadline);
            if (missing.replies().answers().size() >= quorum) {
                uploaded = uploads.await(so -> so.answers().size() >= quorum, deadlineForLiveQuorum());
            }
            if (uploaded.answers().size() < quorum) {
                throw uploaded.shortfall("job " + request.id, quorum, sites.federation());
            }
            if (uploaded.answers().containsValue(true)) {
                uploads.await(Replies::allHeard, Patience.after(sites.patience().grace()));
            }
            Deadline decided = deadlineForLiveQuorum();
            if (!early.covers(job.getSpecification(), decided)) {
                try (OfferCheck exact = OfferCheck.ofJob(sites, proposal.getName(), job.getSpecification())) {
                    exact.requireNoObjection("job " + request.id, decided);
                }
            }
            return register.offer(
                    job.getSupersedesCount() == 0 ? proposal : inTime(signed, through, decided),
                    through,
                    "job " + request.id,
                    decided);
        }
    }

    /** A correction replaces a result, so a liar must not be able to have it bound long after this client has given up. */
    private Proposal inTime(Signed plain, List<String> through, Deadline decided) {
        String subject = "job " + request.id;
        int quorum = sites.federation().quorum();
        try (Moments moments = new Moments(sites, plain.getSigner(), ClientRole.SUBMIT, subject)) {
            Replies<SiteView> replies = moments.ask(decided);
            if (replies.answers().size() < quorum) {
                throw replies.shortfall(subject, quorum, sites.federation());
            }
            Signed signed = moments.showLevel(Levels.OF_DATED_JOBS)
                    ? new TimelySigning(sites, register, signer, through, subject, () -> decided)
                            .sign(Requests.read(plain), moments)
                    : plain;
            return Requests.effectOf(signed).orElseThrow();
        }
    }

    private Deadline deadlineForLiveQuorum() {
        return callersDeadline.orElseGet(() -> Patience.after(sites.patience().decision()));
    }

    /** Whether there were any. A site is asked again what it lacks only after an upload has broken. */
    private boolean uploadMissingBlobs(SiteConnection site, JobProgram program, QuorumCall<Set<ByteString>> asked) {
        Map<String, Set<ByteString>> known =
                asked.await(so -> so.isHeard(site.name()), deadline).answers();
        Set<ByteString> missing = uploading.add(site.name()) && known.containsKey(site.name())
                ? known.get(site.name())
                : program.missingAt(site);
        program.upload(site, missing);
        return !missing.isEmpty();
    }

    private static SubmitJob jobIn(RegisterClient.Proof proof) {
        return Requests.submitOf(proof.value().getJob());
    }

    /** What the options leave open may be anything, so a repeat is the same job whatever the sites keep by then. */
    private void requireSame(RegisterClient.Proof binding, JobProgram program) {
        SubmitJob bound = jobIn(binding);
        List<String> differences = new ArrayList<>(program.differencesFromBound(bound.getSpecification()));
        if (!JobInputs.names(bound.getSpecification()).equals(request.datasets)) {
            differences.add(0, "input");
        }
        boolean isAskedAlike = differences.equals(List.of("jar")) || (!differences.isEmpty() && hasSameIntent(bound));
        if (isAskedAlike && request.code.isBuiltIn() && isOwn(binding)) {
            warnOfAnotherBuild(bound);
        } else if (!differences.isEmpty()) {
            throw conflict(bound, differences);
        }
        bound.getSpecification().getParametersList().stream()
                .filter(each -> request.incidental.contains(each.getName())
                        && !each.getName().equals(Intent.PARAMETER)
                        && !each.getValue().equals(request.parameters.get(each.getName())))
                .forEach(each -> warnings.add("job " + request.id + " was first submitted with " + each.getName() + " "
                        + Untrusted.line(each.getValue()) + ", and its tasks see that; for another, use another ID"));
    }

    /** This client's job of the request's intent, if another build has submitted it. The request needs no plan for this. */
    Optional<Accepted> findFromAnotherBuild() {
        if (!Names.isValid(request.id)) {
            return Optional.empty();
        }
        Deadline soon = Patience.after(sites.patience().report()).minimum(deadline);
        return register.peek(Names.JOB + request.id, soon)
                .filter(binding -> hasSameIntent(jobIn(binding)) && request.code.isBuiltIn() && isOwn(binding))
                .map(Submission::jobIn)
                .filter(job ->
                        !job.getSpecification().getCodeDigest().equals(HashedFile.read(request.code.jar()).sha256))
                .map(job -> {
                    warnOfAnotherBuild(job);
                    var unused = register.awaitSaved(Names.JOB + request.id, deadline);
                    return new Accepted(job, true, List.copyOf(warnings));
                });
    }

    private boolean hasSameIntent(SubmitJob bound) {
        return bound.getSpecification().getClassName().equals(request.code.className())
                && request.intent
                        .filter(asked -> asked.isOf(bound.getSpecification()))
                        .isPresent();
    }

    private void warnOfAnotherBuild(SubmitJob bound) {
        warnings.add("you submitted job " + request.id + " from another build of Quorate, and its result is that"
                + " build's (jar " + Digests.hex(bound.getSpecification().getCodeDigest())
                + "); to compute it with this one, use another ID");
    }

    /** This client binds no imitation of a built-in job. Another may, to have its result taken for the real one. */
    private boolean isOwn(RegisterClient.Proof binding) {
        String self = signer.sign(Request.getDefaultInstance()).getSigner();
        return binding.value().getJob().getRequest().getSigner().equals(self);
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
                        + " on dataset " + JobInputs.describe(specification) + " (splits of "
                        + specification.getSplitBytes()
                        + " bytes, partitions " + specification.getPartitionsList() + "), and yours differs in: "
                        + String.join(", ", differences) + ". " + hint(specification, differences) + "`quorate get "
                        + bound.getId()
                        + " DIR` fetches that job's result; submit yours under another ID");
    }
}
