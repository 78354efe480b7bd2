package io.quorate.protocol.voting;

import io.quorate.protocol.core.Backoff;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Lets jobs take turns when this site's scratch disks cannot hold them together. Otherwise each would keep its
 * intermediate data and wait for the others' space.
 *
 * <p>When a task has met a full disk on every try, one job gets the turn and all others <em>give way</em>: the engine drops
 * their data. They then run again one at a time, and no new job starts during a turn. Every site prefers the largest input,
 * and then the lowest ID, so a job's sites usually run it together. Nothing depends on that, since a job that has given way
 * still votes for what it had computed.
 *
 * <p>A turn lasts until its job ends or stands still. A job that stands still keeps its data until the disks are full again.
 */
final class ScratchTurns {
    /** For a job that can do nothing by itself: time for the others' files to be deleted, or for its peers to vote. */
    private static final long IDLE_MILLIS = 120_000;

    /** For a job whose tasks run and do not end. It doubles whenever the job loses its data to it, so any task gets its time. */
    private static final long FIRST_BUSY_MILLIS = 1_800_000;

    /** A job that has failed in its turn pauses before the next, ever longer up to this. The disks may have grown by then. */
    private static final long LONGEST_PAUSE_MILLIS = 86_400_000;

    private static final String REASON =
            "its scratch disks cannot hold all running jobs, so this one waits for its turn";

    private static final Comparator<Job> SHARED_ORDER =
            Comparator.comparingLong(Job::inputBytes).reversed().thenComparing(Job::id);

    private static final class Patience {
        final Backoff pauses = new Backoff(IDLE_MILLIS, LONGEST_PAUSE_MILLIS);
        long busyMillis = FIRST_BUSY_MILLIS;
    }

    /** The jobs that have given way, by ID, in the order of their next turns. */
    private final Map<String, Job> waiting = new LinkedHashMap<>();

    private final Map<String, Patience> patience = new HashMap<>();
    private Optional<Job> holder = Optional.empty();

    void ended(String jobId) {
        waiting.remove(jobId);
        patience.remove(jobId);
        holder = holder.filter(job -> !job.id().equals(jobId));
    }

    /** @param isOtherWorkDue whether jobs wait in the queue, or ended ones are being recomputed */
    void advance(Collection<Job> open, boolean isOtherWorkDue, long nowMillis) {
        List<Job> users = open.stream().filter(Job::usesScratch).toList();
        holder = holder.filter(job -> !standsStill(job));
        Optional<Job> next = waiting.values().stream()
                .filter(job -> job.needsEngine() && patienceWith(job).pauses.isDue(nowMillis))
                .findFirst();
        boolean mustMakeRoom = users.stream().anyMatch(Job::lacksScratch)
                && (users.size() > 1 || (isOtherWorkDue && standsStill(users.get(0))));
        if (holder.isEmpty() && (mustMakeRoom || next.isPresent())) {
            holder = users.stream()
                    .filter(job -> job.needsEngine() && !standsStill(job))
                    .min(SHARED_ORDER)
                    .or(() -> next);
            holder.filter(job -> waiting.remove(job.id(), job)).ifPresent(Job::resume);
        }
        if (mustMakeRoom) {
            users.stream().filter(job -> !isHolder(job)).sorted(SHARED_ORDER).forEach(job -> giveWay(job, nowMillis));
            holder.ifPresent(Job::roomWasMade);
        }
        for (Job job : open) {
            if (!job.usesScratch() && !waiting.containsKey(job.id())) {
                if (holder.isEmpty() || isHolder(job)) {
                    job.resume();
                } else {
                    job.suspend(REASON);
                }
            }
        }
    }

    private void giveWay(Job job, long nowMillis) {
        Patience left = patienceWith(job);
        String reason = REASON;
        if (job.millisWithoutOutput() > left.busyMillis && job.millisIdle() <= IDLE_MILLIS) {
            left.busyMillis *= 2;
        } else if (standsStill(job) && job.needsEngine()) {
            left.pauses.startWait(nowMillis);
            reason = job.reasonToStepAside().orElse(REASON);
        }
        job.suspend(reason);
        waiting.put(job.id(), job);
    }

    private boolean isHolder(Job job) {
        return holder.filter(job::equals).isPresent();
    }

    private boolean standsStill(Job job) {
        return job.millisIdle() > IDLE_MILLIS || job.millisWithoutOutput() > patienceWith(job).busyMillis;
    }

    private Patience patienceWith(Job job) {
        return patience.computeIfAbsent(job.id(), id -> new Patience());
    }
}
