package io.quorate.client;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.grpc.Deadline;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.quorate.protocol.evidence.JobOutput;
import io.quorate.protocol.evidence.Receipts;
import io.quorate.protocol.evidence.Requests;
import io.quorate.protocol.model.Corrections;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.model.Signer;
import io.quorate.protocol.wire.CancelJob;
import io.quorate.protocol.wire.Decision;
import io.quorate.protocol.wire.JobView;
import io.quorate.protocol.wire.Proposal;
import io.quorate.protocol.wire.Receipt;
import io.quorate.protocol.wire.RemoveOutput;
import io.quorate.protocol.wire.Request;
import io.quorate.protocol.wire.SubmitJob;
import io.quorate.transport.wire.DescribeJobRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** All that can be done with a job once its ID is bound. */
final class BoundJobs {
    private static final Duration BETWEEN_PROGRESS_REPORTS = Duration.ofMillis(500);

    private final Sites sites;
    private final RegisterClient register;

    BoundJobs(Sites sites, RegisterClient register) {
        this.sites = sites;
        this.register = register;
    }

    Optional<Outcome> await(RegisterClient.Proof binding, Deadline deadline) {
        return register.await(Names.OUTCOME + Names.subjectOf(binding.value().getName()), deadline)
                .map(outcome -> Outcome.of(sites.verifier(), binding, outcome));
    }

    /** The outcome is awaited on a thread of its own, so that gathering progress never delays it. */
    Optional<Outcome> await(RegisterClient.Proof binding, Deadline deadline, Consumer<JobStatus> progress) {
        String id = Names.subjectOf(binding.value().getName());
        CompletableFuture<Optional<Outcome>> outcome = sites.meanwhile(() -> await(binding, deadline));
        while (!outcome.isDone()) {
            awaitAny(
                    outcome,
                    new CompletableFuture<>()
                            .completeOnTimeout(id, BETWEEN_PROGRESS_REPORTS.toMillis(), TimeUnit.MILLISECONDS));
            if (!outcome.isDone()) {
                CompletableFuture<Replies<JobView>> views =
                        sites.meanwhile(() -> views(id, false, sites.patience().report()));
                awaitAny(outcome, views);
                if (!outcome.isDone()) {
                    progress.accept(
                            new ViewMerger(sites.federation(), binding.value().getJob(), Sites.join(views))
                                    .merge(Optional.empty(), ended -> Optional.empty()));
                }
            }
        }
        return Sites.join(outcome);
    }

    JobStatus status(String id) {
        RegisterClient.Proof binding = find(id, Patience.after(sites.patience().answer()));
        Future<Replies<JobView>> views = sites.meanwhile(
                () -> againIfUnheard(() -> views(id, false, sites.patience().report())));
        Optional<RegisterClient.Proof> outcome = Optional.empty();
        Optional<String> doubt = Optional.empty();
        try {
            outcome = outcomeOf(id, views);
        } catch (QuorateException tooFew) {
            doubt = Optional.of("whether the job has ended is unknown: " + tooFew.getMessage());
        }
        JobStatus status = new ViewMerger(sites.federation(), binding.value().getJob(), Sites.join(views))
                .merge(
                        outcome.map(proof -> Outcome.of(sites.verifier(), binding, proof)),
                        ended -> counters(ended, sites.patience().report()));
        // A stalled job has its reason.
        return doubt.filter(any -> status.state() == JobState.RUNNING)
                .map(status::withWarning)
                .orElse(status);
    }

    /** A short wait in which too few sites were heard may have passed while this process was paused. */
    private Replies<JobView> againIfUnheard(Supplier<Replies<JobView>> look) {
        Replies<JobView> first = look.get();
        return first.asked().stream().filter(first::isHeard).count() < sites.allButFaulty() ? look.get() : first;
    }

    /** An outcome may be far larger than a view, so sites that have shown theirs are given more time. */
    private Optional<RegisterClient.Proof> outcomeOf(String id, Future<Replies<JobView>> views) {
        try {
            return register.lookupOnce(
                    Names.OUTCOME + id, Patience.after(sites.patience().report()));
        } catch (QuorateException tooFew) {
            if (Sites.join(views).answers().size() < sites.allButFaulty()) {
                throw tooFew;
            }
            return register.lookupOnce(
                    Names.OUTCOME + id, Patience.after(sites.patience().answer()));
        }
    }

    /** The receipt has their digests, so the first site that shows a stripe's right totals is enough for that stripe. */
    Optional<SortedMap<String, Long>> counters(Outcome outcome, Duration patience) {
        DescribeJobRequest request =
                DescribeJobRequest.newBuilder().setJobId(outcome.job().getId()).build();
        return outcome.openCounters(List.of()).or(() -> {
            Map<String, JobView> views = new ConcurrentHashMap<>();
            try (QuorumCall<SortedMap<String, Long>> quorumCall = sites.quorumCall(site -> {
                views.put(site.name(), site.ask().describeJob(request));
                return outcome.openCounters(views.values())
                        .orElseThrow(() -> SiteConnection.trouble("does not have all of the job's counters"));
            })) {
                Deadline deadline = Patience.after(patience);
                return quorumCall.await(so -> !so.answers().isEmpty(), deadline).answers().values().stream()
                        .findAny();
            }
        });
    }

