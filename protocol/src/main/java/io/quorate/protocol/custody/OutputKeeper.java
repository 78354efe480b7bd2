package io.quorate.protocol.custody;

import com.google.protobuf.ByteString;
import io.quorate.protocol.core.Recovered;
import io.quorate.protocol.wire.Committed;
import io.quorate.protocol.wire.CustodyView;
import io.quorate.protocol.wire.OutputCustody;
import io.quorate.protocol.wire.Scrub;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The output of all jobs that have ended, and which peers have been silent too long to count as its holders. */
final class OutputKeeper {
    // Two minutes by default: longer than a restart, which should not set the others recomputing.
    static final int ALLOWANCES_UNTIL_GONE = 15;

    private final Services services;
    private final Surroundings site;
    private final Scrubber scrubber;
    private final Recomputer recomputer;
    private final Readiness readiness;
    private final SortedMap<String, StoredOutput> outputs = new TreeMap<>();
    private final Map<String, List<StoredOutput>> byDataset = new HashMap<>();
    private final SortedMap<String, OutputCustody> shortOutputs = new TreeMap<>();
    private final Map<String, Long> silentSinceMillis = new HashMap<>();
    private final Set<String> removed = new HashSet<>();
    private final Set<String> gone = new HashSet<>();

    OutputKeeper(Services services, Recomputer recomputer, Recovered journal) {
        this.services = services;
        this.site = services.site();
        this.scrubber = new Scrubber(site);
        this.recomputer = recomputer;
        this.readiness = new Readiness(site, journal);
    }

    void start() {
        readiness.start();
    }

    Optional<StoredOutput> find(String jobId) {
        return Optional.ofNullable(outputs.get(jobId));
    }

    void committed(Job job, Committed committed, boolean atStart) {
        if (isRemoved(job.id())) {
            abandoned(job, atStart);
            return;
        }
        Copies copies = new Copies(site, job, committed, gone::contains);
        StoredOutput output = new StoredOutput(
                services,
                recomputer,
                job,
                committed.getResult(),
                copies,
                readiness,
                shortage -> shortOutputs.compute(job.id(), (id, last) -> shortage.orElse(null)));
        outputs.put(job.id(), output);
        byDataset
                .computeIfAbsent(job.dataset().name(), name -> new ArrayList<>())
                .add(output);
        output.start(scrubber, atStart);
    }

    boolean isRemoved(String jobId) {
        return removed.contains(jobId);
    }

    /** Only on the register's decision, which takes a client's signature. */
    void remove(String jobId) {
        removed.add(jobId);
        find(jobId).ifPresent(output -> {
            outputs.remove(jobId);
            byDataset.get(output.job().dataset().name()).remove(output);
            output.stop();
            abandoned(output.job(), false);
        });
    }

    /** Those whose output is kept, and could be computed again. */
    Stream<Job> recomputableJobs() {
        return outputs.values().stream()
                .map(StoredOutput::job)
                .filter(job -> !job.dataset().isRemoved());
    }

    /** All parts go: the job failed or was cancelled, or its output was removed. Later scrubs catch those written late. */
    void abandoned(Job job, boolean atStart) {
        scrubber.schedule(
                new Scrubber.Subject() {
                    @Override
                    public Scrub begin(boolean thorough) {
                        return Scrub.newBuilder().setJobId(job.id()).build();
                    }

                    @Override
                    public void scrubbed(Optional<ByteString> intactParts) {}
                },
                !atStart);
    }

    /** Who could recompute has changed. */
    void inputChanged(String dataset) {
        byDataset.getOrDefault(dataset, List.of()).forEach(StoredOutput::reconsider);
    }

    void tick() {
        long graceMillis =
                Math.min(site.allowances(ALLOWANCES_UNTIL_GONE), site.timing().scrubMillis());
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
                outputs.values().forEach(StoredOutput::reconsider);
            }
        }
    }

    void describe(CustodyView.Builder view) {
        view.addAllShortOutputs(shortOutputs.values());
        readiness.describe(view);
    }
}
