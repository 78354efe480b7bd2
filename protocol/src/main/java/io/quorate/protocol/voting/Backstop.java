package io.quorate.protocol.voting;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.OptionalInt;

/**
 * The timers that believe nobody's claims of progress. The k-th standby acts on whatever is still
 * open k allowances after it should have been settled.
 */
final class Backstop {
    /**
     * Ten minutes by default, which an engine gives a task. No vote has shown yet how long one takes,
     * and one of the active sites is correct, so this wait matters only beyond f faults.
     */
    private static final int ALLOWANCES_WITHOUT_ANY_VOTE = 75;

    /** And the time that a split takes at 2 MB/s, an eighth of the least that a core is planned to do. */
    private static final long SLOW_MAP_BYTES_PER_MILLI = 2_000;

    /**
     * @param rank k, counted from 1
     * @param shiftMillis when the last standby ahead took over; its run is timed from then
     */
    record Patience(int rank, long shiftMillis) {}

    private record Watch(int task, long sinceMillis, boolean afterDispute) {}

    private final JobClock clock;
    private final Tally tally;
    private final RoundPace pace;
    private final Deque<Watch> watches = new ArrayDeque<>();
    private final BitSet voted = new BitSet();
    private final BitSet disputed = new BitSet();
    private final long firstVoteMillis;
    private long progressAtMillis;

    Backstop(JobClock clock, Tally tally, RoundPace pace, long splitBytes) {
        firstVoteMillis =
                ALLOWANCES_WITHOUT_ANY_VOTE * clock.allowanceMillisAt(0) + splitBytes / SLOW_MAP_BYTES_PER_MILLI;
        this.clock = clock;
        this.tally = tally;
        this.pace = pace;
    }

    boolean hasVote(int task) {
        return voted.get(task);
    }

    /** Whether a task that has a vote is open, and nothing has moved for an allowance. */
    boolean isStuck() {
        return millisWithoutProgress() > clock.allowanceMillis() && voted.intersects(tally.unagreed());
    }

    /** Returns whether it is the first vote on the task. */
    boolean voted(String site, int task) {
        boolean first = !voted.get(task);
        pace.voted(site, task, first);
        if (first) {
            voted.set(task);
            watches.add(new Watch(task, clock.millis(), false));
            progressed();
        }
        return first;
    }

    /** Those of the sites that are overdue with their first vote on a round. Mending a dispute can hold up a round. */
    List<String> lateForARound(List<String> sites) {
        return disputed.isEmpty() && pace.isARoundNotBegun() ? pace.lateForARound(sites) : List.of();
    }

    void progressed() {
        progressAtMillis = clock.millis();
    }

    long millisWithoutProgress() {
        return clock.millis() - progressAtMillis;
    }

    /** A dispute restarts the task's timer, once, so that the cheaper remedies can finish. */
    void dispute(int task) {
        if (!disputed.get(task)) {
            disputed.set(task);
            watches.add(new Watch(task, clock.millis(), true));
        }
    }

    boolean isDisputed(int task) {
        return disputed.get(task);
    }

    /** Returns each overdue task once. Watches expire in the order that they began, so only the oldest is looked at. */
    OptionalInt takeOverdue(Patience patience) {
        while (!watches.isEmpty()) {
            Watch oldest = watches.peek();
            boolean obsolete =
                    tally.agreed(oldest.task()).isPresent() || oldest.afterDispute() != disputed.get(oldest.task());
            if (!obsolete && !hasPassed(patience, oldest.sinceMillis(), allowanceMillisOf(oldest))) {
                break;
            }
            watches.remove();
            if (!obsolete) {
                return OptionalInt.of(oldest.task());
            }
        }
        return OptionalInt.empty();
    }

    private long allowanceMillisOf(Watch watch) {
        return Math.max(
                clock.taskAllowanceMillisAt(watch.sinceMillis()),
                watch.afterDispute() ? 0 : pace.stragglerMillis(watch.task()));
    }

    /** The last agreement is the last progress, so statements are timed from it. */
    boolean areStatementsOverdue(Patience patience) {
        return tally.isAllAgreed() && hasPassed(patience, progressAtMillis, clock.allowanceMillisAt(progressAtMillis));
    }

    boolean isIdle(Patience patience) {
        return hasPassed(patience, progressAtMillis, Math.max(firstVoteMillis, progressAtMillis));
    }

    /** Whether so many sites could each have waited its turn, and then redone all that was done so far. */
    boolean isBeyondEveryStandby(int sites) {
        return millisWithoutProgress() > sites * (clock.allowanceMillisAt(progressAtMillis) + progressAtMillis);
    }

    private boolean hasPassed(Patience patience, long sinceMillis, long allowanceMillis) {
        return clock.millis() > sinceMillis + patience.shiftMillis() + patience.rank() * allowanceMillis;
    }
}
