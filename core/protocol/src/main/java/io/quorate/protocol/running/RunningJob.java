package io.quorate.protocol.running;

import com.google.protobuf.ByteString;
import io.quorate.protocol.core.Context;
import io.quorate.protocol.core.Invariant;
import io.quorate.protocol.core.Recovered;
import io.quorate.protocol.evidence.Requests;
import io.quorate.protocol.job.BoundStripe;
import io.quorate.protocol.job.FailureDetector.Haste;
import io.quorate.protocol.job.JobClock;
import io.quorate.protocol.job.TaskId;
import io.quorate.protocol.job.VotingContext;
import io.quorate.protocol.model.CounterChecksums;
import io.quorate.protocol.model.JobInputs;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.model.Priority;
import io.quorate.protocol.model.Stripes;
import io.quorate.protocol.model.Unpadded;
import io.quorate.protocol.recovery.EngineCommands;
import io.quorate.protocol.recovery.RetryPlanner;
import io.quorate.protocol.recovery.RetryPledgeLimiter;
import io.quorate.protocol.status.JobViews;
import io.quorate.protocol.status.Standstill;
import io.quorate.protocol.takeover.JobClaims;
import io.quorate.protocol.takeover.ProgressReporter;
import io.quorate.protocol.takeover.Standby;
import io.quorate.protocol.takeover.Takeovers;
import io.quorate.protocol.tally.Tallies;
import io.quorate.protocol.tally.Tally;
import io.quorate.protocol.voting.Announcer;
import io.quorate.protocol.voting.CertificateBuilder;
import io.quorate.protocol.voting.Guesses;
import io.quorate.protocol.voting.Pledger;
import io.quorate.protocol.voting.Retransmitter;
import io.quorate.protocol.voting.VoteIntake;
import io.quorate.protocol.voting.VoteLog;
import io.quorate.protocol.wire.Attempt;
import io.quorate.protocol.wire.Committed;
import io.quorate.protocol.wire.EngineCommand;
import io.quorate.protocol.wire.FailureKind;
import io.quorate.protocol.wire.FailureStatement;
import io.quorate.protocol.wire.JobBinding;
import io.quorate.protocol.wire.JobChart;
import io.quorate.protocol.wire.JobProgress;
import io.quorate.protocol.wire.JobRecord;
import io.quorate.protocol.wire.JobTimes;
import io.quorate.protocol.wire.JobView;
import io.quorate.protocol.wire.KeepOutputs;
import io.quorate.protocol.wire.Mended;
import io.quorate.protocol.wire.OpenJob;
import io.quorate.protocol.wire.Proposal;
import io.quorate.protocol.wire.Signed;
import io.quorate.protocol.wire.VotingMessage;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;

/**
 * One running job at one site. Each {@link Stripe} is voted on and certified by itself. The job passes events to them,
 * gives them one stream of messages and one journal, joins their requests to the engine, and offers the register an outcome when all are certified or one has failed.
 */
public final class RunningJob {
    /** What all stripes of a job have in common. */
    record Shared(
            JobClock clock,
            VoteLog log,
            Announcer announcer,
            EngineCommands engine,
            List<ProgressReporter> claims,
            Pledger.Quota quota,
            Guesses guesses,
            RetryPledgeLimiter.Allowance probePledges) {}

    private static final long LEAST_BYTES_TO_LEAVE_OUTPUTS = 256 << 20;

    /** A job whose tasks run for longer than this, and of which nothing ends, makes way for others. */
    public static final long LONGEST_TASK_MILLIS = 1_800_000;

    /** A job that has no work here keeps the cores so long after its last agreement, since it may need them for a takeover. */
    private static final long LONGEST_IDLE_MILLIS = 120_000;

    private final VotingContext site;
    private final BoundStripe job;
    private final Stripes numbers;
    private final JobClock clock;
    private final VoteLog log;
    private final Tallies tallies;
    private final Announcer announcer;
    private final VoteIntake intake;
    private final Retransmitter retransmitter;
    private final EngineCommands engine;
    private final List<Stripe> stripes = new ArrayList<>();
    private final List<ProgressReporter> claims = new ArrayList<>();
    private final Takeovers takeovers;
    private final StripeTurns turns = new StripeTurns(stripes);
    private final Pledger.Quota quota = new Pledger.Quota();
    private final Guesses guesses;
    private final Standstill standstill;
    private boolean hasBlobs;
    private boolean hasOutcome;

