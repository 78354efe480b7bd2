package io.quorate.protocol.admission;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.quorate.protocol.core.Context;
import io.quorate.protocol.core.Recovered;
import io.quorate.protocol.evidence.JobOutput;
import io.quorate.protocol.evidence.Requests;
import io.quorate.protocol.job.BoundStripe;
import io.quorate.protocol.job.FailureDetector;
import io.quorate.protocol.job.FailureDetector.Haste;
import io.quorate.protocol.job.FailureTexts;
import io.quorate.protocol.job.History;
import io.quorate.protocol.job.JobHost;
import io.quorate.protocol.job.Texts;
import io.quorate.protocol.job.Trust;
import io.quorate.protocol.job.VotingContext;
import io.quorate.protocol.model.Federation;
import io.quorate.protocol.model.Priority;
import io.quorate.protocol.recovery.EngineCommands;
import io.quorate.protocol.running.RunningJob;
import io.quorate.protocol.status.JobViews;
import io.quorate.protocol.voting.VoteLog;
import io.quorate.protocol.wire.Attempt;
import io.quorate.protocol.wire.BindDataset;
import io.quorate.protocol.wire.Counter;
import io.quorate.protocol.wire.Deferral;
import io.quorate.protocol.wire.EngineCommand;
import io.quorate.protocol.wire.Heartbeat;
import io.quorate.protocol.wire.JobBinding;
import io.quorate.protocol.wire.JobChart;
import io.quorate.protocol.wire.JobIds;
import io.quorate.protocol.wire.JobProgress;
import io.quorate.protocol.wire.JobTimes;
import io.quorate.protocol.wire.JobView;
import io.quorate.protocol.wire.Mended;
import io.quorate.protocol.wire.OpenJob;
import io.quorate.protocol.wire.Proposal;
import io.quorate.protocol.wire.Signed;
import io.quorate.protocol.wire.Suspension;
import io.quorate.protocol.wire.VotingMessage;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.UnaryOperator;

/** A site's jobs, from their binding to their outcome, and what it remembers of them afterwards. */
public final class JobManager {
    private final VotingContext site;
    private final Context context;
    private final History history;
    private final Recovered votes;
    private final SortedMap<String, RunningJob> open = new TreeMap<>();
    private final EarlyMessages early = new EarlyMessages();
    private final DueSteps steps = new DueSteps();

    /** By site, since all jobs last stepped. */
    private final Map<String, Occupants> occupants = new HashMap<>();

    private final JobQueue queue;
    private final LateJobs late;
    private final SuspendedJobs suspended;

    /** Of the jobs that are bound and have no outcome, by ID. */
    private final Map<String, Long> specificationBytes = new HashMap<>();

    private Set<String> working = Set.of();
    private Map<String, String> coreHolders = Map.of();
    private Set<String> stalled = Set.of();
    private long arrivals;

    public JobManager(
            Context context,
            FailureDetector detector,
            Trust trust,
            JobHost host,
            QueueLimits limits,
            Recovered journal) {
        this.context = context;
        queue = new JobQueue(context, detector, limits, journal);
        late = new LateJobs(context, host);
        suspended = new SuspendedJobs(context, journal);
        history = new History(context.archive());
        site = new VotingContext(context, detector, trust, history, new FailureTexts(), host);
        votes = new Recovered(
                new TreeMap<>(journal.entries().subMap(VoteLog.PREFIX, VoteLog.PREFIX + Character.MAX_VALUE)));
    }

    /** Queues the job. One that had begun before a restart does not wait. */
    public void begin(JobBinding binding, List<BindDataset> datasets, long nowMillis) {
        List<BoundStripe> stripes = BoundStripe.stripesOf(binding, context.federation());
        OpenJob command = EngineCommands.toOpen(Requests.submitOf(binding), datasets);
        BoundStripe bound = stripes.get(0);
        steps.anyMayHaveChanged();
        late.bound(bound.id(), bound.specification());
        arrivals++;
        specificationBytes.put(bound.id(), Requests.heapBytesOf(bound.specification()));
        QueuedJob job = queue.add(stripes, command, Requests.submitOf(binding).getSubmittedAtMillis());
        if (suspended.find(bound.id()).isPresent()) {
            recoveredVotes(bound.id()).clear();
        }
        if (!recoveredVotes(bound.id()).isEmpty()) {
            start(job, nowMillis);
        } else {
            early.sendersOn(bound.id()).forEach(peer -> queue.heardOf(bound.id(), peer));
        }
    }

