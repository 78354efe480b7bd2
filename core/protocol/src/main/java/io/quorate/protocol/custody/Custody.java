package io.quorate.protocol.custody;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import io.quorate.protocol.core.Context;
import io.quorate.protocol.core.Recovered;
import io.quorate.protocol.evidence.JobOutput;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.wire.Announcement;
import io.quorate.protocol.wire.Attempt;
import io.quorate.protocol.wire.CustodyMessage;
import io.quorate.protocol.wire.CustodyView;
import io.quorate.protocol.wire.DamagedInput;
import io.quorate.protocol.wire.EpochPlan;
import io.quorate.protocol.wire.JobBinding;
import io.quorate.protocol.wire.Ledger;
import io.quorate.protocol.wire.Proposal;
import io.quorate.protocol.wire.Scrub;
import io.quorate.protocol.wire.SealedFilesState;
import io.quorate.protocol.wire.StoreCommand;
import io.quorate.protocol.wire.StoreEvent;
import io.quorate.protocol.wire.Surveyed;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Decides everything about one site's files: which blobs, datasets and output it holds, how it gets
 * back what it lost, and what it sends to its peers. docs/internals/storage.md has the rules.
 *
 * <p>Not thread-safe; reads no clock or socket, and of the disk only the archive.
 * Its journal keys start with {@code custody/}.
 */
public final class Custody {

    /**
     * So many jobs that have ended stay whole in memory, at some KB each, and the others are read from the journal when
     * they are needed. The number changes only how often that is.
     */
    public static final int RECENT_JOBS = 32;

    /** Present from when the journal is known to be lost until every ledger says so. */
    private static final String LEDGERS_LOST = "custody/ledgers-lost";

    private final CustodyContext site;
    private final HoldingsAnnouncer announcer;
    private final Fetcher fetcher;
    private final BlobKeeper blobs;
    private final InputKeeper inputs;
    private final Recomputer recomputer;
    private final Readiness readiness;
    private final OpenOutputs openOutputs;
    private final OutputKeeper outputs;
    private final OldCounters oldCounters;
    private final PieceServer server;
    private String jobOnOneDisk = "";
    private SealedFilesState sealedFiles = SealedFilesState.getDefaultInstance();
    private final Tidier tidier;
    private final SortedMap<String, BoundJob> openJobs = new TreeMap<>();
    private final TimerQueue.Timer watchingBlobs;
    private final TimerQueue.Timer awaitingCode;
    /** Of the jobs that were open at the start, those whose blobs have not been found since. */
    private final SortedSet<String> lackingCode = new TreeSet<>();

    private boolean ledgersLost;
    private boolean started;

    public Custody(Context context, CustodyHost host, int recentJobs, Recovered journal, long nowMillis) {
        site = new CustodyContext(context, host, nowMillis);
        announcer = new HoldingsAnnouncer(site, this::heard);
        fetcher = new Fetcher(site);
        blobs = new BlobKeeper(site, fetcher);
        Services services = new Services(
                site,
                announcer,
                fetcher,
                blobs,
                new JobRations(site),
                new Turns(this::turnGranted),
                new Turns(this::turnGranted));
        inputs = new InputKeeper(services, this::inputChanged, journal);
        recomputer = new Recomputer(site, blobs, inputs);
        readiness = new Readiness(site, journal);
        openOutputs = new OpenOutputs(site, readiness, journal);
        outputs = new OutputKeeper(services, inputs, recomputer, recentJobs, readiness);
        oldCounters = new OldCounters(site, readiness);
        server = new PieceServer(site, this::job, outputs);
        tidier = new Tidier(site, blobs, inputs, outputs, openJobs.values(), journal);
        ledgersLost = journal.entries().containsKey(LEDGERS_LOST);
        watchingBlobs = site.timers().timer(this::watchBlobs);
        awaitingCode = site.timers().timer(this::awaitCode);
    }