    /** When a task last got its first output here or was agreed, or the job got its memory or scratch space. */
    private long advancedAtMillis;

    private long tasksAgreed;

    private Optional<String> coreHolder = Optional.empty();

    /** A job that has just got its memory is taken for mended, until it stalls again. */
    private boolean hasNewAgreement = true;

    /** Why the job was stalled when it lost its scratch space. Only a new agreement shows that this is mended. */
    private Optional<String> earlierStall = Optional.empty();

    /** What the job has last left its cores to. */
    private Optional<String> pausedFor = Optional.empty();

    /** @param pendingElsewhere the sum of {@link #pendingBytesOf} over the other open jobs */
    public RunningJob(
            VotingContext site,
            List<BoundStripe> bound,
            OpenJob open,
            Recovered journal,
            ToLongFunction<String> pendingElsewhere,
            ToIntFunction<String> otherJobsAt,
            long nowMillis) {
        this.site = site;
        job = bound.get(0);
        numbers = job.stripes();
        Context context = site.context();
        log = new VoteLog(context.outbox(), job.id());
        JobRecord record = log.readRecord(journal);
        clock = new JobClock(context.timing(), nowMillis, record.getElapsedMillis());
        advancedAtMillis = clock.millis();
        tallies = new Tallies(
                job.ranges(),
                bound.stream()
                        .map(each -> new Tally(each, context.federation()))
                        .toList());
        announcer = new Announcer(context, job, clock, tallies, log);
        intake = new VoteIntake(context, job, tallies, log, pendingElsewhere);
        retransmitter = new Retransmitter(context, job, clock, tallies, announcer);
        engine = new EngineCommands(open, context.outbox());
        guesses = new Guesses(tallies, site.trust(), clock);
        Shared shared =
                new Shared(clock, log, announcer, engine, claims, quota, guesses, new RetryPledgeLimiter.Allowance());
        for (BoundStripe each : bound) {
            stripes.add(new Stripe(
                    site, each, tallies.all().get(each.stripe()), VoteLog.ofStripe(record, each.stripe()), shared));
        }
        replay(log.readEntries(journal), record);
        List<Standby> standbys = stripes.stream().map(Stripe::standby).toList();
        takeovers = new Takeovers(site, clock, standbys, Priority.of(open.getPriority()), otherJobsAt);
        standstill = new Standstill(context.federation(), clock, standbys, tallies.all());
    }

    private void replay(Collection<VotingMessage> entries, JobRecord record) {
        Map<Integer, Committed> certificates = new HashMap<>();
        for (VotingMessage entry : entries) {
            intake.fromJournal(entry);
            tallies.all().forEach(Tally::compact);
            intake.compact();
            if (entry.hasCertificate()) {
                certificates.put(entry.getStripe(), entry.getCertificate());
            }
        }
        stripes.forEach(stripe -> stripe.resume(
                VoteLog.ofStripe(record, stripe.number()),
                certificates.getOrDefault(stripe.number(), Committed.getDefaultInstance())));
        log.discardNext();
        if (!entries.isEmpty()) {
            announcer.resume(record.getSentBytes());
        }
    }

    public void onMessage(String from, VotingMessage message, long nowMillis) {
        clock.advanceTo(nowMillis);
        if (message.hasResend()) {
            retransmitter.answer(
                    from,
                    message.getResend(),
                    subject -> stripeOf(subject).disputes(job.ranges().inStripe(subject)),
                    stripes.stream().map(Stripe::statementsToResend).toList());
            return;
        }
        retransmitter.received(from, message);
        intake.fromPeer(from, message);
        retransmitter.takeConfirmations(from, message);
        stripes.forEach(Stripe::followTally);
        job.ranges()
                .idsAmong(message.getDisputedList())
                .forEach(subject ->
                        stripeOf(subject).onDispute(from, job.ranges().inStripe(subject)));
        stripe(message.getStripe()).ifPresent(stripe -> stripe.onStatements(from, message));
        intake.compact();
    }

    public void onProgress(String from, JobProgress claim) {
        stripe(claim.getStripe()).ifPresent(stripe -> stripe.onProgress(from, claim));
    }

    private Stripe stripeOf(TaskId id) {
        return stripes.get(job.ranges().stripeOf(id));
    }

    private Optional<Stripe> stripe(int number) {
        return number >= 0 && number < stripes.size() ? Optional.of(stripes.get(number)) : Optional.empty();
    }

