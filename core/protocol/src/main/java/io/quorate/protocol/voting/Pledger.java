package io.quorate.protocol.voting;

import com.google.protobuf.ByteString;
import io.quorate.protocol.core.Context;
import io.quorate.protocol.job.BoundStripe;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.tally.Ballot;
import io.quorate.protocol.tally.Confirmation;
import io.quorate.protocol.tally.Pledge;
import io.quorate.protocol.tally.Pledges;
import io.quorate.protocol.tally.Tally;
import io.quorate.protocol.wire.Attempt;
import io.quorate.protocol.wire.NonceSeed;
import io.quorate.protocol.wire.OwnPledge;
import io.quorate.protocol.wire.TaskResult;
import java.util.BitSet;
import java.util.Collection;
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
public final class Pledger {
    /** Of one job, no more open tasks than these are voted on singly at a time. It is all that the standard budget holds. */
    public static final int MAX_SINGLE_TASKS = 700_000;

    /** The key exchanges of one job in one turn of the core, which also has to send heartbeats. */
    public static final class Quota {
        /** About 0.1 s. */
        private static final int STEPS_PER_TURN = 1_024;

        private int left = STEPS_PER_TURN;

        public void renew() {
            left = STEPS_PER_TURN;
        }

        public boolean isLeft() {
            return left > 0;
        }
    }

    private final Context context;
    private final BoundStripe job;
    private final Tally tally;
    private final Quota quota;
    private final Announcer announcer;
    private final VoteLog log;
    private final Guesses guesses;
    private final IntFunction<String> machines;
    private final int singleTasks;
    private final BitSet postponed = new BitSet();

    /** The tasks whose results have widened a budget as part of a range, and the ranges at which a peer has had its guess. */
    private final BitSet counted = new BitSet();

    private final BitSet comparedRanges = new BitSet();
    private ByteString seed;

    /** @param machines for each task, the machine that computed its latest result */
    public Pledger(
            Context context,
            BoundStripe job,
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
        singleTasks = MAX_SINGLE_TASKS / job.stripes().count();
    }

    /** Returns whether the pledge is new, like the next. */
    boolean pledge(int task, TaskResult result) {
        boolean isNew = send(task, result);
        if (isNew && !counted.get(task)) {
            guesses.resultPledged(machines.apply(task));
        } else if (isNew) {
            counted.clear(task);
        }
        return isNew;
    }

    boolean pledgeRange(int range, TaskResult result, List<Attempt> attempts) {
        boolean isNew = send(range, result);
        if (isNew) {
            counted.set(job.ranges().firstTask(range), job.ranges().endTask(range));
            attempts.forEach(attempt -> guesses.resultPledged(attempt.getMachine()));
        }
        return isNew;
    }

    /** The secret follows from the site's key, since Ed25519 has no randomness, so a result keeps its pledge even if the journal is lost. */
    private boolean send(int task, TaskResult result) {
        if (tally.ballot(task).pledges().own(result).isPresent() || !takeStep(task)) {
            return false;
        }
        if (seed == null) {
            seed = context.signer()
                    .sign(NonceSeed.newBuilder().setJobKey(job.key()).build())
                    .getSignature();
        }
        ByteString password = Digests.password(job.key(), job.idOf(task).number(), result);
        ByteString secret = Digests.secret(seed, password);
        ByteString share = context.keyExchange().share(secret, password);
        tally.addPledge(task, new Pledges.Own(context.self(), share, secret, result));
        log.next()
                .addOwnPledges(OwnPledge.newBuilder()
                        .setTask(job.idOf(task).number())
                        .setShare(share)
                        .setSecret(secret)
                        .setResult(result));
        announcer.pledge(job.idOf(task), share);
        return true;
    }

    /** Answers the peers' pledges that have not been compared with this result. Returns whether there were any. */
    boolean confirm(int task, TaskResult result) {
        Pledges pledges = tally.ballot(task).pledges();
        Optional<Pledges.Own> own = pledges.own(result);
        boolean hasConfirmed = false;
        guesses.update(job.idOf(task));
        for (Pledges.Entry other : own.isEmpty() ? List.<Pledges.Entry>of() : pledges.all()) {
            if (pledges.isToCompare(own.get(), other)
                    && guesses.admits(
                            job.idOf(task), budget(task, other.site()), pledges.isConfirmedByPeer(own.get(), other))
                    && takeStep(task)) {
                compare(task, own.get(), other, List.of(machines.apply(task)));
                hasConfirmed = true;
            }
        }
        return hasConfirmed;
    }

