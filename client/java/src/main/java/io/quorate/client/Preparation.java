package io.quorate.client;

import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import com.google.common.math.LongMath;
import com.google.protobuf.ByteString;
import io.grpc.Deadline;
import io.quorate.protocol.evidence.Limits;
import io.quorate.protocol.evidence.RequestRules;
import io.quorate.protocol.model.Federation;
import io.quorate.protocol.model.Priority;
import io.quorate.protocol.model.StripeOrders;
import io.quorate.protocol.wire.CutStripes;
import io.quorate.protocol.wire.FileVerdicts;
import io.quorate.protocol.wire.ManifestFile;
import io.quorate.protocol.wire.PrepareFiles;
import io.quorate.protocol.wire.SiteAssignment;
import io.quorate.protocol.wire.SiteView;
import io.quorate.protocol.wire.Specification;
import io.quorate.protocol.wire.StripesCut;
import io.quorate.transport.wire.Deliveries;
import io.quorate.transport.wire.FileSample;
import io.quorate.transport.wire.Nothing;
import io.quorate.transport.wire.SurveyReply;
import io.quorate.transport.wire.SurveyRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * One call to hash and map what has arrived under a root. It takes the layout that f+1 sites remember, or else fixes a new
 * one, and sends all of it to every site. So the client keeps no state, and a site that has forgotten the layout joins again.
 */
final class Preparation {
    /** Unless the caller knows better, a night is taken to grow to so many times what has arrived, and to this size. */
    private static final int ASSUMED_GROWTH = 4;

    private static final long LEAST_ASSUMED_BYTES = 4L << 30;

    /** If so much input leaves a stripe empty, its keys really are alike. */
    private static final long AMPLE_SAMPLE_BYTES = 1 << 20;

    /** A sample takes seconds, but may have to wait for a cold engine or for an earlier call. */
    private static final Duration LONGEST_SAMPLE = Duration.ofMinutes(5);

    private final Sites sites;
    private final Federation federation;
    private final String root;
    private final JobRequest request;
    private final JobProgram program;
    private final Deadline deadline;
    private final List<String> warnings = new ArrayList<>();
    private final SortedMap<String, FileVerdicts> verdicts = new ConcurrentSkipListMap<>();
    /** The sites that were seen to have the job's code during this call, and have failed no request since. */
    private final Set<String> haveCode = ConcurrentHashMap.newKeySet();

    /** Whether the files that have arrived have too few keys to cut the stripes. */
    private boolean hasTooFewKeys;

    Preparation(Sites sites, String root, JobRequest request, Deadline deadline) {
        this.sites = sites;
        this.federation = sites.federation();
        this.root = root;
        this.request = request;
        this.program = new JobProgram(request, federation, Optional.of(deadline));
        this.deadline = deadline;
    }

    PreparedInput run() {
        requireNo(RequestRules.objectionToSites(request.options.build(), federation));
        program.check();
        requireNo(RequestRules.objectionToLayout(program.layoutFor(LEAST_ASSUMED_BYTES)));
        DeliveryNotices notices = new DeliveryNotices(sites, root);
        // Four questions share one round trip, though only a root's first call needs the samples.
        try (QuorumCall<SiteView> views =
                        sites.quorumCall(site -> site.ask().describeSite(Nothing.getDefaultInstance()));
                QuorumCall<Boolean> unused =
                        sites.quorumCall(site -> program.missingAt(site).isEmpty() && haveCode.add(site.name()));
                QuorumCall<FileSample> samples = sites.quorumCall(site -> site.files()
                        .sampleFiles(SurveyRequest.newBuilder().setRoot(root).build()));
                QuorumCall<Deliveries> told = notices.ask()) {
            var unusedEnd = CompletableFuture.runAsync(() -> warnOfLargeCompressedFiles(samples), sites.threads());
            Replies<SiteView> seen = awaitEnough(views, so -> false);
            LevelInForce level = new LevelInForce(sites, views, deadline);
            level.requireApiOf(request.code.classPath(request.files), "the job");
            program.keepTo(level);
            PreparedInput prepared = run(seen, samples);
            notices.reportPrepared(
                    request.code.className(),
                    List.copyOf(verdicts.values()),
                    told.replies().answers().values());
            return prepared;
        }
    }