    Corrections.Standing standing(String id) {
        RegisterClient.Proof binding = find(id, Patience.after(sites.patience().answer()));
        Replies<JobView> views = againIfUnheard(() -> {
            try (QuorumCall<JobView> quorumCall = sites.quorumCall(site -> viewIfAny(site, id))) {
                return quorumCall.gather(
                        sites.allButFaulty(), Patience.after(sites.patience().report()));
            }
        });
        if (views.answers().size() < sites.allButFaulty()) {
            throw views.shortfall("the corrections of job " + id, sites.allButFaulty(), sites.federation());
        }
        return new RelatedJobs(sites, register)
                .standingOf(
                        Requests.submitOf(binding.value().getJob()),
                        views.answers().values());
    }

    /** A site that has not heard of the job knows of no correction either. Any other refusal says nothing of that. */
    private static JobView viewIfAny(SiteConnection site, String id) {
        try {
            return site.ask()
                    .describeJob(DescribeJobRequest.newBuilder().setJobId(id).build());
        } catch (StatusRuntimeException failure) {
            if (failure.getStatus().getCode() != Status.Code.NOT_FOUND) {
                throw failure;
            }
            return JobView.getDefaultInstance();
        }
    }

    JobLog log(String id) {
        find(id, Patience.after(sites.patience().answer()));
        Replies<JobView> views = views(id, true, sites.patience().answer());
        if (views.answers().isEmpty()) {
            throw QuorateException.noAnswer("no site sent its log of job " + id + " ("
                    + Claims.attributed(views.missing()) + "). Repeat this once a site answers");
        }
        return JobLog.of(views.answers());
    }

    List<JobSummary> list(Deadline deadline) {
        Future<SortedMap<String, Proposal>> outcomes = sites.meanwhile(() -> register.list(Names.OUTCOME, deadline));
        List<Future<JobSummary>> summaries = new ArrayList<>();
        for (Proposal binding : register.list(Names.JOB, deadline).values()) {
            SubmitJob job = Requests.submitOf(binding.getJob());
            Proposal outcome = Sites.join(outcomes).get(Names.OUTCOME + job.getId());
            summaries.add(
                    outcome == null
                            ? sites.meanwhile(() -> summaryOf(job, status(job.getId())))
                            : CompletableFuture.completedFuture(summaryOf(job, outcome)));
        }
        return summaries.stream().map(Sites::join).toList();
    }

    /** The job's outcome, which is a cancellation unless the job had ended first. */
    Outcome cancel(String id, Signer signer, Deadline deadline) {
        RegisterClient.Proof binding = find(id, deadline);
        CancelJob.Builder cancel = CancelJob.newBuilder()
                .setId(id)
                .setSpecificationDigest(
                        Digests.of(Requests.submitOf(binding.value().getJob()).getSpecification()));
        DestructiveRequest request = new DestructiveRequest(
                Request.newBuilder().setCancelJob(cancel).build(),
                Optional.of(binding.value().getJob().getRequest().getSigner()),
                "the cancellation of job " + id);
        return Outcome.of(sites.verifier(), binding, request.send(sites, register, signer, deadline));
    }

    void requireOutput(String id, Deadline deadline) {
        find(id, deadline);
        RegisterClient.Proof outcome = register.lookup(Names.OUTCOME + id, deadline)
                .orElseThrow(() -> QuorateException.refused(
                        "job " + id + " has not ended; wait for it, or use `quorate cancel " + id + "`"));
        if (!outcome.value().hasCommitted()) {
            throw QuorateException.refused("job " + id + " failed or was cancelled, so it has no output");
        }
    }

    /** The ID stays bound, and the receipt stays. */
    void removeOutput(String id, Signer signer, Deadline deadline) {
        Request request = Request.newBuilder()
                .setRemoveOutput(RemoveOutput.newBuilder().setJobId(id))
                .build();
        new DestructiveRequest(request, find(id, deadline).value(), "the removal of the output of job " + id)
                .send(sites, register, signer, deadline);
    }

    /** A site's word that the output was removed counts for nothing: it takes the register's proof. */
    private void requireNotRemoved(String id) {
        register.lookupAtThoseUp(
                        Names.OUTPUT_REMOVAL + id,
                        Patience.after(sites.patience().answer()))
                .ifPresent(proof -> {
                    throw removed(proof.value());
                });
    }