    private void start(QueuedJob due, long nowMillis) {
        String id = due.id();
        boolean resumes = suspended.find(id).isPresent();
        RunningJob job = new RunningJob(
                resumes ? site.with(suspended.nextIncarnation()) : site,
                due.stripes,
                due.command,
                resumes ? suspended.votesOf(id) : votes,
                peer -> pendingBytesBeside(id, peer),
                name -> jobsBeside(id, name),
                nowMillis);
        recoveredVotes(id).clear();
        suspended.remove(id);
        open.put(id, job);
        due.open = Optional.of(job);
        arrivals++;
        job.recomputeSigned(due.owed);
        early.deliver(id, (from, message) -> job.onMessage(from, message, nowMillis));
    }

    /** A last step journals all that the job has taken in. */
    private void suspend(String id, long nowMillis) {
        open.get(id).advance(nowMillis, false);
        RunningJob job = open.remove(id);
        job.note("Site " + context.self() + " suspends the job: another is ahead of it in the queue, and"
                + " there is no memory for both. Its intermediate data will be computed again.");
        suspended.add(id, job);
        queue.release(id);
        context.outbox().command(EngineCommand.newBuilder().setCloseJob(id).build());
    }

    /** A job that resumes has forgotten what its peers claimed. */
    public long resumptions() {
        return suspended.resumptions();
    }

    /** A job that is stalled or has a lower priority takes next to none of a site's time, so it is no excuse for lag. */
    private int jobsBeside(String jobId, String name) {
        return occupants
                .computeIfAbsent(
                        name,
                        site -> new Occupants(open.keySet().stream()
                                .filter(id ->
                                        !stalled.contains(id) && open.get(id).mayOccupy(site))
                                .map(id -> queue.find(id).orElseThrow())
                                .toList()))
                .beside(queue.find(jobId).orElseThrow());
    }

    private long pendingBytesBeside(String jobId, String peer) {
        return open.entrySet().stream()
                .filter(each -> !each.getKey().equals(jobId))
                .mapToLong(each -> each.getValue().pendingBytesOf(peer))
                .sum();
    }

    /** Whether {@link #end} was called for it, in this life or an earlier one. */
    public boolean hasEnded(String jobId) {
        return history.hasLastView(jobId);
    }

    /** Once for each job, also for one that ended while this site was away. */
    public void end(JobBinding binding, Proposal outcome, long nowMillis) {
        List<BoundStripe> stripes = BoundStripe.stripesOf(binding, context.federation());
        BoundStripe bound = stripes.get(0);
        steps.anyMayHaveChanged();
        Optional<RunningJob> job = Optional.ofNullable(open.remove(bound.id()));
        List<JobView> views = new ArrayList<>(job.map(RunningJob::stripeViews)
                .orElseGet(() -> stripes.stream().map(JobViews::unbegun).toList()));
        JobOutput output = new JobOutput(outcome.getCommitted());
        for (BoundStripe stripe : stripes) {
            JobView view = history.withCounters(views.get(stripe.stripe()), stripe.stripe());
            views.set(stripe.stripe(), outcome.hasCommitted() ? JobViews.committed(view, stripe, output) : view);
        }
        history.ended(JobViews.join(views)
                .setSentBytes(job.map(RunningJob::sentBytes).orElse(0L))
                .setTimes(job.map(ended -> ended.times().setDecidedMillis(ended.elapsedMillis(nowMillis)))
                        .orElseGet(JobTimes::newBuilder))
                .setEnded(true)
                .build());
        job.ifPresent(ended -> history.keepChart(bound.id(), ended.chart()));
        job.ifPresent(RunningJob::blameTheSilent);
        site.trust().jobEnded(bound.id());
        recoveredVotes(bound.id()).clear();
        queue.remove(bound.id());
        suspended.remove(bound.id());
        specificationBytes.remove(bound.id());
        late.ended(bound.id());
        site.failureTexts().forget(bound.id());
        job.ifPresent(ended -> ended.keepOutputs(outcome, binding));
        context.outbox().erase(VoteLog.prefixOf(bound.id()));
        context.outbox()
                .command(EngineCommand.newBuilder().setCloseJob(bound.id()).build());
    }

    private Map<String, ByteString> recoveredVotes(String jobId) {
        String prefix = VoteLog.prefixOf(jobId);
        return votes.entries().subMap(prefix, prefix + Character.MAX_VALUE);
    }

    /** Those that are bound and have no outcome. */
    public int count() {
        return queue.ids().size();
    }

    public long countWithDeadline() {
        return queue.countWithDeadline();
    }

    /** The heap that their specifications take. */
    public long specificationBytes() {
        return specificationBytes.values().stream().mapToLong(Long::longValue).sum();
    }

    public boolean isOpen(String jobId) {
        return open.containsKey(jobId);
    }

