package io.quorate.protocol.voting;

import io.quorate.protocol.wire.JobView;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * The jobs that are bound and have not begun at this site. Such a job has no clock yet, so nobody is blamed for its wait.
 *
 * <p>The register puts jobs in no order, and sites may learn of them in different ones. So a site begins its oldest
 * job when it has room, and any job as soon as a peer has begun it. Whatever one correct site runs, all soon do, and no
 * two can wait for each other. A liar can only make jobs begin early.
 */
final class JobQueue {
    record Waiting(BoundJob job, String datasetRoot) {}

    private final Map<String, Waiting> waiting = new LinkedHashMap<>();
    private final SortedSet<String> begunElsewhere = new TreeSet<>();

    void add(Waiting job) {
        waiting.put(job.job().id(), job);
    }

    void remove(String jobId) {
        waiting.remove(jobId);
        begunElsewhere.remove(jobId);
    }

    /** A peer has spoken of the job, which need not be waiting. */
    void heardOf(String jobId) {
        if (waiting.containsKey(jobId)) {
            begunElsewhere.add(jobId);
        }
    }

    /** Oldest first. */
    Set<String> ids() {
        return Collections.unmodifiableSet(waiting.keySet());
    }

    /** The jobs to begin now, if the site has room for so many more. Those that peers run use it up first. */
    List<Waiting> takeDue(long room) {
        List<String> due = new ArrayList<>(begunElsewhere);
        ids().stream()
                .filter(id -> !begunElsewhere.contains(id))
                .limit(Math.max(0, room - begunElsewhere.size()))
                .forEach(due::add);
        List<Waiting> jobs = due.stream().map(waiting::get).toList();
        due.forEach(this::remove);
        return jobs;
    }

    Optional<JobView.Builder> view(String jobId) {
        return Optional.ofNullable(waiting.get(jobId))
                .map(each -> JobView.newBuilder()
                        .setJobId(jobId)
                        .addAllActiveSites(each.job().active())
                        .addWarnings("the job waits in the queue until others have ended"));
    }
}