    /** Answers one pledge of each peer, which is a guess at all of these machines. Returns whether there was any. */
    boolean confirmRange(int range, TaskResult result, List<String> ranOn) {
        Pledges pledges = tally.ballot(range).pledges();
        Optional<Pledges.Own> own = pledges.own(result);
        boolean hasConfirmed = false;
        guesses.update(job.idOf(range));
        for (Pledges.Entry other : own.isEmpty() ? List.<Pledges.Entry>of() : pledges.all()) {
            boolean isAnswered = pledges.isConfirmedByPeer(own.get(), other);
            if (other instanceof Pledges.OfPeer
                    && !pledges.hasAnswered(other.site())
                    && ranOn.stream()
                            .allMatch(machine ->
                                    guesses.budget(other.site(), machine).allowsRange(isAnswered))
                    && takeStep(range)) {
                compare(range, own.get(), other, ranOn);
                comparedRanges.set(range);
                hasConfirmed = true;
            }
        }
        return hasConfirmed;
    }

    boolean hasSpentItsGuessesAtRanges(String peer, List<String> ranOn) {
        return ranOn.stream().anyMatch(machine -> guesses.budget(peer, machine).isSpentOnRanges());
    }

    /** Its tasks are handed over by {@link #resume}, or one message that splits every range would hold the core for many seconds. */
    public void rangeSplit(int range) {
        postponed.set(job.ranges().firstTask(range), job.ranges().endTask(range));
        guesses.rangeSplit(job.idOf(range));
    }

    private void compare(int task, Pledges.Own own, Pledges.Entry other, List<String> ranOn) {
        ByteString key = context.keyExchange().key(own.secret(), other.share());
        long sent = Digests.confirmation(key, own.site(), own.share(), other.site(), other.share());
        long expected = Digests.confirmation(key, other.site(), other.share(), own.site(), own.share());
        Pledges.Comparison comparison = tally.ballot(task).pledges().compared(own, other, sent, expected);
        ranOn.forEach(machine ->
                guesses.addPledge(job.idOf(task), guesses.budget(other.site(), machine), own.result(), comparison));
        announcer.confirm(other.site(), job.idOf(task), Confirmation.pair(own.share(), other.share()), sent);
    }

    private boolean takeStep(int task) {
        if (quota.left == 0) {
            // A range is tried again by its own voter.
            postponed.set(task, !job.ranges().isRange(task));
            return false;
        }
        quota.left--;
        return true;
    }

    /** Whether the task is near enough to the first open one to have a ballot. If not, {@link #resume} hands it back later. */
    public boolean hasRoomFor(int task) {
        boolean hasRoom = task < singleTasks || task < endOfRoom();
        if (!hasRoom) {
            postponed.set(task);
        }
        return hasRoom;
    }

    private int endOfRoom() {
        int first = tally.firstUnagreed();
        return first < 0 ? Integer.MAX_VALUE : first + singleTasks;
    }

    /** Hands over the tasks that have been held up, for as long as the quota lasts. Each takes a step of it at least. */
    public void resume(IntConsumer action) {
        int end = postponed.isEmpty() ? 0 : endOfRoom();
        for (int task = postponed.nextSetBit(0);
                task >= 0 && task < end && quota.left > 0;
                task = postponed.nextSetBit(task + 1)) {
            int left = quota.left;
            postponed.clear(task);
            action.accept(task);
            quota.left = Math.min(quota.left, left - 1);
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
        // Its guess at the range has taken the place of its last vote.
        boolean isOutOfTries = comparedRanges.get(job.ranges().enclosing(task))
                && !site.equals(context.self())
                && ballot.votesOf(site).size() == Ballot.MAX_VOTES_PER_SITE;
        for (Ballot.Vote vote : isKnown || isOutOfTries ? List.<Ballot.Vote>of() : ballot.votesWithinItsTries(site)) {
            boolean matches = vote.seal().equals(job.seal(site, task, result));
            boolean isAdmitted = site.equals(context.self())
                    || guesses.addVote(job.idOf(task), budget(task, site), result, vote.seal(), matches);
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

    public void agreed(int task, TaskResult result, Collection<String> rightMachines) {
        guesses.agreed(job.idOf(task), result, rightMachines);
    }
}
