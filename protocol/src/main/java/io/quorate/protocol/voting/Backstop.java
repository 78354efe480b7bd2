package io.quorate.protocol.voting;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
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
     * Sites run their maps in different orders, so a few of many thousand are always far apart. While as many maps are
     * agreed as are due, any one of them may take this many allowances. A liar gains nothing by it that it would not by
     * withholding the last map, since at the end of the maps no others can make up the number.
     */
    private static final int ALLOWANCES_FOR_A_STRAY_MAP = 3;

    /**
     * @param rank k, counted from 1
     * @param shiftMillis when the last standby ahead took over; its run is timed from then
     */
    record Patience(int rank, long shiftMillis) {}

    private record Watch(int task, long sinceMillis, boolean afterDispute) {}

    private final JobClock clock;
    private final int maps;
    private final Tally tally;
    private final RoundPace pace;
    private final Deque<Watch> watches = new ArrayDeque<>();
    /** Maps that are overdue, and excused for now. */
    private final Deque<Watch> strays = new ArrayDeque<>();
    /** The times of the first votes on those maps that are not due yet. */
    private final Deque<Long> mapVotesAtMillis = new ArrayDeque<>();

    private final BitSet voted = new BitSet();
    private final BitSet disputed = new BitSet();
    private final long firstVoteMillis;
    private long progressAtMillis;
    private int mapsDue;

    Backstop(JobClock clock, Tally tally, RoundPace pace, int maps, long splitBytes) {
        firstVoteMillis =
                ALLOWANCES_WITHOUT_ANY_VOTE * clock.allowanceMillisAt(0) + splitBytes / SLOW_MAP_BYTES_PER_MILLI;
        this.clock = clock;
        this.maps = maps;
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
            if (task < maps) {
                mapVotesAtMillis.add(clock.millis());
            }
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

    /** Returns each overdue task once. */
    OptionalInt takeOverdue(Patience patience) {
        boolean mapsKeepPace = doMapsKeepPace(patience);
        Optional<Watch> expired = takeExpired(watches, patience, 1);
        while (expired.isPresent()
                && mapsKeepPace
                && expired.get().task() < maps
                && !expired.get().afterDispute()) {
            strays.add(expired.get());
            expired = takeExpired(watches, patience, 1);
        }
        return expired.or(() -> takeExpired(strays, patience, mapsKeepPace ? ALLOWANCES_FOR_A_STRAY_MAP : 1))
                .map(watch -> OptionalInt.of(watch.task()))
                .orElse(OptionalInt.empty());
    }

    /** Only agreements count, since nobody can fake one. */
    private boolean doMapsKeepPace(Patience patience) {
        while (!mapVotesAtMillis.isEmpty()
                && hasPassed(patience, mapVotesAtMillis.peek(), clock.taskAllowanceMillisAt(mapVotesAtMillis.peek()))) {
            mapVotesAtMillis.remove();
            mapsDue++;
        }
        return tally.mapsAgreed() >= mapsDue;
    }

    /** Watches expire in the order that they began, so only the oldest is looked at. */
    private Optional<Watch> takeExpired(Deque<Watch> queue, Patience patience, int allowances) {
        while (!queue.isEmpty() && isObsolete(queue.peek())) {
            queue.remove();
        }
        Watch oldest = queue.peek();
        return oldest != null && hasPassed(patience, oldest.sinceMillis(), allowances * allowanceMillisOf(oldest))
                ? Optional.of(queue.remove())
                : Optional.empty();
    }

    private boolean isObsolete(Watch watch) {
        return tally.agreed(watch.task()).isPresent() || watch.afterDispute() != disputed.get(watch.task());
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