    /** Before the start: the journal is empty or old, so what the site has sent for each job is unknown. */
    public void journalLost() {
        readiness.journalLost();
        spareLeftovers();
        if (!ledgersLost) {
            ledgersLost = true;
            site.outbox().save(LEDGERS_LOST, Ledger.getDefaultInstance());
        }
    }

    /** The store may hold code and uploads of names that the journal has lost, so none that it has now is a leftover. */
    public void spareLeftovers() {
        tidier.spareLeftovers();
    }

    /** Once, when the register has caught up: compares the store with every decided name, given in any order. */
    public void start(List<String> decided, long nowMillis) {
        checkState(!started, "custody was started twice");
        site.timers().setTime(nowMillis);
        // Known first, so that nothing is sought or restored for output that is gone.
        subjects(decided, Names.OUTPUT_REMOVAL).forEach(outputs::remove);
        subjects(decided, Names.DATASET).forEach(name -> take(site.host().decidedValue(Names.DATASET + name)));
        // Each job ends before the next is read, so that they are never all in memory.
        Set<String> ended = Set.copyOf(subjects(decided, Names.OUTCOME));
        for (String id : subjects(decided, Names.JOB)) {
            take(site.host().decidedValue(Names.JOB + id));
            if (ledgersLost) {
                openJobs.get(id).budget().forfeit();
            }
            if (ended.contains(id)) {
                take(site.host().decidedValue(Names.OUTCOME + id));
            }
        }
        subjects(decided, Names.REMOVAL).forEach(this::removeDataset);
        if (ledgersLost) {
            site.outbox().erase(LEDGERS_LOST);
            ledgersLost = false;
        }
        started = true;
        subjects(decided, Names.DATASET).forEach(name -> inputs.find(name).ifPresent(HeldInput::check));
        announcer.start();
        readiness.start();
        lackingCode.addAll(openJobs.keySet());
        watchBlobs();
        awaitCode();
        tidier.start();
    }

    /** Each later decision: a dataset before its jobs and its removal, a job's binding before its outcome. */
    public void decided(Proposal proposal, long nowMillis) {
        checkState(started, "%s was decided before custody started", proposal.getName());
        site.timers().setTime(nowMillis);
        take(proposal);
        if (proposal.hasDataset() || proposal.hasJob()) {
            checkInputOf(proposal);
        }
    }

    public void onMessage(String from, CustodyMessage message, long nowMillis) {
        site.timers().setTime(nowMillis);
        if (!site.peers().contains(from)) {
            return;
        }
        switch (message.getKindCase()) {
            case ANNOUNCEMENTS -> announcer.onAnnouncements(from, message.getAnnouncements(), outputs.wakingBudget());
            case ACKNOWLEDGEMENTS -> announcer.onAcknowledgements(from, message.getAcknowledgements());
            case FETCH -> server.onFetch(from, message.getFetch());
            case PIECE -> fetcher.onPiece(from, message.getPiece());
            case REFUSED -> fetcher.onRefused(from, message.getRefused());
            case CHALLENGE ->
                outputs.find(message.getChallenge().getJobId())
                        .ifPresent(output -> output.audit().onChallenge(from, message.getChallenge()));
            case PROOF ->
                outputs.find(message.getProof().getJobId())
                        .ifPresent(output -> output.audit().onProof(from, message.getProof()));
            case STATEMENT_REQUEST -> openOutputs.onRequest(from, message.getStatementRequest());
            case STATEMENT_REPORT -> openOutputs.onReport(from, message.getStatementReport());
            case INTENT -> openOutputs.onIntent(from, message.getIntent());
            case INTENT_RECORDED -> openOutputs.onIntentRecorded(from, message.getIntentRecorded());
            case COUNTERS_REQUEST ->
                outputs.endedJob(message.getCountersRequest().getJobId())
                        .ifPresent(ended -> oldCounters.onRequest(from, message.getCountersRequest()));
            case COUNTERS_REPORT -> oldCounters.onReport(from, message.getCountersReport());
            case KIND_NOT_SET -> {}
        }
    }

