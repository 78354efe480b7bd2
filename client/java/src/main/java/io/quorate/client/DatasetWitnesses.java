package io.quorate.client;

import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.grpc.Deadline;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.Priority;
import io.quorate.protocol.wire.HoldingStatement;
import io.quorate.protocol.wire.Signed;
import io.quorate.transport.wire.SurveyReply;
import io.quorate.transport.wire.SurveyRequest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Collects the sites' statements on the files under one root, until 2f+1 of them agree. */
final class DatasetWitnesses {
    /**
     * One site's signed word on a manifest, and its unsigned word on that manifest's size.
     *
     * @param steady the site was asked again later, and had the same files
     */
    record Survey(ByteString manifestDigest, SurveyReply reply, boolean steady) {}

    /** The manifest that 2f+1 sites signed. */
    record Agreement(
            ByteString manifestDigest,
            long files,
            long totalBytes,
            SortedMap<String, Signed> statements,
            SortedMap<String, String> others) {}

    /** Whether a site may go by what it remembers of the files that have not changed since it hashed them. */
    enum Reading {
        EVERY_FILE,
        NEW_FILES
    }

    /** A hundredth of a link of 200 Mbit/s. A site that takes in less is not waited for. */
    private static final long BRISK_BYTES_PER_SECOND = 256 << 10;

    private static final String HASHING = "still hashing";

    private final Sites sites;
    private final Reading reading;
    private final Priority priority;
    private final String root;
    private final List<String> baseRoots;
    private final int needed;
    private final Map<String, Deadline> forgiven = new ConcurrentHashMap<>();
    private final Set<String> hopeless = ConcurrentHashMap.newKeySet();
    private final Set<String> lacking = ConcurrentHashMap.newKeySet();
    private final Map<String, Survey> lastSurveys = new ConcurrentHashMap<>();
    /** The sites that have taken in bytes of an upload during the current {@link #watch}. */
    private final Set<String> receiving = ConcurrentHashMap.newKeySet();
    /** The sites that were up when enough others had answered. */
    private Set<String> upAtTheEnd = Set.of();

    /** The last sites are given the time that the call has taken, divided by this. */
    private int lateDivisor = 1;

    DatasetWitnesses(Sites sites, String root, Reading reading, Priority priority) {
        this(sites, root, List.of(), reading, priority);
    }

    /** @param baseRoots those that the manifest of a derived dataset names */
    DatasetWitnesses(Sites sites, String root, List<String> baseRoots, Reading reading, Priority priority) {
        this.priority = priority;
        this.baseRoots = baseRoots;
        this.reading = reading;
        this.sites = sites;
        this.root = root;
        this.needed = sites.federation().correctMajority();
    }

    /** A site that takes in bytes is alive, though a crowded link may hold up every question to it. */
    void noteReceiving(SiteConnection site) {
        receiving.add(site.name());
    }

    /** Has the site hash its files. */
    Survey ask(SiteConnection site) {
        return open(site, site.files().survey(request(reading).build()));
    }

    /** The same for a caller that binds nothing, and so needs no statement. */
    Survey look(SiteConnection site) {
        return signedOrNot(site, site.files().survey(request(reading).build()));
    }

    /**
     * A site's first answer is on the files that it had when it was asked. After that it hashes only the files that have
     * changed, and nothing if none has.
     */
    private Survey askAgain(SiteConnection site) {
        Survey last = lastSurveys.get(site.name());
        if (last == null) {
            return open(
                    site, site.files().survey(request(reading).setAsListed(true).build()));
        }
        SurveyReply reply = site.files()
                .survey(request(Reading.NEW_FILES)
                        .setKnownListingDigest(last.reply().getListingDigest())
                        .build());
        Survey now = reply.getUnchanged() ? last : open(site, reply);
        return new Survey(
                now.manifestDigest(), now.reply(), now.manifestDigest().equals(last.manifestDigest()));
    }

    private SurveyRequest.Builder request(Reading how) {
        return SurveyRequest.newBuilder()
                .setRoot(root)
                .setOnlyNewFiles(how == Reading.NEW_FILES)
                .setPriority(priority.number())
                .setDerived(!baseRoots.isEmpty());
    }

