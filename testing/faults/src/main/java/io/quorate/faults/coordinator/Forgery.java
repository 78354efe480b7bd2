package io.quorate.faults.coordinator;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.quorate.protocol.core.Effects;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.wire.Decision;
import io.quorate.protocol.wire.Failed;
import io.quorate.protocol.wire.FailureKind;
import io.quorate.protocol.wire.FailureStatement;
import io.quorate.protocol.wire.PeerMessage;
import io.quorate.protocol.wire.Precommit;
import io.quorate.protocol.wire.Proposal;
import io.quorate.protocol.wire.RegisterMessage;
import io.quorate.protocol.wire.Reveal;
import io.quorate.protocol.wire.Signed;
import io.quorate.protocol.wire.TaskResult;
import io.quorate.protocol.wire.VoteBatch;
import io.quorate.protocol.wire.VotingMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Beside its honest work, tries to get a made-up result, or a made-up failure, accepted for every running job. */
final class Forgery implements Deceit {
    private static final long PERIOD_MILLIS = 500;
    private static final int REPLAYS_AT_ONCE = 4;

    private final Plot plot;
    private final TaskResult madeUp = TaskResult.newBuilder()
            .setDigest(Plot.randomBytes(Digests.BYTES))
            .setOutputBytes(1)
            .build();
    private long nextMillis;

    Forgery(Plot plot) {
        this.plot = plot;
    }

    @Override
    public void distort(Effects effects, long nowMillis) {
        if (nowMillis < nextMillis) {
            return;
        }
        for (KnownJob job : plot.overheard().runningJobs()) {
            nextMillis = nowMillis + PERIOD_MILLIS;
            List<PeerMessage> messages = new ArrayList<>(replaysInto(job));
            messages.addAll(List.of(falseAgreement(job), falseDisputes(job), falseDecision(job)));
            failureStatements(job)
                    .forEach(each -> messages.add(Plot.wrap(plot.about(job.id()).setFailureStatement(each))));
            messages.forEach(message -> plot.sendToVictims(effects, message));
            plot.note("forged votes, reveals, disputes, statements and a decision on job " + job.id());
        }
    }

    /** Reveals a made-up result, with every site's vote for it. The seals are right, and one signature is. */
    private PeerMessage falseAgreement(KnownJob job) {
        List<Integer> tasks = firstTasks(job);
        VotingMessage.Builder message = plot.about(job.id());
        tasks.forEach(
                task -> message.addReveals(Reveal.newBuilder().setTask(task).setResult(madeUp)));
        for (String site : plot.context().federation().sites()) {
            List<ByteString> seals = tasks.stream()
                    .map(task -> Digests.seal(site, job.key(), task, madeUp))
                    .toList();
            message.addBatches(inNameOf(
                    site,
                    VoteBatch.newBuilder()
                            .setJobKey(job.key())
                            .addAllTasks(tasks)
                            .setSeals(ByteString.copyFrom(seals))
                            .build()));
        }
        return Plot.wrap(message);
    }

    private PeerMessage falseDisputes(KnownJob job) {
        return Plot.wrap(plot.about(job.id()).addAllDisputed(firstTasks(job)));
    }

    /** Genuine votes and statements of other jobs, under this one's ID. */
    private List<PeerMessage> replaysInto(KnownJob job) {
        return Stream.of(plot.overheard().votes(), plot.overheard().statements())
                .flatMap(messages -> messages.stream()
                        .filter(message -> !message.getJobId().equals(job.id()))
                        .limit(REPLAYS_AT_ONCE))
                .map(message -> Plot.wrap(message.toBuilder()
                        .setJobId(job.id())
                        .setIncarnation(plot.context().incarnation())))
                .toList();
    }

    private List<Signed> failureStatements(KnownJob job) {
        return inEveryName(FailureStatement.newBuilder()
                .setJobId(job.id())
                .setSpecificationDigest(job.specificationDigest())
                .setKind(FailureKind.FAILURE_KIND_EXCEPTION)
                .setDigest(madeUp.getDigest())
                .setDetail("made up by site " + plot.context().self())
                .build());
    }

    private PeerMessage falseDecision(KnownJob job) {
        ByteString value = Proposal.newBuilder()
                .setName(Names.OUTCOME + job.id())
                .setFailed(Failed.newBuilder().addAllStatements(failureStatements(job)))
                .build()
                .toByteString();
        Precommit precommit = Precommit.newBuilder()
                .setName(Names.OUTCOME + job.id())
                .setProposalSha256(Digests.sha256(value))
                .build();
        Decision.Builder decision = Decision.newBuilder().setProposal(value).addAllPrecommits(inEveryName(precommit));
        return Plot.wrap(RegisterMessage.newBuilder()
                .setFetched(RegisterMessage.Fetched.newBuilder().addDecisions(decision)));
    }

    private List<Signed> inEveryName(Message message) {
        return plot.context().federation().sites().stream()
                .map(site -> inNameOf(site, message))
                .toList();
    }

    private Signed inNameOf(String site, Message message) {
        return plot.sign(message).toBuilder().setSigner(site).build();
    }

    private static List<Integer> firstTasks(KnownJob job) {
        return IntStream.range(0, Math.min(job.tasks(), Plot.VOTES_PER_BATCH))
                .boxed()
                .toList();
    }
}