    public void onStoreEvent(StoreEvent event, long nowMillis) {
        site.timers().setTime(nowMillis);
        if (event.hasBadCopy()) {
            outputs.find(event.getBadCopy()).ifPresent(StoredOutput::suspect);
        } else if (event.hasReplaced()) {
            inputs.storeReplaced();
            openOutputs.storeReplaced();
            outputs.storeReplaced();
        } else if (event.hasDiskLost()) {
            // The store's worker counts the replicas of output by itself.
            inputs.diskLost();
        } else if (event.hasRereadRoot()) {
            inputs.reread(event.getRereadRoot());
        } else if (event.hasSealedFiles()) {
            sealedFiles = event.getSealedFiles();
        } else if (event.hasJobOnOneDisk()) {
            jobOnOneDisk = event.getJobOnOneDisk();
        } else {
            site.answered(event);
        }
    }

    public void tick(long nowMillis) {
        site.timers().setTime(nowMillis);
        outputs.tick();
        site.timers().runDue();
    }

    /** From now on, copies are counted and made as the next epoch will need them. */
    public void prepareFor(Optional<EpochPlan> plan) {
        if (site.setPlan(plan)) {
            outputs.planChanged();
        }
    }

    public boolean isPreparingFor(Optional<EpochPlan> plan) {
        return site.plan().equals(plan);
    }

    /** Why the files are not ready for that plan. */
    public Optional<String> whyNotToApprove() {
        return inputs.scarceInNextEpoch()
                .map(name ->
                        "it lacks dataset %s, which too few of the sites that stay have; run `quorate dataset refill %s`, or remove it"
                                .formatted(name, site.self()))
                .or(outputs::whyNotToHandOver);
    }

    /** Datasets play no part here, since new jobs wait meanwhile and only a person can refill one. */
    public Optional<String> whyNotToHandOver() {
        return openJobs.keySet().stream()
                .findFirst()
                .map(id -> "job " + id + " has not ended")
                .or(outputs::whyNotToHandOver);
    }

    /** True if all are verified on this site's disk; otherwise looks for them, there and at peers. Ask again. */
    public boolean requireBlobs(List<ByteString> digests, long nowMillis) {
        site.timers().setTime(nowMillis);
        return blobs.require(digests);
    }

    public void intendToSign(String jobId, int stripe) {
        openOutputs.declareIntent(jobId, stripe);
    }

    /**
     * For a running job's statement. The store is asked once the peers have recorded this site's intent to sign.
     * The answer is empty if the store failed.
     *
     * @param toSign the stripe's parts that the site will sign for if the store has them, and answers for from then on
     */
    public void checkParts(Scrub parts, BitSet toSign, Consumer<Optional<BitSet>> then) {
        openOutputs.declareIntent(parts, () -> checkStore(parts, toSign, then));
    }

    private void checkStore(Scrub parts, BitSet toSign, Consumer<Optional<BitSet>> then) {
        site.call(StoreCommand.newBuilder().setCheckParts(openOutputs.distrustMissing(parts, toSign)), event -> {
            if (!event.hasIntactParts()) {
                then.accept(Optional.empty());
                return;
            }
            BitSet intact = BitSet.valueOf(event.getIntactParts().toByteArray());
            intact.and(toSign);
            openOutputs.aboutToSign(parts, intact);
            then.accept(Optional.of(intact));
        });
    }

    public void blobStored(ByteString digest) {
        blobs.stored(digest);
    }

    public void surveyed(Surveyed surveyed, long nowMillis) {
        site.timers().setTime(nowMillis);
        inputs.surveyed(surveyed);
    }