    private Survey signedOrNot(SiteConnection site, SurveyReply reply) {
        return reply.getOpenPathsCount() > 0
                        && reply.getUnsignedManifestDigest().size() == Digests.BYTES
                ? new Survey(reply.getUnsignedManifestDigest(), reply, false)
                : open(site, reply);
    }

    private Survey open(SiteConnection site, SurveyReply reply) {
        if (reply.getOpenPathsCount() > 0) {
            throw Status.INVALID_ARGUMENT
                    .withDescription("the writer of " + root + "/" + reply.getOpenPaths(0)
                            + " has not closed it, so a power cut could take it; once it is closed, repeat this")
                    .asRuntimeException();
        }
        return sites.verifier()
                .openFromSite(reply.getStatement(), HoldingStatement.getDefaultInstance())
                .filter(statement -> reply.getStatement().getSigner().equals(site.name())
                        && statement.getRoot().equals(root)
                        && statement.getBaseRootsList().equals(baseRoots)
                        && statement.getManifestDigest().size() == Digests.BYTES)
                .map(statement -> new Survey(statement.getManifestDigest(), reply, false))
                .orElseThrow(() -> Status.INVALID_ARGUMENT
                        .withDescription("sent a false statement")
                        .asRuntimeException());
    }

    /** Has every site that is alive hash its files. They need not agree. */
    Hashing hashEverywhere(Deadline deadline) {
        return hashEverywhere(site -> site.files().survey(request(reading).build()), HASHING, 1, late -> {}, deadline);
    }

    /**
     * The same through a call that also maps. A job replaces a site that is a quarter late at high priority, and half at any
     * other, so no site is waited for longer here: journal/seconds-that-nobody-works.md.
     *
     * @param letGoOn is given the sites that are still at work then, while their calls are open
     */
    Hashing prepareEverywhere(
            Function<SiteConnection, SurveyReply> call, Consumer<List<String>> letGoOn, Deadline deadline) {
        lateDivisor = priority == Priority.HIGH ? 4 : 2;
        return hashEverywhere(
                call, "still hashing and mapping", sites.federation().witnesses(), letGoOn, deadline);
    }

    /** It fails if fewer than so many sites answer. */
    private Hashing hashEverywhere(
            Function<SiteConnection, SurveyReply> call,
            String busy,
            int leastAnswers,
            Consumer<List<String>> letGoOn,
            Deadline deadline) {
        Replies<Survey> replies;
        try (QuorumCall<Survey> quorumCall =
                        sites.quorumCall(site -> noteFailures(site, each -> signedOrNot(each, call.apply(each))));
                WaitReporter unused = WaitReporter.start(sites, "the hashing of " + root, quorumCall, busy, root)) {
            Predicate<Replies<Survey>> enough =
                    so -> so.asked().stream().filter(so::isSettled).count() >= needed;
            boolean over = false;
            while (!over) {
                over = watch(quorumCall, enough, so -> true, () -> 0, deadline) || deadline.isExpired();
            }
            replies = quorumCall.replies();
            List<String> late =
                    upAtTheEnd.stream().filter(Predicate.not(replies::isHeard)).toList();
            if (!late.isEmpty() && !deadline.isExpired()) {
                letGoOn.accept(late);
            }
        }
        if (replies.answers().size() < leastAnswers) {
            throw replies.shortfall("the folder " + root, leastAnswers, sites.federation());
        }
        SortedMap<String, String> differences = differencesAmong(replies);
        SortedMap<String, Hashing.Copy> copies = new TreeMap<>();
        replies.answers()
                .forEach((site, survey) -> copies.put(
                        site,
                        new Hashing.Copy(
                                survey.reply().getFiles(),
                                survey.reply().getTotalBytes(),
                                survey.reply().getReadBytes(),
                                Optional.ofNullable(differences.get(site)),
                                Hashing.Maps.of(survey.reply().getPrepared()),
                                PhaseTimes.of(survey.reply().getPrepared().getPhasesList()))));
        return new Hashing(copies, SiteFailure.inWords(WaitReporter.reasons(replies, upAtTheEnd, busy)));
    }

