package io.quorate.protocol.voting;

import com.google.common.collect.Lists;
import io.quorate.protocol.core.Context;
import io.quorate.protocol.job.BoundStripe;
import io.quorate.protocol.job.TaskRanges;
import io.quorate.protocol.recovery.EngineRequests;
import io.quorate.protocol.recovery.LocalResults;
import io.quorate.protocol.tally.Pledges;
import io.quorate.protocol.tally.Tally;
import io.quorate.protocol.wire.Attempt;
import io.quorate.protocol.wire.TaskResult;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntConsumer;

/**
 * Pledges and votes for whole {@linkplain TaskRanges ranges} of one stripe, and splits a range when that cannot settle it. The
 * {@link Voter} then speaks for each of its tasks.
 *
 * <pre>
 * WHOLE   to SPLIT   when a peer's result for the range differs, or the agreed one does
 *                    when a task fails, keeps meeting trouble, or has another result than was pledged
 *                    when a peer has spent its guesses at ranges, or the stripe is stuck though f peers have spoken
 *                    when a peer has split it
 * SPLIT   is never left
 * </pre>
 *
 * So a site pledges one result for a range, and a peer has one guess at it.
 */
public final class RangeVoter {
    /** Voting on each of so many takes a coordinator about a second. */
    private static final int FEW_TASKS = 1_024;

    /** Until it is settled, a range that is given up counts as a peer's miss, and eight of those split all others. */
    private static final int FIRST_GIVEN_UP = 2;

    /** Without progress, so that ranges which cannot be settled hold no others up for good. */
    private static final long MILLIS_FOR_ANOTHER = 30_000;

    /** This site's attempts at all tasks of a range, with the result that they add up to. */
    private record Computed(List<Attempt> attempts, List<String> machines, TaskResult result) {
        List<TaskResult> results() {
            return Lists.transform(attempts, Attempt::getResult);
        }
    }

    private final Context context;
    private final BoundStripe job;
    private final TaskRanges ranges;
    private final Tally tally;
    private final LocalResults results;
    private final EngineRequests engine;
    private final Pledger pledger;
    private final Voter voter;
    private final Announcer announcer;
    private final RangeScreen screen;
    /** The tasks that have had a result to vote for. */
    private final BitSet finished = new BitSet();
    /** The ranges with news, and those whose pledge, or answer to a peer's, has had to wait. */
    private final BitSet changed = new BitSet();

    private final BitSet postponed = new BitSet();
    private final BitSet recomputed = new BitSet();
    private final BitSet givenUp = new BitSet();
    /** The ranges with a pledge that is compared with no other, and those with a pledge and no vote. */
    private final BitSet uncompared = new BitSet();

    private final BitSet unvoted = new BitSet();
    /** By range, until the agreed results of all its tasks are known. */
    private final SortedMap<Integer, Computed> pledged = new TreeMap<>();

    public RangeVoter(
            Context context,
            BoundStripe job,
            Tally tally,
            LocalResults results,
            EngineRequests engine,
            Pledger pledger,
            Voter voter,
            Announcer announcer,
            RangeScreen screen) {
        this.screen = screen;
        this.context = context;
        this.job = job;
        this.ranges = job.ranges();
        this.tally = tally;
        this.results = results;
        this.engine = engine;
        this.pledger = pledger;
        this.voter = voter;
        this.announcer = announcer;
    }

    /** Called when this site's result for the task may have changed. Returns whether it has one that it stands behind. */
    public boolean offer(int task) {
        int range = ranges.enclosing(task);
        Optional<TaskResult> own = results.votable(task).map(Attempt::getResult);
        if (range != task && own.isPresent()) {
            finished.set(task);
            changed.set(range);
            Computed earlier = pledged.get(range);
            if (Tally.isFailure(own.get())
                    || (earlier != null
                            && !earlier.attempts()
                                    .get(task - ranges.firstTask(range))
                                    .getResult()
                                    .equals(own.get()))) {
                split(range);
            }
        }
        return own.isPresent();
    }

    /** There is news of a range, or of one of its tasks. */
    public void review(int subject) {
        if (ranges.isRange(ranges.enclosing(subject))) {
            changed.set(ranges.enclosing(subject));
        }
    }

    /** The task will give no result soon. The others of its range should not wait, since their agreement pays for repairs. */
    public void holdsUp(int task) {
        if (!tally.isSingle(task)) {
            split(ranges.enclosing(task));
        }
    }

    public void resume() {
        changed.or(postponed);
        postponed.clear();
    }

    /** Returns whether there was any news to act on. */
    public boolean advance() {
        int[] due = changed.stream().toArray();
        changed.clear();
        for (int range : due) {
            if (tally.knowsResultsOf(range)) {
                settleGuesses(range);
            } else if (tally.agreed(range).isPresent()) {
                compareWithAgreed(range);
            } else if (!tally.isSplit(range)) {
                if (!pledged.containsKey(range) && isFinished(range) && screen.holdsBack(range)) {
                    postponed.set(range);
                } else {
                    computed(range).ifPresent(own -> compareWithPeers(range, own));
                }
            }
        }
        return due.length > 0;
    }

    private boolean isFinished(int range) {
        return finished.nextClearBit(ranges.firstTask(range)) >= ranges.endTask(range);
    }

