package io.quorate.protocol.admission;

import io.quorate.protocol.core.Context;
import io.quorate.protocol.core.Invariant;
import io.quorate.protocol.core.Recovered;
import io.quorate.protocol.job.BoundStripe;
import io.quorate.protocol.job.FailureDetector;
import io.quorate.protocol.model.Priority;
import io.quorate.protocol.running.RunningJob;
import io.quorate.protocol.wire.Deferral;
import io.quorate.protocol.wire.DeferralRecord;
import io.quorate.protocol.wire.EngineCommand;
import io.quorate.protocol.wire.OpenJob;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * All jobs that are bound and have no outcome, in one order: by priority, and then by the time at which their clients
 * signed them. A job gives up whatever one ahead of it lacks.
 *
 * <pre>
 * cores    to a higher priority that advances   its running tasks stop, and so does its clock
 * scratch  see {@link ScratchAllocation}        it also loses its intermediate data
 * memory   see {@link MemoryAllocation}         it keeps only its votes, in the journal
 * </pre>
 *
 * A job may stand still for ever, so such a job goes to the back until it advances again: see {@link Deferrals}. The first
 * job waits for no other at any correct site, and either ends or is deferred. So no jobs can wait for each other.
 */
final class JobQueue {
    /** How long a deferred job at first leaves its memory or scratch space to a lower priority, before it tries again. */
    private static final long RETRY_MILLIS = 60_000;

    private final Context context;
    private final FailureDetector detector;
    private final Map<String, DeferralRecord> recovered;
    private final SortedMap<String, QueuedJob> jobs = new TreeMap<>();
    private final MemoryAllocation memory;
    private final ScratchAllocation scratch = new ScratchAllocation();

    /** Without those that can never have memory here. */
    private List<QueuedJob> order = List.of();

    private List<QueuedJob> admitted = List.of();
    private Priority enginesOwnWork = Priority.LOW;
    private Priority toldToEngine = Priority.LOW;

    JobQueue(Context context, FailureDetector detector, QueueLimits limits, Recovered journal) {
        this.detector = detector;
        this.context = context;
        memory = new MemoryAllocation(context.federation().witnesses(), limits);
        recovered = journal.readAll(Deferrals.PREFIX, DeferralRecord.parser());
    }

    QueuedJob add(List<BoundStripe> stripes, OpenJob command, long submittedAtMillis) {
        String id = command.getJobId();
        DeferralRecord record = recovered.getOrDefault(id + "/", DeferralRecord.getDefaultInstance());
        jobs.put(id, new QueuedJob(stripes, command, submittedAtMillis, new Deferrals(context, id, record)));
        sort();
        return jobs.get(id);
    }

    /** The job has ended, whether or not it was ever added. */
    void remove(String jobId) {
        Optional<Deferral> asked = Optional.ofNullable(jobs.remove(jobId)).flatMap(job -> job.deferrals.request());
        if (recovered.remove(jobId + "/") != null || asked.isPresent()) {
            context.outbox().erase(Deferrals.PREFIX + jobId + "/");
        }
        release(jobId);
        sort();
    }

    /** The job has left the memory. */
    void release(String jobId) {
        find(jobId).ifPresent(job -> job.open = Optional.empty());
        memory.release(jobId);
        scratch.release(jobId);
    }

    private void sort() {
        order = jobs.values().stream()
                .filter(memory::fitsAlone)
                .sorted(QueuedJob.ORDER)
                .toList();
        admitted = memory.admit(order);
    }

    Set<String> ids() {
        return jobs.keySet();
    }

    long countWithDeadline() {
        return jobs.values().stream()
                .filter(job -> job.bound().deadlineMillis() != 0)
                .count();
    }

    Optional<QueuedJob> find(String jobId) {
        return Optional.ofNullable(jobs.get(jobId));
    }

    boolean isAdmitted(String jobId) {
        return admitted.contains(jobs.get(jobId));
    }

    /** A peer has spoken of the job, which need not be bound. */
    void heardOf(String jobId, String peer) {
        find(jobId).filter(job -> job.open.isEmpty()).ifPresent(job -> memory.heardOf(jobId, peer));
    }

    void heard(String peer, Deferral deferral) {
        find(deferral.getJobId()).ifPresent(job -> move(job, () -> job.deferrals.heard(peer, deferral)));
    }