    /**
     * Runs the upload, which ends in {@link #ask}, at every site. It may take hours, while enough sites are at work.
     *
     * @param sentBytes while this grows briskly, the last sites are waited for even though enough others agree
     * @param bound the name is bound to these files, so sites that lack them do not make this a bad request
     */
    Agreement collectUploaded(
            Function<SiteConnection, Survey> upload,
            LongSupplier sentBytes,
            String subject,
            boolean bound,
            Deadline deadline) {
        try (QuorumCall<Survey> quorumCall = sites.quorumCall(site -> noteFailures(site, upload))) {
            return collect(quorumCall, "still receiving or hashing the files", sentBytes, subject, bound, deadline);
        }
    }

    /**
     * While it waits for a site, it asks the others again, so that a file which reaches one of them late counts.
     *
     * @param bound the name is bound to this root, so sites that lack its files do not make this a bad request
     */
    Agreement collectDelivered(String subject, boolean bound, Deadline deadline) {
        try (QuorumCall<Survey> quorumCall = sites.poll(site -> noteFailures(site, this::askAgain))) {
            return collect(quorumCall, HASHING, () -> 0, subject, bound, deadline);
        }
    }

    private Agreement collect(
            QuorumCall<Survey> quorumCall,
            String busy,
            LongSupplier sentBytes,
            String subject,
            boolean bound,
            Deadline deadline) {
        LateAgreement late = new LateAgreement(sites, quorumCall);
        Obstacles obstacles = new Obstacles(sites, quorumCall, late, busy);
        Predicate<Replies<Survey>> agreedAtFirst =
                unused -> agreedIn(quorumCall.firstReplies()).isPresent();
        Predicate<Replies<Survey>> undecided = so ->
                agreedIn(late.counted(so)).isEmpty() && (canStillAgree(quorumCall.firstReplies()) || canStillAgree(so));
        try (WaitReporter unused = WaitReporter.start(sites, subject, obstacles::find)) {
            boolean over = false;
            while (!over) {
                over = watch(quorumCall, agreedAtFirst, undecided, sentBytes, deadline)
                        || deadline.isExpired()
                        || obstacles.onlyARepeatHelps();
            }
        }
        Replies<Survey> latest = quorumCall.replies();
        Replies<Survey> replies = agreedAtFirst.test(latest) ? quorumCall.firstReplies() : late.counted(latest);
        return agreement(
                replies, busy, agreedIn(replies).orElseThrow(() -> failure(latest, obstacles, subject, bound)));
    }

    /** Waits for a while, and sees which sites are alive meanwhile. True if there is no more to wait for. */
    private boolean watch(
            QuorumCall<Survey> quorumCall,
            Predicate<Replies<Survey>> enough,
            Predicate<Replies<Survey>> hopeful,
            LongSupplier sentBytes,
            Deadline deadline) {
        receiving.clear();
        try (SignsOfLife pings = new SignsOfLife(sites)) {
            Supplier<Set<String>> up = () -> Sets.union(pings.up(), Set.copyOf(receiving));
            Supplier<Stream<String>> atWork = () -> up.get().stream().filter(site -> !hopeless.contains(site));
            Replies<Survey> replies = quorumCall.await(
                    enough.or(hopeful.negate()),
                    Patience.after(sites.patience().answer()).minimum(deadline));
            if (!enough.test(replies)) {
                if (hopeful.test(replies)) {
                    return atWork.get().count() < needed;
                }
                // The refusal is of more use if it tells of every site.
                quorumCall.await(Replies::allHeard, quorumCall.grace().minimum(deadline));
                return true;
            }
            pings.awaitTheLast(quorumCall.grace().minimum(deadline));
            upAtTheEnd = up.get();
            awaitStragglers(quorumCall, so -> atWork.get().allMatch(so::isHeard), sentBytes, deadline);
            return true;
        }
    }

    private void awaitStragglers(
            QuorumCall<Survey> quorumCall,
            Predicate<Replies<Survey>> allDone,
            LongSupplier sentBytes,
            Deadline deadline) {
        boolean brisk = true;
        while (brisk && !deadline.isExpired() && !allDone.test(quorumCall.replies())) {
            Duration more = Comparators.max(
                    sites.patience().straggler(), quorumCall.elapsed().dividedBy(lateDivisor));
            long bytesBefore = sentBytes.getAsLong();
            quorumCall.await(allDone, Patience.after(more).minimum(deadline));
            brisk = sentBytes.getAsLong() - bytesBefore > BRISK_BYTES_PER_SECOND * more.toMillis() / 1_000;
        }
    }