    public void onAttempt(Attempt attempt, long nowMillis) {
        clock.advanceTo(nowMillis);
        TaskId task = new TaskId(attempt.getTask());
        if (numbers.contains(task.number())) {
            // Half a million attempts may be kept, so they share their names.
            Attempt.Builder inStripe = attempt.toBuilder()
                    .clearJobId()
                    .clearLineTally()
                    .setTask(job.ranges().inStripe(task))
                    .setMachine(attempt.getMachine().intern());
            if (attempt.hasResult()) {
                inStripe.setResult(CounterChecksums.addTo(attempt.getResult(), attempt.getCountersList()));
                CertificateBuilder.coverText(inStripe);
            }
            Stripe stripe = stripeOf(task);
            if (stripe.retries().isFirstOutput(inStripe.build())) {
                advancedAtMillis = clock.millis();
            }
            stripe.onAttempt(inStripe.build());
        }
    }

    public void onMended(Mended mended) {
        TaskId task = new TaskId(mended.getTask());
        if (numbers.contains(task.number())) {
            Mended inStripe =
                    mended.toBuilder().setTask(job.ranges().inStripe(task)).build();
            stripeOf(task).onMended(inStripe);
        }
    }

    public void onLoss(String peer, boolean isIncoming) {
        retransmitter.onLoss(peer, isIncoming);
    }

    public void engineReplaced() {
        engine.connectionLost();
        stripes.forEach(Stripe::engineReplaced);
    }

    public void inputRepaired() {
        stripes.forEach(Stripe::inputRepaired);
    }

    /** Stops the job's clock until {@link #regainCores}. The engine pauses its tasks by itself. */
    public void leaveCoresTo(String other) {
        if (pausedFor.isEmpty()) {
            note("Site " + site.context().self() + " pauses the job for " + other
                    + ", which has a higher priority. The times here leave out this pause and any later one.");
        }
        pausedFor = Optional.of(other);
        clock.setPaused(true);
    }

    public void regainCores() {
        clock.setPaused(false);
    }

    /** Keeps the job from the engine until {@link #regainScratch}. Its results stay, and are still voted for. */
    public void leaveScratchTo(String other) {
        if (usesScratch()) {
            earlierStall = stallReason();
            note("Site " + site.context().self()
                    + " drops the job's intermediate data, since its scratch disks are full and " + other
                    + " comes first.");
        }
        engine.suspend("the scratch disks cannot hold all running jobs, so this one waits for " + other);
    }

    public void regainScratch() {
        if (engine.resume()) {
            engineReplaced();
            roomWasMade();
        }
    }

    /** The job fills the scratch disks by itself: see {@link StripeTurns}. */
    public void makeRoomForOneStripe() {
        if (turns.clearForFirst()) {
            note(
                    "Site " + site.context().self()
                            + " drops the job's intermediate data and runs one stripe at a time, since its scratch disks are full.");
            engine.close();
            engineReplaced();
            roomWasMade();
        }
    }

    public void roomWasMade() {
        advancedAtMillis = clock.millis();
        stripes.forEach(stripe -> stripe.retries().releaseStuck());
    }

    public boolean usesScratch() {
        return engine.isOpened();
    }

    public boolean lacksScratch() {
        return usesScratch() && inAnyRun(RetryPlanner::lacksScratch);
    }

    public boolean needsEngine() {
        return inAnyRun(RetryPlanner::needsEngine);
    }

    private boolean inAnyRun(Predicate<RetryPlanner> holds) {
        return stripes.stream().anyMatch(stripe -> stripe.wantsAnything() && holds.test(stripe.retries()));
    }

    public boolean waitsForScratch() {
        return engine.suspension().isPresent() && needsEngine();
    }

    /** Whether this site sees for itself that the job advances: its own engine is at work on it, or tasks get agreed. */
    public boolean advances() {
        return !waitsForScratch()
                && !hasStoppedFor(
                        clock.allowanceMillisAt(0),
                        inAnyRun(RetryPlanner::isAtWork) ? LONGEST_TASK_MILLIS : LONGEST_IDLE_MILLIS);
    }

    /** Whether the job has not advanced for so long that it is worth risking what the engine has computed. One that is not stalled may be waiting for a standby, which takes up to half the time of the run. */
    public boolean standsStill(long longestTaskMillis) {
        return !waitsForScratch()
                && hasStoppedFor(clock.allowanceMillisAt(advancedAtMillis), advancedAtMillis + longestTaskMillis);
    }

