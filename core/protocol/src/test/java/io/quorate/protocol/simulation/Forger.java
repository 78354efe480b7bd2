package io.quorate.protocol.simulation;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.wire.CancelJob;
import io.quorate.protocol.wire.Committed;
import io.quorate.protocol.wire.Decision;
import io.quorate.protocol.wire.Failed;
import io.quorate.protocol.wire.FailureKind;
import io.quorate.protocol.wire.FailureStatement;
import io.quorate.protocol.wire.Fetch;
import io.quorate.protocol.wire.JobResult;
import io.quorate.protocol.wire.PeerMessage;
import io.quorate.protocol.wire.Precommit;
import io.quorate.protocol.wire.Proposal;
import io.quorate.protocol.wire.RegisterMessage;
import io.quorate.protocol.wire.Request;
import io.quorate.protocol.wire.Resend;
import io.quorate.protocol.wire.ResultStatement;
import io.quorate.protocol.wire.Reveal;
import io.quorate.protocol.wire.Signed;
import io.quorate.protocol.wire.TaskResult;
import io.quorate.protocol.wire.VoteBatch;
import io.quorate.protocol.wire.VotingMessage;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** The lies that take knowledge of the protocol. It holds the keys of all Byzantine sites, and no others. */
final class Forger {
    private static final long FORGED_ERROR = 13;

    private final World world;
    private final String site;

    Forger(World world, String site) {
        this.world = world;
        this.site = site;
    }

    /** One attack on a job that is bound. */
    List<PeerMessage> forge() {
        List<WorkAudit> audits = world.oracle().audits();
        if (audits.isEmpty()) {
            return List.of();
        }
        WorkAudit audit = world.dice().pick(audits);
        FakeJob job = audit.job();
        int subject = world.dice().below(job.ranges().jobSubjects());
        int task = job.tasksOf(List.of(subject)).get(0);
        int stripe = job.stripes().stripeOf(task);
        VotingMessage.Builder voting =
                VotingMessage.newBuilder().setJobId(job.id()).setStripe(stripe);
        return switch (world.dice().below(job.stripes().count() == 1 ? 8 : 9)) {
            case 0 -> List.of(voting(wrongVotes(audit, subject)));
            case 1 -> List.of(voting(voting.addDisputed(subject)));
            case 2 -> List.of(voting(voting.setResultStatement(sign(claimsAll(job, job.result(stripe))))));
            case 3 -> List.of(voting(voting.setFailureStatement(sign(claimsFailure(job, task)))));
            case 4 ->
                List.of(voting(voting.setResend(Resend.newBuilder()
                        .setTasks(allOf(job.ranges().jobSubjects()))
                        .setWithBacking(true))));
            case 5 -> List.of(drainBudget(job));
            case 6 ->
                List.of(new Equivocator(world, site)
                        .propose(
                                outcome(job, task),
                                world.dice().below(world.federation().size())));
            case 7 -> decide(outcome(job, task));
            default -> List.of(voting(voting.setCertificate(certificate(job, stripe, task % 2 == 0))));
        };
    }

    /** Every liar's vote for one wrong result, more than once, and its reveal. */
    private VotingMessage.Builder wrongVotes(WorkAudit audit, int task) {
        TaskResult wrong = world.dice().chance(0.5)
                ? audit.job().output(audit.job().tasksOf(List.of(task)).get(0), FORGED_ERROR)
                : FakeJob.failure(FailureKind.FAILURE_KIND_EXCEPTION, "");
        VotingMessage.Builder message = VotingMessage.newBuilder()
                .setJobId(audit.job().id())
                .addReveals(Reveal.newBuilder().setTask(task).setResult(wrong));
        for (String liar : world.byzantineSites()) {
            ByteString seal = audit.seal(liar, task, wrong);
            VoteBatch once = VoteBatch.newBuilder()
                    .setJobKey(audit.key())
                    .addTasks(task)
                    .setSeals(seal)
                    .build();
            message.addBatches(world.keys().sign(liar, once))
                    .addBatches(world.keys()
                            .sign(
                                    liar,
                                    once.toBuilder()
                                            .addTasks(task)
                                            .setSeals(seal.concat(seal))
                                            .build()));
        }
        return message;
    }