    private Optional<Computed> computed(int range) {
        if (pledged.containsKey(range) || !isFinished(range)) {
            return Optional.ofNullable(pledged.get(range));
        }
        List<Attempt> attempts = new ArrayList<>();
        for (int task = ranges.firstTask(range); task < ranges.endTask(range); task++) {
            Optional<Attempt> attempt = results.votable(task).filter(each -> !Tally.isFailure(each.getResult()));
            if (attempt.isEmpty()) {
                finished.clear(task);
                return Optional.empty();
            }
            attempts.add(attempt.get());
        }
        return Optional.of(new Computed(
                attempts,
                attempts.stream().map(Attempt::getMachine).distinct().toList(),
                TaskRanges.combine(attempts.stream().map(Attempt::getResult).toList())));
    }

    /** A peer's vote supports no range, since testing it would give the peer a second guess. */
    private void compareWithPeers(int range, Computed own) {
        TaskResult result = own.result();
        if (tally.ballot(range).pledges().contradicts(context.self(), result)) {
            split(range);
            return;
        }
        pledged.put(range, own);
        boolean isAwaited = pledger.pledgeRange(range, result, own.attempts());
        if (isAwaited) {
            uncompared.set(range);
            unvoted.set(range);
        }
        isAwaited |= pledger.confirmRange(range, result, own.machines()) && finish(uncompared, range);
        Pledges pledges = tally.ballot(range).pledges();
        List<String> peers = context.peers();
        List<String> unanswered = peers.stream()
                .filter(peer -> !pledges.of(peer).isEmpty() && !pledges.hasAnswered(peer))
                .toList();
        postponed.set(range, pledges.own().isEmpty() || !unanswered.isEmpty());
        if (peers.stream().filter(peer -> pledges.matches(peer, result)).count()
                >= context.federation().faults()) {
            isAwaited |= voter.voteForRange(range, result, own.results()) && finish(unvoted, range);
        } else if (peers.stream().anyMatch(peer -> pledges.contradicts(peer, result))
                || unanswered.stream().anyMatch(peer -> pledger.hasSpentItsGuessesAtRanges(peer, own.machines()))) {
            split(range);
        }
        tally.propose(context.self(), range, result);
        if (isAwaited && engine.isRoundAnswered(roundOf(range))) {
            announcer.hurry();
        }
    }

    /** Returns whether no other pledged range of the round waits for the same step, so that a peer may be waiting for this one. */
    private boolean finish(BitSet waiting, int range) {
        waiting.clear(range);
        return waiting.stream()
                .noneMatch(other ->
                        roundOf(other) == roundOf(range) && !tally.isSplit(other) && !tally.knowsResultsOf(other));
    }

    private int roundOf(int range) {
        return job.layout().roundOf(ranges.firstTask(range));
    }

    private void compareWithAgreed(int range) {
        if (tally.isSplit(range)) {
            tally.learn(
                    range,
                    task -> finished.get(task) ? results.votable(task).map(Attempt::getResult) : Optional.empty());
            return;
        }
        computed(range).ifPresent(own -> {
            if (tally.learn(range, own.results(), own.result())) {
                voter.voteForRange(range, own.result(), own.results());
            } else {
                split(range);
            }
        });
    }

    private void settleGuesses(int range) {
        Computed own = pledged.remove(range);
        if (own != null) {
            Set<String> right = new LinkedHashSet<>(own.machines());
            own.attempts().stream()
                    .filter(attempt ->
                            !tally.agreed(attempt.getTask()).orElseThrow().equals(attempt.getResult()))
                    .forEach(attempt -> right.remove(attempt.getMachine()));
            pledger.agreed(range, tally.agreed(range).orElseThrow(), right);
        }
    }

    /**
     * The stripe is stuck, so a range that enough sites have computed is left to its tasks. If no peer says which task of an agreed
     * range is wrong here, each must be run again.
     *
     * <p>The cause may be a peer that is only slow, and a task costs both sites as much as a range. So a large stripe gives up few at
     * first, and twice as many each time that those have been settled.
     */
    public void giveUp(long stillMillis, IntConsumer runAgain) {
        long open =
                givenUp.stream().filter(range -> !tally.knowsResultsOf(range)).count();
        long room = job.layout().tasks() <= FEW_TASKS
                ? Long.MAX_VALUE
                : FIRST_GIVEN_UP + stillMillis / MILLIS_FOR_ANOTHER + givenUp.cardinality() - 2 * open;
        for (int range : pledged.keySet()) {
            if (room > 0
                    && !tally.isSplit(range)
                    && tally.ballot(range).participants().size()
                            >= context.federation().witnesses()) {
                split(range);
                givenUp.set(range);
                room--;
            }
        }
        for (int range = job.layout().tasks(); range < ranges.subjectsInStripe(); range++) {
            if (tally.isSplit(range)
                    && tally.agreed(range).isPresent()
                    && !recomputed.get(range)
                    && !tally.knowsResultsOf(range)
                    && isFinished(range)) {
                recomputed.set(range);
                ranges.tasks(range).filter(task -> tally.agreed(task).isEmpty()).forEach(runAgain);
            }
        }
    }

    private void split(int range) {
        if (!tally.knowsResultsOf(range) && tally.split(range)) {
            announcer.dispute(job.idOf(range));
        }
    }
}