    private PreparedInput run(Replies<SiteView> views, QuorumCall<FileSample> samples) {
        Optional<KeptLayouts.Layout> kept = KeptLayouts.in(
                        views.answers(),
                        federation,
                        each -> each.getPreparedRoot().equals(root))
                .choose(program, any -> true, warnings::add);
        Optional<Specification> layout = kept.map(each -> program.with(each.brief()))
                .or(() -> fixLayout(awaitEnough(samples, this::areAlike).answers()));
        DatasetWitnesses surveys = new DatasetWitnesses(
                sites, root, DatasetWitnesses.Reading.NEW_FILES, Priority.of(request.options.getPriority()));
        if (layout.isEmpty() && !(hasTooFewKeys && program.judgesFiles())) {
            return new PreparedInput(layout, surveys.hashEverywhere(deadline), InvalidFiles.NONE, warnings);
        }
        // A file without a valid line has no keys, so the files are judged even if their maps cannot be kept yet.
        PrepareFiles files = PrepareFiles.newBuilder()
                .setRoot(root)
                .setSpecification(
                        program.forPreparation(layout.orElseGet(() -> program.layoutFor(LEAST_ASSUMED_BYTES, 1))))
                .setMaxRejected(program.rejectLimit())
                .setPriority(request.options.getPriority())
                .setChecksums(request.checksums)
                .setKeepNothing(layout.isEmpty())
                .build();
        List<String> ready = views.answers().keySet().stream()
                .filter(site -> views.answers().get(site).getImpediment().isEmpty())
                .toList();
        SiteAssignment assignment = Assignments.with(
                kept.flatMap(KeptLayouts.Layout::assignment)
                        .orElseGet(() -> Assignments.first(root, ready, federation)),
                request.options);
        Hashing hashing = surveys.prepareEverywhere(site -> prepare(site, files, assignment), this::letGoOn, deadline);
        InvalidFiles invalid = program.judgesFiles()
                ? InvalidFiles.agreedIn(new TreeMap<>(verdicts), federation.witnesses(), warnings::add)
                : InvalidFiles.NONE;
        return new PreparedInput(layout, hashing, invalid, warnings);
    }

    /** A site that misses this stops when the call ends, and keeps the files that it has finished. */
    private void letGoOn(List<String> late) {
        PrepareFiles notice = PrepareFiles.newBuilder()
                .setRoot(root)
                .setPriority(request.options.getPriority())
                .setLetGoOn(true)
                .build();
        try (QuorumCall<SurveyReply> told =
                sites.quorumCall(late, site -> site.files().prepare(notice))) {
            told.await(
                    Replies::allHeard, Patience.after(sites.patience().report()).minimum(deadline));
        }
    }

    private void warnOfLargeCompressedFiles(QuorumCall<FileSample> samples) {
        Replies<FileSample> replies = samples.await(
                so -> so.allHeard() || so.answers().size() >= sites.allButFaulty(),
                Patience.after(sites.patience().answer()).minimum(deadline));
        if (replies.answers().size() >= federation.witnesses()) {
            LargeCompressedFiles.warningAbout(replies.answers().values(), federation.witnesses())
                    .ifPresent(sites.waitListener());
        }
    }

    private static void requireNo(Optional<String> objection) {
        if (objection.isPresent()) {
            throw QuorateException.refused(objection.get());
        }
    }

    /** If 2f+1 sites have the same files, those are the ones to sample. */
    private boolean areAlike(Replies<FileSample> samples) {
        return Claims.sharedBy(samples.answers(), federation.correctMajority()).isPresent();
    }

