package io.quorate.protocol.voting;

import com.google.protobuf.ByteString;
import io.quorate.protocol.core.Context;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.wire.NonceSeed;
import io.quorate.protocol.wire.OwnPledge;
import io.quorate.protocol.wire.TaskResult;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.IntConsumer;

/**
 * Compares this site's results with its peers' before it votes, in a way that tells a liar nothing of an error.
 *
 * <p>A seal lets anyone test guesses at the result. So two sites first run a {@link io.quorate.protocol.model.KeyExchange}
 * with their results as the passwords: each sends a {@link Pledge}, and answers the other's with a {@link Confirmation}.
 * They learn whether the results are equal, and nothing else.
 */
final class Pledger {
    /** The key exchanges of one job in one turn of the core, which also has to send heartbeats. */
    static final class Quota {
        /** About 0.1 s. */
        private static final int STEPS_PER_TURN = 1_024;

        private int left = STEPS_PER_TURN;

        void renew() {
            left = STEPS_PER_TURN;
        }
    }

    private final Context context;
    private final BoundJob job;
    private final Tally tally;
    private final Quota quota;
    private final Announcer announcer;
    private final VoteLog log;
    private final BitSet postponed = new BitSet();

    private ByteString seed;

    Pledger(Context context, BoundJob job, Tally tally, Quota quota, Announcer announcer, VoteLog log) {
        this.context = context;
        this.job = job;
        this.tally = tally;
        this.quota = quota;
        this.announcer = announcer;
        this.log = log;
    }

    /**
     * Returns whether the pledge is new. Its secret follows from the site's key, since Ed25519 has no randomness, so a result
     * keeps its pledge even if the journal is lost.
     */
    boolean pledge(int task, TaskResult result) {
        if (tally.ballot(task).pledges().own(result).isPresent() || !takeStep(task)) {
            return false;
        }
        if (seed == null) {
            seed = context.signer()
                    .sign(NonceSeed.newBuilder().setJobKey(job.key()).build())
                    .getSignature();
        }
        ByteString password = Digests.password(job.key(), job.jobTask(task), result);
        ByteString secret = Digests.secret(seed, password);
        ByteString share = context.keyExchange().share(secret, password);
        tally.addPledge(task, new Pledges.Own(context.self(), share, secret, result));
        log.next()
                .addOwnPledges(OwnPledge.newBuilder()
                        .setTask(job.jobTask(task))
                        .setShare(share)
                        .setSecret(secret)
                        .setResult(result));
        announcer.pledge(new Pledge(job.jobTask(task), share));
        return true;
    }

    /** Answers the peers' pledges that have not been compared with this result. Returns whether there were any. */
    boolean confirm(int task, TaskResult result) {
        Pledges pledges = tally.ballot(task).pledges();
        Optional<Pledges.Own> own = pledges.own(result);
        boolean hasConfirmed = false;
        for (Pledges.Entry other : own.isEmpty() ? List.<Pledges.Entry>of() : pledges.all()) {
            if (pledges.isToCompare(own.get(), other) && takeStep(task)) {
                compare(task, own.get(), other);
                hasConfirmed = true;
            }
        }
        return hasConfirmed;
    }

    private void compare(int task, Pledges.Own own, Pledges.Entry other) {
        ByteString key = context.keyExchange().key(own.secret(), other.share());
        long sent = Digests.confirmation(key, own.site(), own.share(), other.site(), other.share());
        long expected = Digests.confirmation(key, other.site(), other.share(), own.site(), own.share());
        tally.ballot(task).pledges().compared(own, other, sent, expected);
        announcer.confirm(
                other.site(), new Confirmation(job.jobTask(task), Confirmation.pair(own.share(), other.share()), sent));
    }

    private boolean takeStep(int task) {
        if (quota.left == 0) {
            postponed.set(task);
            return false;
        }
        quota.left--;
        return true;
    }

    /** Hands over the tasks that the quota has held up, for as long as it lasts. */
    void resume(IntConsumer action) {
        for (int task = postponed.nextSetBit(0); task >= 0 && quota.left > 0; task = postponed.nextSetBit(task + 1)) {
            postponed.clear(task);
            action.accept(task);
        }
    }

    /** Whether f peers have the result. None can have learned it here, and a liar has had only a few guesses. */
    boolean isSupported(int task, TaskResult result) {
        Ballot ballot = tally.ballot(task);
        return ballot.comparable().stream()
                        .filter(peer -> !peer.equals(context.self()) && ballot.matchesWithinItsTries(peer, result))
                        .count()
                >= context.federation().faults();
    }
}
