package io.quorate.protocol.admission;

import com.google.common.collect.SortedSetMultimap;
import com.google.common.collect.TreeMultimap;
import io.quorate.protocol.running.RunningJob;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Gives the coordinator's memory to jobs, in the order of the {@link JobQueue}. A job that has none has no clock either, so
 * nobody is blamed for its wait.
 *
 * <p>A job is <em>admitted</em> only if it will never be in the way of one ahead, so the end of a job takes no other's memory.
 * All correct sites so come to admit the same jobs, and no liar can add one.
 *
 * <p>A site begins an admitted job when it has a place for it, or as soon as a peer has begun it. Whatever one correct site
 * runs, all soon do, and no two can wait for each other. A liar could claim to have begun them all, so one peer's word
 * begins jobs only up to a number of tasks. The rest wait until those end, or until f+1 peers have begun them.
 */
final class MemoryAllocation {
    /** One job more than this many tasks. At about a kilobyte each, they take 64 MiB once they have all run. */
    private static final int MAX_TASKS_ON_ONE_PEERS_WORD = 1 << 16;

    private record Charge(String peer, int tasks) {}

    private final SortedSetMultimap<String, String> claimants = TreeMultimap.create();

    /** For the jobs in memory that were begun on one peer's word, by ID. */
    private final Map<String, Charge> charges = new HashMap<>();

    private final int witnesses;
    private final QueueLimits limits;

    MemoryAllocation(int witnesses, QueueLimits limits) {
        this.witnesses = witnesses;
        this.limits = limits;
    }

    boolean fitsAlone(QueuedJob job) {
        return fitTogether(List.of(job));
    }

    boolean fitTogether(List<QueuedJob> jobs) {
        return jobs.stream()
                        .mapToLong(job -> limits.loadOf(job.bound().stripes()))
                        .sum()
                <= limits.tasksOfOneJob();
    }

    /** Each job must fit beside the heaviest set of earlier jobs that fit together, whether or not those have memory now. */
    List<QueuedJob> admit(List<QueuedJob> order) {
        List<QueuedJob> admitted = new ArrayList<>();
        int capacity = Math.toIntExact(limits.tasksOfOneJob());
        // Bit n is set if some of the earlier jobs weigh n together, and n is at most the capacity.
        BigInteger loads = BigInteger.ONE;
        for (QueuedJob job : order) {
            BigInteger loadsWithIt = loads.shiftLeft(limits.loadOf(job.bound().stripes()));
            if (loadsWithIt.bitLength() - 1 <= capacity) {
                admitted.add(job);
            } else {
                loadsWithIt = loadsWithIt.and(BigInteger.TWO.shiftLeft(capacity).subtract(BigInteger.ONE));
            }
            loads = loads.or(loadsWithIt);
        }
        return admitted;
    }

    /** A peer has spoken of a job that is not in memory here. */
    void heardOf(String jobId, String peer) {
        claimants.put(jobId, peer);
    }

    /** The job has ended, or has been suspended. */
    void release(String jobId) {
        claimants.removeAll(jobId);
        charges.remove(jobId);
    }

    /**
     * The jobs to begin now. Those that peers run use up the places first. A job that has too many tasks lets later ones pass.
     *
     * @param keepsPlace whether a job in memory counts as running
     */
    List<QueuedJob> takeDue(List<QueuedJob> admitted, Predicate<RunningJob> keepsPlace) {
        List<QueuedJob> waiting =
                admitted.stream().filter(job -> job.open.isEmpty()).toList();
        if (waiting.isEmpty()) {
            return waiting;
        }
        List<QueuedJob> due = new ArrayList<>();
        List<QueuedJob> placed = new ArrayList<>();
        for (QueuedJob job : admitted) {
            if (job.is(keepsPlace)) {
                placed.add(job);
            } else if (job.open.isEmpty() && (claimants.get(job.id()).size() >= witnesses || chargeAClaimant(job))) {
                due.add(job);
                placed.add(job);
            }
        }
        for (QueuedJob job : waiting) {
            if (!due.contains(job) && hasPlace(job, placed)) {
                due.add(job);
                placed.add(job);
            }
        }
        due.forEach(job -> claimants.removeAll(job.id()));
        return due;
    }

    /** Jobs of a lower priority do not count. Nor do stalled ones, which may stay so for ever: {@link #admit} bounds their memory. */
    private boolean hasPlace(QueuedJob job, List<QueuedJob> placed) {
        if (job.bound().deadlineMillis() == 0
                && placed.stream().filter(other -> !job.outranks(other)).count() >= limits.running()) {
            return false;
        }
        return tasksOf(job) + tasksBeside(job, placed) <= limits.tasks();
    }

    private long tasksBeside(QueuedJob job, List<QueuedJob> others) {
        return others.stream()
                .filter(other -> !job.outranks(other))
                .mapToLong(this::tasksOf)
                .sum();
    }

    /** False if none of the peers that claim to run the job has tasks to spare. */
    private boolean chargeAClaimant(QueuedJob job) {
        for (String peer : claimants.get(job.id())) {
            if (tasksChargedTo(peer) < MAX_TASKS_ON_ONE_PEERS_WORD) {
                charges.put(job.id(), new Charge(peer, tasksOf(job) + QueueLimits.TASKS_PER_STRIPE));
                return true;
            }
        }
        return false;
    }

    private long tasksChargedTo(String peer) {
        return charges.values().stream()
                .filter(charge -> charge.peer().equals(peer))
                .mapToLong(Charge::tasks)
                .sum();
    }

    private int tasksOf(QueuedJob job) {
        return limits.shareOf(job.bound().stripes());
    }
}
