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
import java.util.function.IntFunction;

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

        boolean isLeft() {
            return left > 0;
        }
    }

    private final Context context;
    private final BoundJob job;
    private final Tally tally;
    private final Quota quota;
    private final Announcer announcer;
    private final VoteLog log;
    private final Guesses guesses;
    private final IntFunction<String> machines;
    private final BitSet postponed = new BitSet();

    private ByteString seed;

    /** @param machines for each task, the machine that computed its latest result */
    Pledger(
            Context context,
            BoundJob job,
            Tally tally,
            Quota quota,
            Announcer announcer,
            VoteLog log,
            Guesses guesses,
            IntFunction<String> machines) {
        this.guesses = guesses;
        this.machines = machines;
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
        guesses.resultPledged(machines.apply(task));
        announcer.pledge(new Pledge(job.jobTask(task), share));
        return true;
    }

    /** Answers the peers' pledges that have not been compared with this result. Returns whether there were any. */
    boolean confirm(int task, TaskResult result) {
        Pledges pledges = tally.ballot(task).pledges();
        Optional<Pledges.Own> own = pledges.own(result);
        boolean hasConfirmed = false;
        guesses.update(job.jobTask(task));
        for (Pledges.Entry other : own.isEmpty() ? List.<Pledges.Entry>of() : pledges.all()) {
            if (pledges.isToCompare(own.get(), other)
                    && guesses.admits(
                            job.jobTask(task), budget(task, other.site()), pledges.isConfirmedByPeer(own.get(), other))
                    && takeStep(task)) {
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
        Pledges.Comparison comparison = tally.ballot(task).pledges().compared(own, other, sent, expected);
        guesses.addPledge(job.jobTask(task), budget(task, other.site()), own.result(), comparison);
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
        return tally.ballot(task).comparable().stream()
                        .filter(peer -> !peer.equals(context.self()) && isKnownAt(peer, task, result))
                        .count()
                >= context.federation().faults();
    }

    /** Whether the site has pledged the result, or has voted for it within its guesses. */
    boolean isKnownAt(String site, int task, TaskResult result) {
        Ballot ballot = tally.ballot(task);
        boolean isKnown = ballot.pledges().matches(site, result);
        for (Ballot.Vote vote : isKnown ? List.<Ballot.Vote>of() : ballot.votesWithinItsTries(site)) {
            boolean matches = vote.seal().equals(job.seal(site, task, result));
            boolean isAdmitted = site.equals(context.self())
                    || guesses.addVote(job.jobTask(task), budget(task, site), result, vote.seal(), matches);
            isKnown |= isAdmitted && matches;
        }
        return isKnown;
    }

    /** Whether the peer has missed so many results of the task's machine that its word on this one is not looked at. */
    boolean hasSpentItsGuesses(String peer, int task) {
        return budget(task, peer).isSpent();
    }

    private GuessBudget budget(int task, String peer) {
        return guesses.budget(peer, machines.apply(task));
    }

    void agreed(int task, TaskResult result, List<String> rightMachines) {
        guesses.agreed(job.jobTask(task), result, rightMachines);
    }
}
