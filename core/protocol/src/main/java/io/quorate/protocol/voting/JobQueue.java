package io.quorate.protocol.voting;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.SortedSetMultimap;
import com.google.common.collect.TreeMultimap;
import io.quorate.protocol.wire.JobView;
import io.quorate.protocol.wire.OpenJob;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The jobs that are bound and have not begun at this site. Such a job has no clock yet, so nobody is blamed for its wait.
 *
 * <p>The register puts jobs in no order, and sites may learn of them in different ones. So a site begins its oldest
 * job when it has room, and any job as soon as a peer has begun it. Whatever one correct site runs, all soon do, and no
 * two can wait for each other.
 *
 * <p>A running job takes memory for each of its tasks, and a liar could claim to have begun them all. So one peer's word
 * begins jobs only up to a number of tasks. The rest wait until those end, or until f+1 peers have begun them. No job
 * begins, on anyone's word, unless the {@link JobOrder} has memory for it.
 */
final class JobQueue {
    /** One job more than this many tasks. At about a kilobyte each, they take 64 MiB once they have all run. */
    private static final int MAX_TASKS_ON_ONE_PEERS_WORD = 1 << 16;

    private record Charge(String peer, int tasks) {}

    record Waiting(List<BoundJob> stripes, OpenJob open) {
        BoundJob job() {
            return stripes.get(0);
        }
    }

    private final Map<String, Waiting> waiting = new LinkedHashMap<>();
    private final SortedSetMultimap<String, String> claimants = TreeMultimap.create();

    /** For the jobs that were begun on one peer's word and have not ended, by ID. */
    private final Map<String, Charge> charges = new HashMap<>();

    private final Multiset<String> chargedTasks = HashMultiset.create();
    private final int witnesses;
    private final QueueLimits limits;

    JobQueue(int witnesses, QueueLimits limits) {
        this.limits = limits;
        this.witnesses = witnesses;
    }

    /** The job is new, or has been suspended. */
    void add(Waiting job) {
        remove(job.job().id());
        waiting.put(job.job().id(), job);
    }

    /** The job has ended, whether or not it had begun here. */
    void remove(String jobId) {
        waiting.remove(jobId);
        claimants.removeAll(jobId);
        Optional.ofNullable(charges.remove(jobId))
                .ifPresent(charge -> chargedTasks.remove(charge.peer(), charge.tasks()));
    }

    /** A peer has spoken of the job, which need not be waiting. */
    void heardOf(String jobId, String peer) {
        if (waiting.containsKey(jobId)) {
            claimants.put(jobId, peer);
        }
    }

    /** Oldest first. */
    Set<String> ids() {
        return Collections.unmodifiableSet(waiting.keySet());
    }

    /**
     * The jobs to begin now, if the site has room for so many more, with so many tasks. Those that peers run use it up
     * first. A job that has too many tasks lets later ones pass.
     */
    List<Waiting> takeDue(long room, long roomForTasks, Predicate<String> hasMemory) {
        Set<String> due = new LinkedHashSet<>();
        for (String id : claimants.keySet()) {
            if (hasMemory.test(id) && (claimants.get(id).size() >= witnesses || chargeAClaimant(id))) {
                due.add(id);
            }
        }
        long tasksLeft = roomForTasks - due.stream().mapToLong(this::tasksOf).sum();
        for (String id : ids()) {
            if (due.size() < room && tasksOf(id) <= tasksLeft && hasMemory.test(id) && due.add(id)) {
                tasksLeft -= tasksOf(id);
            }
        }
        due.forEach(claimants::removeAll);
        return due.stream().map(waiting::remove).toList();
    }

    /** False if none of the peers that claim to run the job has tasks to spare. */
    private boolean chargeAClaimant(String jobId) {
        for (String peer : claimants.get(jobId)) {
            if (chargedTasks.count(peer) < MAX_TASKS_ON_ONE_PEERS_WORD && tasksOf(jobId) <= limits.tasks()) {
                int tasks = tasksOf(jobId) + QueueLimits.TASKS_PER_STRIPE;
                charges.put(jobId, new Charge(peer, tasks));
                chargedTasks.add(peer, tasks);
                return true;
            }
        }
        return false;
    }

    private int tasksOf(String jobId) {
        return limits.shareOf(waiting.get(jobId).job().stripes());
    }

    Optional<JobView.Builder> view(String jobId) {
        return Optional.ofNullable(waiting.get(jobId))
                .map(
                        each -> JobViews.join(each.stripes().stream()
                                        .map(JobViews::unbegun)
                                        .toList())
                                .addWarnings(
                                        tasksOf(jobId) <= limits.tasks()
                                                ? "the job waits in the queue until others have ended"
                                                : "the job waits in the queue, since it has more tasks than this site has memory for; cancel it, or give every coordinator a larger heap"));
    }
}