    /** A restart passes. A site that still fails long after its first failure has a full disk, or the like. */
    private Survey noteFailures(SiteConnection site, Function<SiteConnection, Survey> errand) {
        try {
            Survey survey = errand.apply(site);
            lastSurveys.put(site.name(), survey);
            forgiven.remove(site.name());
            hopeless.remove(site.name());
            return survey;
        } catch (StatusRuntimeException e) {
            if (e.getStatus().getCode() == Status.Code.NOT_FOUND) {
                lacking.add(site.name());
            }
            if (!QuorumCall.isRefusal(e.getStatus())
                    && forgiven.computeIfAbsent(
                                    site.name(),
                                    unused -> Patience.after(sites.patience().answer()))
                            .isExpired()) {
                hopeless.add(site.name());
            }
            throw e;
        }
    }

    private Optional<ByteString> agreedIn(Replies<Survey> replies) {
        return Claims.sharedBy(digestsIn(replies), needed);
    }

    private boolean canStillAgree(Replies<Survey> replies) {
        long open = replies.asked().stream()
                .filter(site -> !replies.isSettled(site))
                .count();
        return open >= needed
                || Claims.sharedBy(digestsIn(replies), needed - (int) open).isPresent();
    }

    static SortedMap<String, ByteString> digestsIn(Replies<Survey> replies) {
        return Maps.transformValues(replies.answers(), Survey::manifestDigest);
    }

    private Agreement agreement(Replies<Survey> replies, String busy, ByteString digest) {
        SortedMap<String, Signed> statements = new TreeMap<>();
        SortedMap<String, List<Long>> sizes = new TreeMap<>();
        SortedMap<String, String> others = SiteFailure.inWords(WaitReporter.reasons(replies, upAtTheEnd, busy));
        replies.answers().forEach((site, survey) -> {
            if (survey.manifestDigest().equals(digest)) {
                statements.put(site, survey.reply().getStatement());
                sizes.put(
                        site, List.of(survey.reply().getFiles(), survey.reply().getTotalBytes()));
            }
        });
        differencesAmong(replies)
                .forEach((site, difference) -> others.put(
                        site, "holds other files: " + describe(replies.answers().get(site)) + ": " + difference));
        List<Long> size = Claims.sharedBy(sizes, sites.federation().witnesses())
                .orElseThrow(() -> QuorateException.noAnswer("the sites agree on the files, but not on their size"));
        return new Agreement(digest, size.get(0), size.get(1), statements, others);
    }

    private SortedMap<String, String> differencesAmong(Replies<Survey> replies) {
        return Differences.among(sites, replies, sites.patience().answer());
    }

    private QuorateException failure(Replies<Survey> replies, Obstacles obstacles, String subject, boolean bound) {
        if (obstacles.onlyARepeatHelps()) {
            return QuorateException.refused(subject + " is refused: the files under " + root
                    + " changed while this waited (" + Claims.attributed(SiteFailure.inWords(obstacles.find()))
                    + "). Once the delivery is complete, repeat this");
        }
        boolean badRequest = !bound
                || Sets.difference(replies.refusals().keySet(), lacking).size()
                        >= sites.federation().witnesses();
        if (canStillAgree(replies) || (badRequest && replies.answers().isEmpty())) {
            return replies.shortfall(subject, needed, sites.federation(), SiteFailure.inWords(obstacles.find()));
        }
        SortedMap<String, String> found = replies.missing();
        replies.answers().forEach((site, survey) -> found.put(site, describe(survey)));
        differencesAmong(replies).forEach((site, difference) -> found.put(site, found.get(site) + ": " + difference));
        String words = needed + " sites must hold the same files under " + root + " (" + Claims.attributed(found)
                + "). Deliver the same files to each, then repeat this";
        return badRequest
                ? QuorateException.refused(subject + " is refused: " + words)
                : QuorateException.noAnswer(subject + " is bound, but " + words);
    }

    private static String describe(Survey survey) {
        return survey.reply().getFiles() + " files of " + survey.reply().getTotalBytes() + " bytes, manifest "
                + Digests.hex(survey.manifestDigest().substring(0, 6));
    }
}