    public void onMessage(String from, VotingMessage message, long nowMillis) {
        if (message.hasInputRemoved()) {
            late.onStatement(message.getJobId(), message.getInputRemoved());
        } else if (isOpen(message.getJobId())) {
            change(message.getJobId()).orElseThrow().onMessage(from, message, nowMillis);
        } else if (!hasEnded(message.getJobId())) {
            early.keep(from, message);
            queue.heardOf(message.getJobId(), from);
        }
    }

    public void onHeartbeat(String from, Heartbeat heartbeat) {
        site.detector().claimed(from, heartbeat.getImpediment());
        heartbeat.getDeferralsList().forEach(deferral -> queue.heard(from, deferral));
        heartbeat.getJobsList().forEach(claim -> queue.heardOf(claim.getJobId(), from));
        heartbeat
                .getJobsList()
                .forEach(claim -> change(claim.getJobId()).ifPresent(job -> job.onProgress(from, claim)));
    }

    public void onAttempt(Attempt attempt, long nowMillis) {
        if (attempt.getTrouble().getScratchFull()) {
            queue.diskWasFull();
        }
        change(attempt.getJobId()).ifPresent(job -> job.onAttempt(attempt, nowMillis));
    }

    public void onMended(Mended mended) {
        if (mended.getScratchFull()) {
            queue.diskWasFull();
        }
        change(mended.getJobId()).ifPresent(job -> job.onMended(mended));
    }

    /** The engine has work of these jobs, and its tasks advance. */
    public void engineWorksOn(List<String> jobIds) {
        working = Set.copyOf(jobIds);
    }

    /** These jobs have tasks and no core. Each is listed with the job that holds the most cores. */
    public void jobsAwaitCores(Map<String, String> holderByJob) {
        coreHolders = Map.copyOf(holderByJob);
    }

    /** The highest priority at which the engine hashes or prepares input. */
    public void enginePrepares(Priority priority) {
        queue.enginePrepares(priority);
    }

    public void inputRepaired(String jobId) {
        change(jobId).ifPresent(RunningJob::inputRepaired);
    }

    /** Every statement on the job's result that this site has. Those for a job in the queue are not checked yet. */
    public List<Signed> statementsOn(String jobId) {
        return find(jobId)
                .map(RunningJob::statements)
                .or(() -> suspended.find(jobId).map(Suspension::getStatementsList))
                .orElseGet(() -> early.statementsOn(jobId));
    }

    /** The site has signed for these parts and lost them. False if the job has not begun here. */
    public boolean recomputeSigned(String jobId, BitSet parts) {
        change(jobId).ifPresent(job -> {
            queue.find(jobId).orElseThrow().owed.or(parts);
            job.recomputeSigned(parts);
        });
        return isOpen(jobId);
    }

    /** Adds to what {@code quorate explain} tells of the job. */
    public void note(String jobId, String sentence) {
        if (isUnended(jobId) && !isOpen(jobId)) {
            history.note(jobId, 0, sentence);
            return;
        }
        find(jobId).ifPresentOrElse(job -> job.note(sentence), () -> history.noteAfterEnd(jobId, sentence));
    }

    /** Whatever the engine still holds is reported again when it is asked for, so nothing is assumed of it. */
    public void engineAttached() {
        var kept = new TreeSet<>(queue.ids());
        kept.addAll(site.host().recomputingJobs());
        context.outbox()
                .command(EngineCommand.newBuilder()
                        .setKeepJobs(JobIds.newBuilder().addAllIds(kept))
                        .build());
        site.trust().tellEngine();
        queue.engineAttached();
        open.values().forEach(RunningJob::engineReplaced);
    }

    /** Something has happened that any job may be waiting for. */
    public void anyMayHaveChanged() {
        steps.anyMayHaveChanged();
    }

    /** What the job has asked of the store is answered. */
    public void storeAnswered(String jobId) {
        var unused = change(jobId);
    }

    public void advance(long nowMillis, boolean engineAttached) {
        late.advance(nowMillis);
        suspended.advance();
        if (steps.takeAll(open.size(), nowMillis)) {
            advanceAll(nowMillis, engineAttached);
        } else {
            steps.takeChanged().forEach(id -> open.get(id).advance(nowMillis, engineAttached));
        }
    }

