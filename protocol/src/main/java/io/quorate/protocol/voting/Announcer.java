package io.quorate.protocol.voting;

import com.google.common.collect.Lists;
import io.quorate.protocol.core.Context;
import io.quorate.protocol.voting.VoteBatches.Sealed;
import io.quorate.protocol.wire.JobProgress;
import io.quorate.protocol.wire.PeerMessage;
import io.quorate.protocol.wire.Reveal;
import io.quorate.protocol.wire.Signed;
import io.quorate.protocol.wire.VotingMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** This site's stream of messages about one stripe: gathers what there is to say, and says it in batches. */
final class Announcer {
    /** TLS, HTTP/2 and gRPC add about this much to a message. */
    private static final int FRAMING_BYTES = 48;

    /** @param informed the sites whose own votes show that they have the result */
    private record Revelation(Reveal reveal, Set<String> informed) {}

    private final Context context;
    private final BoundJob job;
    private final Tally tally;
    private final VoteLog log;
    private final Pacer pacer;
    private final List<Sealed> votes = new ArrayList<>();
    private final List<Revelation> revelations = new ArrayList<>();
    private final List<Integer> disputes = new ArrayList<>();
    private final VotingMessage.Builder statements = VotingMessage.newBuilder();
    private final JobProgress.Builder announced = JobProgress.newBuilder();
    private boolean urgent;
    private long sentBytes;

    Announcer(Context context, BoundJob job, JobClock clock, Tally tally, VoteLog log) {
        this.context = context;
        this.job = job;
        this.tally = tally;
        this.log = log;
        this.pacer = new Pacer(clock, job.stripes().count());
        announced.setJobId(job.id()).setStripe(job.stripe()).setIncarnation(context.incarnation());
    }

    /** What was journaled may never have arrived. Starting the stream with a gap makes every peer ask. */
    void resume(long earlierSentBytes) {
        announced.setMessages(1);
        sentBytes = earlierSentBytes;
    }

    void vote(Sealed vote) {
        votes.add(vote);
    }

    void reveal(Reveal reveal, Set<String> informed) {
        revelations.add(new Revelation(reveal, informed));
    }

    void dispute(int task) {
        disputes.add(task);
        hurry();
    }

    void stateResult(Signed statement) {
        statements.setResultStatement(statement);
        hurry();
    }

    void stateFailure(Signed statement) {
        statements.setFailureStatement(statement);
        hurry();
    }

    /** Peers that lack the stripe's certificate will ask for it. */
    void certified() {
        announced.setCertified(true);
    }

    /** Another site is waiting for what has been gathered. */
    void hurry() {
        urgent = true;
    }

    void flush() {
        if (waiting() > 0 && pacer.isDue(waiting(), urgent, tally.intermediateBytes())) {
            pacer.sent(waiting());
            while (waiting() > 0) {
                broadcastNext();
            }
        }
        if (waiting() == 0) {
            urgent = false;
            announced.setSettled(tally.settlements()).setSettledFingerprint(tally.fingerprint());
        }
    }

    private int waiting() {
        boolean hasStatement = statements.hasResultStatement() || statements.hasFailureStatement();
        return votes.size() + revelations.size() + disputes.size() + (hasStatement ? 1 : 0);
    }

    private void broadcastNext() {
        VotingMessage.Builder common =
                statements.clone().setSequence(announced.getMessages()).addAllDisputed(take(disputes));
        statements.clear();
        announced.setMessages(announced.getMessages() + 1);
        if (!votes.isEmpty()) {
            Signed batch = new VoteBatches(context, job).sign(take(votes));
            log.next().addBatches(batch);
            common.addBatches(batch);
        }
        List<Revelation> revealed = take(revelations);
        for (String peer : context.peers()) {
            VotingMessage.Builder message = common.clone();
            revealed.stream()
                    .filter(each -> !each.informed().contains(peer))
                    .forEach(each -> message.addReveals(each.reveal()));
            send(peer, message);
        }
    }

    private static <T> List<T> take(List<T> waiting) {
        List<T> first = waiting.subList(0, Math.min(waiting.size(), VoteBatches.MAX_VOTES_PER_BATCH));
        List<T> taken = Lists.newArrayList(first);
        first.clear();
        return taken;
    }

    void send(String peer, VotingMessage.Builder message) {
        PeerMessage envelope = PeerMessage.newBuilder()
                .setVoting(message.setJobId(job.id()).setStripe(job.stripe()).setIncarnation(context.incarnation()))
                .build();
        sentBytes += envelope.getSerializedSize() + FRAMING_BYTES;
        context.outbox().send(peer, envelope);
    }

    /** Only what peers have been told, so that a peer that knows less has really missed something. */
    JobProgress announced() {
        return announced.build();
    }

    long sentBytes() {
        return sentBytes;
    }
}