    static QuorateException removed(Proposal removal) {
        return QuorateException.refused("the output of job " + Names.subjectOf(removal.getName()) + " was removed by "
                + removal.getOutputRemoval().getSigner() + "; submit the job under another ID to compute it again");
    }

    /** @param timeout when to give up on the download, though it makes progress */
    @CanIgnoreReturnValue
    Outcome get(String id, Destination destination, Optional<Deadline> timeout) {
        return get(committed(id), destination, timeout);
    }

    record ProvenResult(RegisterClient.Proof binding, RegisterClient.Proof proof, Outcome outcome) {}

    /** Throws unless the job has output to fetch. */
    ProvenResult committed(String id) {
        Deadline deadline = Patience.after(sites.patience().answer());
        Future<Optional<RegisterClient.Proof>> ended =
                sites.meanwhile(() -> register.lookup(Names.OUTCOME + id, deadline));
        RegisterClient.Proof binding = find(id, deadline);
        RegisterClient.Proof proof = Sites.join(ended)
                .orElseThrow(() -> QuorateException.noAnswer(
                        "job " + id + " has no result yet; `quorate wait " + id + "` waits for it"));
        Outcome outcome = Outcome.of(sites.verifier(), binding, proof);
        if (outcome.state() != JobState.COMMITTED) {
            throw new QuorateException(
                    QuorateException.Kind.NO_RESULT,
                    "job " + id + " has no result: " + outcome.reason().orElseThrow());
        }
        // Only now, so that a slow connection does not use up the time for this look.
        requireNotRemoved(id);
        return new ProvenResult(binding, proof, outcome);
    }

    Outcome get(ProvenResult result, Destination destination, Optional<Deadline> timeout) {
        Outcome outcome = result.outcome();
        String id = outcome.job().getId();
        Future<Decision> stableBinding = sites.meanwhile(() -> register.stableCopy(result.binding()));
        Future<Decision> stableOutcome = sites.meanwhile(() -> register.stableCopy(result.proof()));
        Supplier<Receipt> receipt = () -> Receipts.of(Sites.join(stableBinding), Sites.join(stableOutcome));
        try {
            if (outcome.hasFolders()) {
                return fill(destination, new FolderReceipts(sites, timeout).ofWhole(receipt.get(), outcome), timeout);
            }
            destination.fill(
                    sites.verifier(), outcome, new PartFetcher(sites, outcome, timeout)::fetchAll, receipt, timeout);
            return outcome;
        } catch (QuorateException e) {
            requireNotRemoved(id);
            throw e;
        }
    }

    Outcome getFolder(String id, String folder, boolean mayBeEmpty, Destination destination) {
        FolderReceipts.Listed listed = new FolderReceipts(sites, Optional.empty()).ofFolder(id, folder);
        if (!mayBeEmpty && listed.outcome().files().isEmpty()) {
            throw QuorateException.refused("job " + id + " has written nothing into a folder " + folder
                    + "; check the name, or add --allow-empty to get the receipt that proves it");
        }
        return fill(destination, listed, Optional.empty());
    }

    private Outcome fill(Destination destination, FolderReceipts.Listed listed, Optional<Deadline> timeout) {
        destination.fill(
                sites.verifier(),
                listed.outcome(),
                new PartFetcher(sites, listed.outcome(), timeout)::fetchAll,
                listed::receipt,
                timeout);
        return listed.outcome();
    }

    @CanIgnoreReturnValue
    RegisterClient.Proof find(String id, Deadline deadline) {
        return register.lookup(Names.JOB + id, deadline)
                .orElseThrow(() -> QuorateException.refused("there is no job " + id + "; `quorate jobs` lists them"));
    }

    private Replies<JobView> views(String id, boolean withIncidents, Duration patience) {
        DescribeJobRequest request = DescribeJobRequest.newBuilder()
                .setJobId(id)
                .setWithIncidents(withIncidents)
                .build();
        Deadline deadline = Patience.after(patience);
        try (QuorumCall<JobView> quorumCall =
                sites.quorumCall(site -> site.ask().describeJob(request))) {
            quorumCall.await(
                    so -> so.allHeard() || so.answers().size() + so.refusals().size() >= sites.allButFaulty(),
                    deadline);
            return quorumCall.await(Replies::allHeard, quorumCall.grace().minimum(deadline));
        }
    }

    private static JobSummary summaryOf(SubmitJob job, JobStatus status) {
        return new JobSummary(job, status.state(), status.resultDigest());
    }

    private static JobSummary summaryOf(SubmitJob job, Proposal outcome) {
        Optional<String> digest = Optional.of(outcome)
                .filter(Proposal::hasCommitted)
                .map(value -> Digests.hex(new JobOutput(value.getCommitted()).digest()));
        return new JobSummary(job, Outcome.stateOf(outcome), digest);
    }

    private static void awaitAny(CompletableFuture<?> one, CompletableFuture<?> other) {
        Sites.join(CompletableFuture.anyOf(one, other));
    }
}