    private void advanceAll(long nowMillis, boolean engineAttached) {
        open.keySet().stream().filter(id -> !queue.isAdmitted(id)).toList().forEach(id -> suspend(id, nowMillis));
        // A stalled job may stay so for ever, and gives up its place, unless the next would stall for the same reason.
        boolean isQueueBlocked = open.size() < count() && obstacleToEveryJob().isPresent();
        queue.takeDue(suspended::isSynced, job -> isQueueBlocked || !job.isStalled())
                .forEach(due -> start(due, nowMillis));
        queue.advance(
                engineAttached, isQueueBlocked || !site.host().recomputingJobs().isEmpty(), nowMillis);
        stalled = Set.copyOf(
                Maps.filterValues(open, RunningJob::isStalledAtEverySite).keySet());
        occupants.clear();
        open.forEach((id, job) -> job.engineWorks(working.contains(id)));
        open.forEach((id, job) -> job.awaitsCoresOf(Optional.ofNullable(coreHolders.get(id))));
        open.values().forEach(job -> job.advance(nowMillis, engineAttached));
    }

    private Optional<String> obstacleToEveryJob() {
        Federation federation = context.federation();
        if (!site.detector().hearsAQuorum()) {
            return Optional.of("too many sites are silent for any job to end: "
                    + Texts.list(site.detector().silent()));
        }
        List<String> absent = federation.sites().stream()
                .filter(each -> site.detector().absence(each).isPresent())
                .toList();
        return federation.size() - absent.size() < federation.witnesses()
                ? Optional.of("too few sites can compute; these cannot: " + Texts.list(absent))
                : Optional.empty();
    }

    private JobView queuedView(QueuedJob job) {
        String reason = queue.whyWaiting(job);
        return JobViews.join(job.stripes.stream().map(JobViews::unbegun).toList())
                .setWaitReason(reason)
                .addWarnings(reason)
                .setStallReason(obstacleToEveryJob()
                        .map(obstacle -> "the job waits in the queue, and " + obstacle)
                        .orElse(""))
                .build();
    }

    /** Whether the job is bound and has no outcome, in memory or not. */
    public boolean isUnended(String jobId) {
        return specificationBytes.containsKey(jobId);
    }

    /** Grows whenever a job is bound or begins here, and so has a use for claims that came too early. */
    public long arrivals() {
        return arrivals;
    }

    /** Messages from the peer, or else to it, were lost. */
    public void onLoss(String peer, boolean isIncoming) {
        steps.anyMayHaveChanged();
        open.values().forEach(job -> job.onLoss(peer, isIncoming));
    }

    public boolean hasUrgentProgress() {
        return open.values().stream().anyMatch(RunningJob::hasUrgentProgress);
    }

    public Haste heartbeatHaste() {
        return open.values().stream()
                .map(RunningJob::heartbeatHaste)
                .max(Comparator.naturalOrder())
                .orElse(Haste.NONE);
    }

    public List<Deferral> deferrals() {
        return queue.deferrals();
    }

    public List<JobProgress> progress() {
        return open.values().stream()
                .flatMap(job -> job.announceProgress().stream())
                .toList();
    }

    public Optional<JobView> view(String jobId, boolean withIncidents) {
        return find(jobId)
                .map(RunningJob::view)
                .or(() -> queue.find(jobId).map(this::queuedView))
                .or(() -> history.lastView(jobId))
                .map(view -> view.toBuilder()
                        .setSentBytes(view.getSentBytes() + site.host().bulkBytesSent(jobId))
                        .addAllIncidents(withIncidents ? history.incidentsOf(jobId) : List.of())
                        .build());
    }

    /** Does nothing unless the job was open here when it ended. */
    public void amendTimes(String jobId, UnaryOperator<JobTimes> amendment) {
        history.lastView(jobId)
                .filter(view -> view.getTimes().hasDecidedMillis())
                .ifPresent(view -> history.ended(view.toBuilder()
                        .setTimes(amendment.apply(view.getTimes()))
                        .build()));
    }

    /** Of a job that has ended. */
    public List<Counter> countersOf(String jobId, int stripe) {
        return history.countersOf(jobId, stripe);
    }

    public void keepCounters(String jobId, int stripe, List<Counter> totals) {
        history.keepCounters(jobId, stripe, totals);
    }

    public Optional<JobChart> chart(String jobId) {
        return find(jobId).map(RunningJob::chart).or(() -> history.lastChart(jobId));
    }

    /** For an event, after which the job must take a step in this turn. */
    private Optional<RunningJob> change(String jobId) {
        Optional<RunningJob> job = find(jobId);
        job.ifPresent(any -> steps.changed(jobId));
        return job;
    }

    /** Whether a job waits for the register with an outcome that the site should have signed, and has not. */
    public boolean hasOutcomeWithout(String site) {
        return open.values().stream().anyMatch(job -> job.hasOutcomeWithout(site));
    }

    private Optional<RunningJob> find(String jobId) {
        return Optional.ofNullable(open.get(jobId));
    }
}