    private boolean hasStoppedFor(long ifStalledMillis, long otherwiseMillis) {
        long millis = clock.millis() - advancedAtMillis;
        return millis > otherwiseMillis
                || (millis > ifStalledMillis && !inAnyRun(RetryPlanner::isAtWork) && isStalled());
    }

    /** Whether a task has been agreed since this was last asked. */
    public boolean takeNewAgreement() {
        boolean hadOne = hasNewAgreement;
        hasNewAgreement = false;
        return hadOne;
    }

    private void countAgreements() {
        long agreed = tallies.sum(Tally::mapsAgreed) + tallies.sum(Tally::reducesAgreed);
        if (agreed > tasksAgreed) {
            tasksAgreed = agreed;
            hasNewAgreement = true;
            earlierStall = Optional.empty();
            advancedAtMillis = clock.millis();
        }
    }

    public List<Signed> statements() {
        return stripes.stream().flatMap(Stripe::statements).toList();
    }

    public void recomputeSigned(BitSet parts) {
        int each = numbers.partsInEachStripe();
        parts.stream().forEach(part -> stripes.get(part / each).recomputeSigned(part % each));
    }

    public void note(String sentence) {
        site.history().note(job.id(), clock.millis(), sentence);
    }

    public void advance(long nowMillis, boolean engineAttached) {
        clock.advanceTo(nowMillis);
        guesses.resume(
                quota::isLeft, task -> stripeOf(task).takeStance(job.ranges().inStripe(task)));
        stripes.forEach(Stripe::advance);
        quota.renew();
        if (!clock.isPaused()) {
            takeovers.advance();
        }
        standstill.advance();
        stripes.forEach(Stripe::followTakeover);
        boolean mayAsk = engineAttached && stripes.stream().anyMatch(Stripe::wantsAnything) && hasWhatTasksRead();
        turns.advance();
        stripes.forEach(stripe -> stripe.act(mayAsk));
        countAgreements();
        Invariant.CERTIFIED_STRIPE_IS_FINAL.check(
                engine.unsentTasks().map(this::stripeOf).allMatch(Stripe::wantsAnything),
                "it would run a certified stripe of job %s",
                job.id());
        engine.flush();
        announcer.flush();
        retransmitter.askForWhatIsMissing(
                site.detector(), stripes.get(0).standby().replicas()::claimOf);
        JobRecord.Builder record = stripes.get(0).record();
        stripes.subList(1, stripes.size()).forEach(stripe -> record.addLaterStripes(stripe.record()));
        log.save(record.setSentBytes(announcer.sentBytes())
                .setElapsedMillis(clock.millis())
                .build());
        if (!hasOutcome) {
            outcome().ifPresent(outcome -> {
                hasOutcome = true;
                standstill.outcomeOffered();
                site.host()
                        .offerOutcome(outcome.setName(Names.OUTCOME + job.id()).build());
            });
        }
        site.host()
                .accrued(
                        job.id(),
                        tallies.sum(Tally::intermediateBytes),
                        (int) tallies.sum(Tally::mapsAgreed),
                        announcer.sentBytes());
    }

    private Optional<Proposal.Builder> outcome() {
        if (stripes.stream().allMatch(Stripe::isCertified)) {
            Committed.Builder committed = Committed.newBuilder();
            stripes.forEach(stripe -> committed.mergeFrom(stripe.certificate()));
            return Optional.of(Proposal.newBuilder().setCommitted(committed));
        }
        return stripes.stream()
                .flatMap(stripe -> stripe.failure().stream())
                .findFirst()
                .map(Proposal.newBuilder()::setFailed);
    }

    public boolean hasOutcomeWithout(String name) {
        return hasOutcome && stripes.stream().anyMatch(stripe -> stripe.isCertifiedWithout(name));
    }

    private boolean hasWhatTasksRead() {
        if (!hasBlobs) {
            List<ByteString> blobs = new ArrayList<>(BoundStripe.codeOf(job.specification()));
            blobs.addAll(JobInputs.manifests(job.specification()));
            hasBlobs = site.host().requireBlobs(blobs);
        }
        return hasBlobs
                && (engine.isOpened() || site.host().cannotServe(job.id()).isEmpty());
    }

    /** Whether this job excuses the site's lag in others. */
    public boolean mayOccupy(String name) {
        return takeovers.mayOccupy(name);
    }

    public long pendingBytesOf(String peer) {
        return intake.pendingBytesOf(peer);
    }