    /**
     * With fewer than f+1 answers, nothing could be agreed. Sites that refuse are not waited for, nor are f silent ones.
     *
     * @param needsNoMore whether the last sites need not even get a moment's grace
     */
    private <T> Replies<T> awaitEnough(QuorumCall<T> quorumCall, Predicate<Replies<T>> needsNoMore) {
        quorumCall.await(
                so -> so.answers().size() + so.refusals().size() >= sites.allButFaulty(),
                Patience.after(sites.patience().answer()).minimum(deadline));
        Replies<T> replies = quorumCall.await(
                needsNoMore.or(Replies::allHeard), quorumCall.grace().minimum(deadline));
        if (replies.answers().size() < federation.witnesses()) {
            throw replies.shortfall("the folder " + root, federation.witnesses(), federation);
        }
        return replies;
    }

    /** A site that has lost the code meanwhile fails the request, and is sent the code before the next try. */
    private <T> T withCode(SiteConnection site, Supplier<T> call) {
        if (!haveCode.remove(site.name())) {
            program.upload(site, program.missingAt(site));
        }
        T answer = call.get();
        haveCode.add(site.name());
        return answer;
    }

    private SurveyReply prepare(SiteConnection site, PrepareFiles common, SiteAssignment assignment) {
        int stripes = Math.max(1, common.getSpecification().getStripes());
        StripeOrders keepers = new StripeOrders(assignment, assignment.getKeepers(), stripes);
        PrepareFiles.Builder files = common.toBuilder().setNote(assignment.toByteString());
        IntStream.range(0, stripes)
                .filter(stripe -> keepers.active(stripe).contains(site.name()))
                .forEach(files::addStripes);
        SurveyReply reply = withCode(site, () -> site.files().prepare(files.build()));
        if (reply.getPrepared().hasVerdicts()) {
            verdicts.put(site.name(), reply.getPrepared().getVerdicts());
        }
        return reply;
    }

    /** Empty if the sites do not agree on where the stripes start. The next call tries again. */
    private Optional<Specification> fixLayout(SortedMap<String, FileSample> samples) {
        long arrivedBytes =
                Claims.reachedBy(samples.values().stream().map(FileSample::getTotalBytes), federation.witnesses());
        Specification layout = program.layoutToPrepare(request.expectedBytes.orElse(
                Math.max(LEAST_ASSUMED_BYTES, LongMath.saturatedMultiply(ASSUMED_GROWTH, arrivedBytes))));
        if (layout.getStripes() < 2) {
            return Optional.of(layout);
        }
        List<ManifestFile> files = commonFiles(samples.values(), federation.correctMajority());
        if (files.isEmpty()) {
            warnings.add("nothing is mapped yet, because too few sites have the same files under " + root);
            return Optional.empty();
        }
        Optional<List<ByteString>> starts = cut(CutStripes.newBuilder()
                .setRoot(root)
                .setSpecification(layout)
                .setPriority(request.options.getPriority())
                .addAllFiles(files)
                .build());
        // However large the invalid files are, they say nothing about the keys of the night.
        hasTooFewKeys = starts.filter(cuts -> isPremature(cuts, files)
                        || (program.judgesFiles() && cuts.stream().allMatch(ByteString::isEmpty)))
                .isPresent();
        if (hasTooFewKeys) {
            warnings.add("nothing is mapped yet, because too little has arrived under " + root + " to cut the stripes");
            return Optional.empty();
        }
        return starts.map(cuts -> layout.toBuilder().addAllStripeStarts(cuts).build());
    }

    /** A file that has only begun to arrive has too few keys to give each stripe one. The cuts would last all night. */
    static boolean isPremature(List<ByteString> starts, List<ManifestFile> sample) {
        return starts.stream().filter(start -> !start.isEmpty()).distinct().count() < starts.size()
                && bytesOf(sample) < AMPLE_SAMPLE_BYTES;
    }

    private static long bytesOf(List<ManifestFile> files) {
        return files.stream().map(ManifestFile::getLengthBytes).reduce(0L, LongMath::saturatedAdd);
    }

