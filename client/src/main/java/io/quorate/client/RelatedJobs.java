package io.quorate.client;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.grpc.Deadline;
import io.quorate.protocol.evidence.Requests;
import io.quorate.protocol.model.Corrections;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.wire.JobView;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * Finds a job's current result. The sites only say which jobs to look at: every link and every outcome is taken from a
 * proven decision, so a lying site can neither invent a correction nor hide one that a correct site names.
 */
final class RelatedJobs {
    /** A job that was just bound may be known to few sites. This bounds the lookups that a liar can cause. */
    private static final int UNCONFIRMED_FROM_EACH_SITE = 8;

    private RelatedJobs() {}

    static Corrections.Standing standingOf(String id, Collection<JobView> views, Sites sites, Register register) {
        Multiset<String> named = HashMultiset.create();
        views.forEach(view -> named.addAll(Set.copyOf(view.getRelatedJobsList())));
        int witnesses = sites.federation().witnesses();
        Set<String> jobs = new TreeSet<>(List.of(id));
        named.elementSet().stream().filter(job -> named.count(job) >= witnesses).forEach(jobs::add);
        views.forEach(view -> view.getRelatedJobsList().stream()
                .filter(job -> named.count(job) < witnesses && Names.isValid(job))
                .limit(UNCONFIRMED_FROM_EACH_SITE)
                .forEach(jobs::add));

        Corrections corrections = new Corrections();
        Set<String> committed = new TreeSet<>();
        Deadline deadline = Patience.after(sites.patience().report());
        List<CompletableFuture<Optional<Register.Proof>>> lookups = jobs.stream()
                .map(job -> sites.meanwhile(() -> {
                    Optional<Register.Proof> binding = register.survey(Names.JOB + job, deadline);
                    binding.ifPresent(proof ->
                            corrections.add(Requests.submitOf(proof.value().getJob())));
                    return binding.flatMap(proof -> register.survey(Names.OUTCOME + job, deadline));
                }))
                .toList();
        for (CompletableFuture<Optional<Register.Proof>> lookup : lookups) {
            Sites.join(lookup)
                    .map(Register.Proof::value)
                    .filter(outcome -> outcome.hasCommitted())
                    .ifPresent(outcome -> committed.add(Names.subjectOf(outcome.getName())));
        }
        return corrections.standingOf(id, committed::contains);
    }
}