    /** Whether no stripe can move. A job with one stripe that is stuck keeps its place until the others are certified. */
    public boolean isStalled() {
        return standstill.reason().isPresent() || unfinished().stream().allMatch(Stripe::isStalled);
    }

    /** With a standby left, a job that seems stalled may only be waiting for a busy site. */
    public boolean isStalledAtEverySite() {
        return !standstill.hasAStandbyLeft() && isStalled();
    }

    /** When all are certified, only the register can hold the job up, and each of them can tell why. */
    private List<Stripe> unfinished() {
        List<Stripe> open = stripes.stream().filter(each -> !each.isCertified()).toList();
        return open.isEmpty() ? stripes : open;
    }

    /** Only for the job's status, since the engine shares the cores among equals by itself. */
    public void awaitsCoresOf(Optional<String> jobId) {
        coreHolder = jobId;
    }

    public void engineWorks(boolean works) {
        claims.get(0).engineWorks(works);
    }

    /** This site's claim on each stripe, for a heartbeat. */
    public List<JobProgress> announceProgress() {
        JobClaims whole = new JobClaims(claims);
        return claims.stream().map(each -> each.announce(whole)).toList();
    }

    public boolean hasUrgentProgress() {
        JobClaims whole = new JobClaims(claims);
        return claims.stream().anyMatch(each -> each.areUrgent(whole));
    }

    public Haste heartbeatHaste() {
        return clock.isPaused() ? Haste.NONE : takeovers.heartbeatHaste();
    }

    public void blameTheSilent() {
        stripes.forEach(Stripe::blameTheSilent);
    }

    /**
     * Tells the engine which map outputs may outlive the job. A small job is quicker to repeat than it is worth
     * keeping. But one that found its input invalid is sure to be followed by another, with a correction or a new limit.
     */
    public void keepOutputs(Proposal outcome, JobBinding binding) {
        boolean isInputInvalid = outcome.getFailed().getStatementsList().stream()
                .flatMap(signed -> Unpadded.parse(signed.getPayload(), FailureStatement.getDefaultInstance()).stream())
                .anyMatch(statement -> statement.getKind() == FailureKind.FAILURE_KIND_INVALID_INPUT);
        KeepOutputs.Builder keep = KeepOutputs.newBuilder()
                .setJobId(job.id())
                .setInputInvalid(isInputInvalid)
                .setLeave(isInputInvalid
                        || (outcome.hasCommitted() && site.host().inputBytes(job.id()) >= LEAST_BYTES_TO_LEAVE_OUTPUTS))
                .setNote(Requests.assignmentOf(binding, site.context().federation())
                        .toByteString());
        stripes.forEach(stripe -> stripe.doubtfulMaps().forEach(map -> keep.addDoubtfulTasks(map.number())));
        if (keep.getLeave() || keep.getDoubtfulTasksCount() > 0) {
            site.context()
                    .outbox()
                    .command(EngineCommand.newBuilder().setKeepOutputs(keep).build());
        }
    }

    public long sentBytes() {
        return announcer.sentBytes();
    }

    public JobChart chart() {
        return JobViews.joinCharts(stripes.stream().map(Stripe::chart).toList());
    }

    public JobTimes.Builder times() {
        JobTimes.Builder times = JobTimes.newBuilder();
        stripes.forEach(stripe -> times.addStripes(stripe.standby().milestones().times()));
        return times;
    }

    public long elapsedMillis(long nowMillis) {
        clock.advanceTo(nowMillis);
        return clock.millis();
    }

    public List<JobView> stripeViews() {
        JobClaims whole = new JobClaims(claims);
        return stripes.stream().map(stripe -> stripe.view(whole)).toList();
    }

    public JobView view() {
        JobView.Builder view =
                JobViews.join(stripeViews()).setSentBytes(sentBytes()).setTimes(times());
        stallReason().ifPresent(view::setStallReason);
        whyWaiting().ifPresent(reason -> view.setWaitReason(reason).addWarnings(reason));
        return view.build();
    }

    private Optional<String> stallReason() {
        return earlierStall
                .or(() -> unfinished().stream()
                        .flatMap(stripe -> stripe.stallReason().stream())
                        .findFirst())
                .or(standstill::reason);
    }

    private Optional<String> whyWaiting() {
        return clock.isPaused()
                ? pausedFor.map(other -> "the job waits for " + other + ", which has a higher priority")
                : engine.suspension()
                        .filter(any -> needsEngine())
                        .or(() -> coreHolder.map(
                                other -> "the job waits for its turn at the cores, which job " + other + " holds"));
    }
}
