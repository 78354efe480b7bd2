package io.quorate.protocol.voting;

import io.quorate.protocol.core.Context;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.voting.VoteBatches.Sealed;
import io.quorate.protocol.wire.FailureKind;
import io.quorate.protocol.wire.Reveal;
import io.quorate.protocol.wire.Signed;
import io.quorate.protocol.wire.TaskResult;
import io.quorate.protocol.wire.VotingMessage;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Carries the genuine votes and plausible reveals of a message into the tally and the journal. */
final class VoteIntake {
    /** Room for every task to be voted on eight times. Beyond it a site's votes count, but their proof is not kept. */
    private static final int KEPT_BYTES_PER_TASK = 8 * 40;

    private static final int KEPT_BYTES_BASE = 256 << 10;

    private final BoundJob job;
    private final VoteBatches batches;
    private final Tally tally;
    private final VoteLog log;
    private final Map<String, Long> keptBytes = new HashMap<>();

    VoteIntake(Context context, BoundJob job, Tally tally, VoteLog log) {
        this.job = job;
        this.batches = new VoteBatches(context, job);
        this.tally = tally;
        this.log = log;
    }

    void fromPeer(String from, VotingMessage message) {
        if (message.getBatchesCount() > VoteBatches.MAX_BATCHES_PER_MESSAGE) {
            return;
        }
        Map<Integer, TaskResult> reveals = revealsOf(message);
        for (Signed batch : message.getBatchesList()) {
            // Of a batch that is handed on, only the votes behind a reveal count. Otherwise a liar
            // could replay a correct site's old votes, and push its newest out of the ballot.
            String signer = batch.getSigner();
            add(
                    batch,
                    vote -> signer.equals(from)
                            || (reveals.containsKey(vote.task())
                                    && vote.seal().equals(job.seal(signer, vote.task(), reveals.get(vote.task())))));
        }
        reveals.forEach((task, result) -> tally.propose(from, task, result));
    }

    void fromJournal(String self, VotingMessage entry) {
        entry.getBatchesList().forEach(batch -> add(batch, vote -> true));
        revealsOf(entry).forEach((task, result) -> tally.propose(self, task, result));
    }

    private void add(Signed batch, Predicate<Sealed> counts) {
        long allowedBytes =
                KEPT_BYTES_BASE + (long) KEPT_BYTES_PER_TASK * job.layout().tasks();
        Optional<Signed> proof =
                Optional.of(batch).filter(any -> keptBytes.getOrDefault(batch.getSigner(), 0L) < allowedBytes);
        boolean news = false;
        for (Sealed vote : batches.open(batch)) {
            // Votes after the agreement are still wanted, as evidence against their site, but only a few.
            boolean wanted = tally.agreed(vote.task()).isEmpty()
                    || tally.ballot(vote.task()).votesOf(batch.getSigner()).size() < Ballot.MAX_VOTES_PER_SITE;
            news |= wanted
                    && counts.test(vote)
                    && tally.add(vote.task(), new Ballot.Vote(batch.getSigner(), vote.seal(), proof));
        }
        if (news && proof.isPresent()) {
            keptBytes.merge(batch.getSigner(), (long) batch.getSerializedSize(), Long::sum);
            log.next().addBatches(batch);
        }
    }

    private Map<Integer, TaskResult> revealsOf(VotingMessage message) {
        Map<Integer, TaskResult> reveals = new TreeMap<>();
        for (Reveal reveal : message.getRevealsList()) {
            TaskResult result = reveal.getResult();
            // A seal does not cover unknown fields, and they would make one result look like two.
            if (job.layout().contains(reveal.getTask())
                    && result.getDigest().size() <= Digests.BYTES
                    && result.getPartSha256().size() <= Digests.BYTES
                    && result.getFailure() != FailureKind.UNRECOGNIZED
                    && result.getUnknownFields().isEmpty()) {
                reveals.put(reveal.getTask(), result);
            }
        }
        return reveals;
    }
}
