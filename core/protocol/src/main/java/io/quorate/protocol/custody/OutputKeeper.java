package io.quorate.protocol.custody;

import com.google.protobuf.ByteString;
import io.quorate.protocol.evidence.JobOutput;
import io.quorate.protocol.wire.Committed;
import io.quorate.protocol.wire.CustodyView;
import io.quorate.protocol.wire.OutputCustody;
import io.quorate.protocol.wire.Proposal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** The output of all jobs that have ended, and which peers have been silent too long to count as its holders. */
final class OutputKeeper {

    private final Services services;
    private final CustodyContext site;
    private final Recomputer recomputer;
    private final Readiness readiness;
    private final EndedJobs jobs;
    private final RepeatedAudits audits;
    private final Map<String, List<EndedJobs.Entry>> byDataset = new HashMap<>();
    private final SortedMap<String, OutputCustody> shortOutputs = new TreeMap<>();
    private final Map<String, Long> silentSinceMillis = new HashMap<>();
    private final Set<String> removed = new HashSet<>();
    private final Set<String> gone = new HashSet<>();

    /** The jobs whose copies have not been counted under the plan for the next epoch. */
    private final SortedSet<String> uncounted = new TreeSet<>();

    OutputKeeper(Services services, InputKeeper inputs, Recomputer recomputer, int recentJobs, Readiness readiness) {
        this.services = services;
        this.site = services.site();
        this.jobs = new EndedJobs(site, inputs, this::build, recentJobs);
        this.audits = new RepeatedAudits(site, id -> find(id).ifPresent(StoredOutput::auditAgain));
        this.recomputer = recomputer;
        this.readiness = readiness;
    }

    /** Wakes it, if it rests. */
    Optional<StoredOutput> find(String jobId) {
        return jobs.find(jobId).flatMap(EndedJobs.Entry::output);
    }

    long permanentBytes() {
        return jobs.permanentBytes();
    }

    BooleanSupplier wakingBudget() {
        return jobs.wakingBudget();
    }

    Optional<EndedJobs.Entry> endedJob(String jobId) {
        return jobs.find(jobId);
    }

    /**
     * All of its parts go if the job failed or was cancelled, or if its output was removed.
     *
     * @param inDoubt the site may have lost some of them already
     */
    void ended(BoundJob job, Proposal outcome, boolean atStart, boolean inDoubt) {
        boolean kept = outcome.hasCommitted() && !isRemoved(job.id());
        EndedJobs.Entry entry = jobs.add(job, kept ? Optional.of(outcome.getCommitted()) : Optional.empty(), atStart);
        readiness.report(job.id(), kept && inDoubt ? LossState.UNCHECKED : LossState.MADE_UP);
        if (kept && inDoubt) {
            entry.output().orElseThrow().doubtEverything();
        }
        if (kept && site.plan().isPresent()) {
            uncounted.add(job.id());
        }
        if (kept) {
            for (BoundDataset dataset : job.datasets()) {
                dataset.keepFor(job.id(), true);
                byDataset
                        .computeIfAbsent(dataset.name(), name -> new ArrayList<>())
                        .add(entry);
            }
        }
        if (atStart) {
            jobs.restSurplus();
        }
    }

    private StoredOutput build(BoundJob job, Committed committed, Scrubber.Schedule scrubs) {
        JobOutput output = new JobOutput(committed);
        return new StoredOutput(
                services,
                recomputer,
                job,
                output,
                new Copies(site, job, output, each -> gone.contains(each) || site.isLeaving(each)),
                readiness,
                scrubs,
                audits,
                shortage -> {
                    uncounted.remove(job.id());
                    shortOutputs.compute(job.id(), (id, last) -> shortage.orElse(null));
                });
    }

    /** The site is not ready until it has read each job's output in the new store, which may also hold parts that were deleted. */
    void storeReplaced() {
        jobs.withOutput().forEach(job -> readiness.report(job.id(), LossState.UNCHECKED));
        jobs.all().forEach(EndedJobs.Entry::storeReplaced);
    }

    boolean isRemoved(String jobId) {
        return removed.contains(jobId);
    }

    /** Only on the register's decision, which takes a client's signature. */
    void remove(String jobId) {
        removed.add(jobId);
        jobs.find(jobId).ifPresent(EndedJobs.Entry::removeOutput);
    }

    /** Of the jobs whose output is kept, and could be computed again. */
    Stream<ByteString> blobsToRecomputeWith() {
        return jobs.withOutput().filter(job -> !job.hasRemovedInput()).flatMap(job -> job.blobs().stream());
    }

    /** The dataset's files stay until each output that came from them is seen to have its copies. */
    void inputRemoved(String dataset, boolean atStart) {
        for (EndedJobs.Entry job : byDataset.getOrDefault(dataset, List.of())) {
            job.keepInput();
            if (!atStart) {
                // The last scrub may be an hour old.
                job.scrubAnew();
            }
        }
    }

    /** Whose copies count, or how many it takes, has changed. */
    void planChanged() {
        uncounted.clear();
        jobs.withOutput().forEach(job -> {
            if (site.plan().isPresent()) {
                uncounted.add(job.id());
            }
            job.reconsider();
        });
    }

    /** Empty once every output has the copies that the next epoch needs. */
    Optional<String> whyNotToHandOver() {
        if (!shortOutputs.isEmpty()) {
            return Optional.of("the output of job %s has too few copies among the sites that stay"
                    .formatted(shortOutputs.firstKey()));
        }
        return uncounted.stream().findFirst().map(id -> "it is counting the copies of the output of job " + id);
    }

    /** Who could recompute has changed. */
    void inputChanged(String dataset) {
        byDataset.getOrDefault(dataset, List.of()).forEach(EndedJobs.Entry::reconsider);
    }

    void tick() {
        long graceMillis = Math.min(
                site.allowances(CustodyLimits.ALLOWANCES_UNTIL_GONE),
                site.timing().scrubMillis());
        for (String peer : site.peers()) {
            boolean changed;
            if (site.host().isSilent(peer)) {
                long sinceMillis = silentSinceMillis.computeIfAbsent(peer, each -> site.nowMillis());
                changed = site.nowMillis() - sinceMillis >= graceMillis && gone.add(peer);
            } else {
                silentSinceMillis.remove(peer);
                changed = gone.remove(peer);
            }
            if (changed) {
                jobs.withOutput().forEach(EndedJobs.Entry::reconsider);
            }
        }
        if (recomputer.watchEngine(graceMillis)) {
            jobs.withOutput().forEach(EndedJobs.Entry::reconsider);
        }
        jobs.tick();
    }

    void describe(CustodyView.Builder view) {
        view.addAllShortOutputs(shortOutputs.values());
    }
}