    /** By this site's own knowledge for itself, and by their statements and announcements for its peers. Nobody holds what this site has purged. */
    public boolean holds(String holder, String dataset) {
        return inputs.find(dataset)
                .filter(input -> input.dataset().isHeldBy(holder))
                .isPresent();
    }

    /** Why this site must step aside. It ends if the site is refilled. */
    public Optional<String> cannotServe(String jobId) {
        return lostInputOf(jobId).flatMap(HeldInput::loss);
    }

    private Optional<HeldInput> lostInputOf(String jobId) {
        return job(jobId).stream()
                .flatMap(job -> inputs.of(job).stream())
                .filter(input -> input.loss().isPresent())
                .findFirst();
    }

    /** Whether the store has carried out the dataset's purge, in this life or an earlier one. */
    public boolean hasPurged(String dataset) {
        return inputs.hasPurged(dataset);
    }

    /** What a person can do while the site {@link #cannotServe} the job. */
    public Optional<String> inputRemedy(String jobId) {
        return lostInputOf(jobId).map(HeldInput::remedy);
    }

    /** Leads to {@link CustodyHost#inputRepaired}, or to a reason in {@link #cannotServe}. */
    public void inputDamaged(String jobId, DamagedInput damage, long nowMillis) {
        site.timers().setTime(nowMillis);
        job(jobId).ifPresent(job -> inputs.damaged(job, damage));
    }

    /** Takes totals, not increments. */
    public void accrued(String jobId, long agreedIntermediateBytes, int mapsAgreed, long controlBytesSent) {
        BoundJob job = openJobs.get(jobId);
        if (job != null && job.budget().accrue(agreedIntermediateBytes, mapsAgreed, controlBytesSent)) {
            inputs.of(job).forEach(input -> input.budgetGrew(job));
        }
    }

    /** Custody's own bytes within the job's bound; the control bytes given to {@link #accrued} are not among them. */
    public long sentBytes(String jobId) {
        return Optional.ofNullable(openJobs.get(jobId))
                .map(job -> job.budget().custodyBytes())
                .or(() -> outputs.endedJob(jobId).map(EndedJobs.Entry::sentBytes))
                .orElse(0L);
    }

    /** Takes the attempts of jobs that have ended. */
    public void onAttempt(Attempt attempt, long nowMillis) {
        site.timers().setTime(nowMillis);
        recomputer.onAttempt(attempt);
    }

    public void engineAttached(long nowMillis) {
        site.timers().setTime(nowMillis);
        recomputer.engineAttached();
    }

    /** The ended jobs that are being recomputed, which the engine must keep. */
    public Set<String> openEngineJobs() {
        return recomputer.openJobs();
    }

    public CustodyView view() {
        CustodyView.Builder view = CustodyView.newBuilder();
        inputs.describe(view);
        outputs.describe(view);
        readiness.describe(view, inputs);
        server.describe(view);
        if (view.getRestoring().isEmpty()) {
            view.setRestoring(sealedFiles.getRestoring());
        }
        if (view.getNeedsInput().isEmpty()) {
            view.setNeedsInput(sealedFiles.getNeedsInput());
        }
        if (!jobOnOneDisk.isEmpty() && view.getRestoring().isEmpty()) {
            view.setRestoring("output of job " + jobOnOneDisk + " lies on one disk, until HDFS has copied it to another"
                    + " DataNode. Bring a second one up; a site that has only one needs dfs.replication = 1");
        }
        return view.build();
    }

    /** About the heap that all datasets and ended jobs take. */
    public long permanentBytes() {
        return inputs.permanentBytes() + outputs.permanentBytes();
    }

    public boolean hasDatasetUnder(String root) {
        return inputs.hasDatasetUnder(root);
    }

    private void inputChanged(String dataset) {
        outputs.inputChanged(dataset);
    }

    private void turnGranted(String jobId) {
        outputs.endedJob(jobId).orElseThrow().reviewSoon();
    }