    private void move(QueuedJob job, Runnable decision) {
        int rank = job.deferrals.rank();
        decision.run();
        if (job.deferrals.rank() != rank) {
            sort();
        }
    }

    List<Deferral> deferrals() {
        return jobs.values().stream()
                .flatMap(job -> job.deferrals.request().stream())
                .toList();
    }

    void diskWasFull() {
        scratch.diskWasFull();
    }

    /** The highest priority at which the engine hashes or prepares input for a client. */
    void enginePrepares(Priority priority) {
        enginesOwnWork = priority;
    }

    void engineAttached() {
        toldToEngine = Priority.LOW;
    }

    /** The jobs to begin now. */
    List<QueuedJob> takeDue(Predicate<String> canBegin, Predicate<RunningJob> keepsPlace) {
        return memory.takeDue(
                admitted.stream().filter(job -> canBegin.test(job.id())).toList(), keepsPlace);
    }

    /** @param isOtherWorkDue see {@link ScratchAllocation#advance} */
    void advance(boolean engineAttached, boolean isOtherWorkDue, long nowMillis) {
        List<QueuedJob> open =
                order.stream().filter(job -> job.open.isPresent()).toList();
        Invariant.BOUNDED_RESOURCES.check(
                memory.fitTogether(open), "its %s running jobs do not fit its memory", open.size());
        if (engineAttached) {
            scratch.advance(open, isOtherWorkDue);
        }
        Priority highest = shareCores(open);
        if (engineAttached && highest != toldToEngine) {
            toldToEngine = highest;
            context.outbox()
                    .command(EngineCommand.newBuilder()
                            .setPauseBelow(highest.number())
                            .build());
        }
        order.forEach(job -> move(job, () -> watch(job, open, nowMillis)));
    }

    /** Returns the highest priority that advances. No peer's word counts for that, so no liar can stop a clock. */
    private Priority shareCores(List<QueuedJob> open) {
        Priority highest = Priority.LOW;
        String first = "";
        for (QueuedJob job : open) {
            if (job.priority().isAbove(highest) && job.is(RunningJob::advances)) {
                highest = job.priority();
                first = job.id();
            }
        }
        for (QueuedJob queued : open) {
            RunningJob job = queued.open.orElseThrow();
            if (highest.isAbove(queued.priority())) {
                job.leaveCoresTo("job " + first);
            } else if (enginesOwnWork.isAbove(queued.priority())) {
                job.leaveCoresTo("the hashing or preparing of input");
            } else {
                job.regainCores();
            }
        }
        return highest;
    }

    private void watch(QueuedJob job, List<QueuedJob> open, long nowMillis) {
        Deferrals deferrals = job.deferrals;
        boolean standsStill = job.is(each -> each.standsStill(deferrals.stretch(RunningJob.LONGEST_TASK_MILLIS)));
        boolean isMended = job.is(RunningJob::takeNewAgreement) && !standsStill;
        List<QueuedJob> behind = standsStill ? order.subList(order.indexOf(job) + 1, order.size()) : List.of();
        // Without a quorum, no other job would do better.
        if (!behind.isEmpty() && detector.hearsAQuorum()) {
            long patienceMillis = behind.stream()
                    .mapToLong(other -> other.deferrals.stretch(context.timing().allowanceMillis()))
                    .min()
                    .orElseThrow();
            deferrals.deferAfter(patienceMillis, nowMillis);
        } else if (deferrals.isDeferred() && isMended) {
            deferrals.recallAfter(0, nowMillis);
        } else if (deferrals.isDeferred()
                && (job.open.isEmpty() || job.is(RunningJob::waitsForScratch))
                && open.stream().anyMatch(job::outranks)) {
            // It cannot show that it is mended.
            deferrals.recallAfter(deferrals.stretch(RETRY_MILLIS), nowMillis);
        } else {
            deferrals.stay();
        }
    }

    /** For a job that is not in memory. */
    String whyWaiting(QueuedJob job) {
        if (!memory.fitsAlone(job)) {
            return "the job waits in the queue, since it has more tasks than this site has memory for; cancel it, or give every coordinator a larger heap";
        }
        return "the job waits in the queue"
                + order.stream()
                        .filter(other -> other.open.isPresent())
                        .findFirst()
                        .map(other -> " behind job " + other.id())
                        .orElse("")
                + (admitted.contains(job) ? ", until a running job has ended" : ", until there is memory for it");
    }
}