    private PeerMessage drainBudget(FakeJob job) {
        PeerMessage.Builder message = PeerMessage.newBuilder();
        Fetch.Builder fetch = message.getCustodyBuilder().getFetchBuilder();
        fetch.setTransfer(world.dice().anyLong()).setJobId(job.id()).getChunkBuilder();
        return message.build();
    }

    private Committed certificate(FakeJob job, int stripe, boolean isRight) {
        JobResult right = job.result(stripe);
        JobResult result = isRight
                ? right
                : right.toBuilder().setIntermediateBytes(FORGED_ERROR).build();
        return Committed.newBuilder()
                .addResults(result)
                .addAllStatements(
                        signedByLiars(claimsAll(job, result), world.federation().witnesses()))
                .build();
    }

    private Proposal outcome(FakeJob job, int task) {
        Proposal.Builder outcome = Proposal.newBuilder().setName(Names.OUTCOME + job.id());
        int witnesses = world.federation().witnesses();
        switch (world.dice().below(3)) {
            case 0 -> {
                for (JobResult right : job.results()) {
                    JobResult wrong =
                            right.toBuilder().setIntermediateBytes(FORGED_ERROR).build();
                    outcome.getCommittedBuilder()
                            .addResults(wrong)
                            .addAllStatements(signedByLiars(claimsAll(job, wrong), witnesses));
                }
            }
            case 1 ->
                outcome.setFailed(
                        Failed.newBuilder().addAllStatements(signedByLiars(claimsFailure(job, task), witnesses)));
            default ->
                outcome.setCancelled(sign(Request.newBuilder()
                        .setCancelJob(CancelJob.newBuilder()
                                .setId(job.id())
                                .setSpecificationDigest(job.specificationDigest()))
                        .build()));
        }
        return outcome.build();
    }

    /** Says that the value is decided, on the liars' signatures alone. */
    private List<PeerMessage> decide(Proposal value) {
        Precommit precommit = Precommit.newBuilder()
                .setName(value.getName())
                .setProposalSha256(Digests.sha256(value.toByteString()))
                .build();
        Decision decision = Decision.newBuilder()
                .setProposal(value.toByteString())
                .addAllPrecommits(signedByLiars(precommit, world.federation().quorum()))
                .build();
        return List.of(PeerMessage.newBuilder()
                .setRegister(RegisterMessage.newBuilder()
                        .setFetched(RegisterMessage.Fetched.newBuilder().addDecisions(decision)))
                .build());
    }

    /** There are too few liars, so they sign in turn until there are enough signatures, or else once each. */
    private List<Signed> signedByLiars(Message message, int enough) {
        List<String> liars = world.byzantineSites();
        List<Signed> signatures = new ArrayList<>();
        for (int index = 0, count = world.dice().chance(0.7) ? enough : liars.size(); index < count; index++) {
            signatures.add(world.keys().sign(liars.get(index % liars.size()), message));
        }
        return signatures;
    }

    private static ResultStatement claimsAll(FakeJob job, JobResult result) {
        return ResultStatement.newBuilder()
                .setJobId(job.id())
                .setStripe(result.getStripe())
                .setJobResultDigest(Digests.of(result))
                .setComputed(allOf(job.layout().reduces()))
                .setStored(allOf(result.getPartsCount()))
                .build();
    }

    private FailureStatement claimsFailure(FakeJob job, int task) {
        FailureKind kind =
                world.dice().chance(0.5) ? FailureKind.FAILURE_KIND_EXCEPTION : FailureKind.FAILURE_KIND_OUT_OF_MEMORY;
        return FailureStatement.newBuilder()
                .setJobId(job.id())
                .setSpecificationDigest(job.specificationDigest())
                .setTask(task)
                .setKind(kind)
                .setDigest(FakeJob.failure(kind, "").getDigest())
                .build();
    }

    private static ByteString allOf(int count) {
        BitSet all = new BitSet();
        all.set(0, count);
        return ByteString.copyFrom(all.toByteArray());
    }

    private Signed sign(Message message) {
        return world.keys().sign(site, message);
    }

    private static PeerMessage voting(VotingMessage.Builder message) {
        return PeerMessage.newBuilder().setVoting(message).build();
    }
}