    private Optional<BoundJob> job(String id) {
        return Optional.ofNullable(openJobs.get(id))
                .or(() -> outputs.endedJob(id).map(EndedJobs.Entry::job));
    }

    private static List<String> subjects(List<String> names, String kind) {
        return names.stream()
                .filter(name -> name.startsWith(kind))
                .map(Names::subjectOf)
                .toList();
    }

    private void take(Proposal proposal) {
        String subject = Names.subjectOf(proposal.getName());
        switch (proposal.getValueCase()) {
            case DATASET -> inputs.bound(proposal, !started, ledgersLost);
            case CLOSE, NIGHT_REMOVAL -> {} // The coordinator counts and deletes sealed files.
            case REMOVAL -> removeDataset(subject);
            case OUTPUT_REMOVAL -> outputs.remove(subject);
            case EXPIRED, KEPT, TIMELY, LATE -> {} // Files go only with the removal that follows.
            case LEVEL, EPOCH, HANDOVER, PUT_OFF -> {}
            case JOB -> open(subject, proposal.getJob());
            case COMMITTED, FAILED, CANCELLED -> end(subject, proposal);
            case VALUE_NOT_SET -> throw new IllegalStateException(proposal.getName() + " was decided without a value");
        }
    }

    private void removeDataset(String name) {
        inputs.removed(name, !started);
        outputs.inputRemoved(name, !started);
    }

    private void open(String id, JobBinding binding) {
        BoundJob job = inputs.open(id, binding);
        openJobs.put(id, job);
        if (!job.datasets().stream().allMatch(BoundDataset::isNeeded)) {
            site.withdrawDeletions();
        }
        job.datasets().forEach(dataset -> dataset.opened(id));
        openOutputs.opened(job, !started);
    }

    private void end(String id, Proposal outcome) {
        BoundJob job = openJobs.remove(id);
        checkState(job != null, "the outcome of job %s was decided twice, or before its binding", id);
        job.datasets().forEach(dataset -> dataset.ended(id));
        JobOutput output = new JobOutput(outcome.getCommitted());
        job.budget().end(output.intermediateBytes());
        oldCounters.committed(id, output);
        if (started) {
            job.budget().save();
        }
        inputs.jobEnded(job, outcome.hasCommitted());
        boolean inDoubt = openOutputs.ended(id);
        outputs.ended(job, outcome, !started, inDoubt || !started);
    }

    /** A listing is cheap, and finds a missing file before any task does, also at a standby. */
    private void checkInputOf(Proposal binding) {
        String subject = Names.subjectOf(binding.getName());
        (binding.hasJob()
                        ? inputs.of(openJobs.get(subject))
                        : inputs.find(subject).stream().toList())
                .forEach(HeldInput::check);
    }

    private void watchBlobs() {
        openJobs.values().forEach(job -> blobs.require(job.blobs()));
        watchingBlobs.after(site.allowances(4));
    }

    private void awaitCode() {
        lackingCode.removeIf(id ->
                !openJobs.containsKey(id) || blobs.require(openJobs.get(id).blobs()));
        readiness.reportLackingCode(lackingCode);
        if (!lackingCode.isEmpty()) {
            awaitingCode.after(site.timing().heartbeatMillis());
        }
    }

    private boolean heard(HoldingsAnnouncer.Heard heard) {
        Announcement announcement = heard.announcement();
        String subject = Names.subjectOf(announcement.getName());
        if (announcement.getName().startsWith(Names.OUTCOME)) {
            Optional<StoredOutput> output = outputs.find(subject);
            output.ifPresent(each -> each.heard(heard.from(), announcement));
            return output.isPresent() || outputs.isRemoved(subject);
        }
        if (!announcement.getName().startsWith(Names.DATASET)) {
            return false;
        }
        Optional<HeldInput> input = inputs.find(subject);
        input.ifPresent(each -> each.heard(heard.from(), announcement));
        return input.isPresent() || inputs.hasPurged(subject);
    }
}