    /**
     * The files that the best supplied sites all have. Among 2f+1 such sites, f+1 correct ones can sample them, and a liar
     * that reports few files is left out. A file that is still growing counts as far as all of them have it.
     * None if that is little though f+1 sites have plenty: while one site is behind, a liar is among the best supplied.
     */
    static List<ManifestFile> commonFiles(Collection<FileSample> samples, int holders) {
        int needed = Math.min(holders, samples.size());
        List<Map<String, Long>> copies = samples.stream()
                .map(sample -> sample.getFilesList().stream()
                        .limit(Limits.MAX_SAMPLED_FILES)
                        .collect(Collectors.toMap(ManifestFile::getPath, ManifestFile::getLengthBytes, Math::min)))
                .toList();
        SortedMap<String, Long> usual = reachedBy(copies, needed);
        List<Map<String, Long>> best = copies.stream()
                .collect(Comparators.greatest(
                        needed,
                        Comparator.comparingLong((Map<String, Long> copy) -> usual.keySet().stream()
                                .mapToLong(path -> Math.max(0, Math.min(usual.get(path), copy.getOrDefault(path, 0L))))
                                .sum())));
        List<ManifestFile> common = reachedBy(best, needed).entrySet().stream()
                .map(file -> ManifestFile.newBuilder()
                        .setPath(file.getKey())
                        .setLengthBytes(file.getValue())
                        .build())
                .toList();
        long plenty = Claims.reachedBy(samples.stream().map(sample -> bytesOf(sample.getFilesList())), holders / 2 + 1);
        return bytesOf(common) < AMPLE_SAMPLE_BYTES && plenty >= AMPLE_SAMPLE_BYTES ? List.of() : common;
    }

    /** How far so many of the copies have each file. */
    private static SortedMap<String, Long> reachedBy(List<Map<String, Long>> copies, int holders) {
        SortedMap<String, Long> lengths = new TreeMap<>();
        copies.forEach(any -> any.keySet()
                .forEach(path -> lengths.computeIfAbsent(
                        path,
                        first -> Claims.reachedBy(copies.stream().map(copy -> copy.getOrDefault(path, 0L)), holders))));
        lengths.values().removeIf(length -> length == 0);
        return lengths;
    }

    private Optional<List<ByteString>> cut(CutStripes sample) {
        int needed = federation.witnesses();
        try (QuorumCall<StripesCut> cuts = sites.quorumCall(site ->
                        withCode(site, () -> site.files().cut(sample)).toBuilder()
                                .clearRequest()
                                .build());
                WaitReporter unused = WaitReporter.start(sites, "the sample of " + root, cuts, "still sampling")) {
            Replies<StripesCut> replies = cuts.await(
                    so -> startsIn(so).isPresent()
                            || so.answers().size() + so.refusals().size() >= sites.allButFaulty(),
                    Patience.after(LONGEST_SAMPLE).minimum(deadline));
            if (startsIn(replies).isEmpty()) {
                replies = cuts.await(
                        so -> startsIn(so).isPresent(),
                        Patience.after(sites.patience().straggler()).minimum(deadline));
            }
            if (startsIn(replies).isEmpty()) {
                SortedMap<String, String> reasons = replies.missing();
                replies.answers()
                        .forEach((site, cut) -> reasons.put(
                                site,
                                cut.getError().isEmpty() ? "has starts of its own" : Untrusted.line(cut.getError())));
                warnings.add("nothing is mapped yet, because no " + needed + " sites agree on where the stripes start ("
                        + Claims.attributed(reasons) + ")");
            }
            return startsIn(replies);
        }
    }

    private Optional<List<ByteString>> startsIn(Replies<StripesCut> replies) {
        return Claims.sharedBy(
                        Maps.filterValues(
                                replies.answers(), cut -> cut.getError().isEmpty()),
                        federation.witnesses())
                .map(StripesCut::getStripeStartsList);
    }
}
