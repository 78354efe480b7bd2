package io.quorate.protocol.takeover;

import io.quorate.protocol.job.BoundStripe;
import io.quorate.protocol.job.JobClock;
import io.quorate.protocol.tally.Tally;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/** How far the sites have come in one stripe, as far as their votes show. It decides nothing. */
public final class StripeProgress {
    private final BoundStripe job;
    private final JobClock clock;
    private final Tally tally;
    private final BitSet voted = new BitSet();
    private final Map<String, BitSet> tasksBySite = new HashMap<>();
    private final Map<String, Integer> counts = new HashMap<>();
    private long movedAtMillis;
    private long votedAtMillis;
    private boolean hasEnded;

    StripeProgress(BoundStripe job, JobClock clock, Tally tally) {
        this.job = job;
        this.clock = clock;
        this.tally = tally;
    }

    /** Returns whether the site had not voted on the task before. */
    boolean count(String site, int task) {
        BitSet tasks = tasksBySite.computeIfAbsent(site, any -> new BitSet());
        boolean isNew = !tasks.get(task);
        counts.merge(site, isNew ? 1 : 0, Integer::sum);
        tasks.set(task);
        votedAtMillis = isNew ? clock.millis() : votedAtMillis;
        return isNew;
    }

    public boolean hasVoted(String site, int task) {
        BitSet tasks = tasksBySite.get(site);
        return tasks != null && tasks.get(task);
    }

    /** Notes a vote that is heeded. Returns whether it is the first on its task. */
    boolean begin(int task) {
        boolean isFirst = !voted.get(task);
        if (isFirst) {
            voted.set(task);
            moved();
        }
        return isFirst;
    }

    /** A task got its first vote or this site's, or was settled. */
    public void moved() {
        movedAtMillis = clock.millis();
    }

    /** The stripe is certified, or has failed. */
    public void end() {
        hasEnded = true;
    }

    public boolean hasEnded() {
        return hasEnded;
    }

    /** Grows only with what no one site can fake: an agreed task, or the stripe's end. */
    long verifiedSteps() {
        return (long) tally.mapsAgreed() + tally.reducesAgreed() + (hasEnded ? 1 : 0);
    }

    /** The number of tasks that the site has voted on. */
    int votesOf(String site) {
        return counts.getOrDefault(site, 0);
    }

    /** Only numbers are compared, because sites run their tasks in different orders. */
    boolean isBehind(String site) {
        return job.active().stream().anyMatch(other -> votesOf(other) > votesOf(site));
    }

    public long movedAtMillis() {
        return movedAtMillis;
    }

    /** When a site last voted on a task for the first time, even on one that was agreed long ago. */
    public long votedAtMillis() {
        return votedAtMillis;
    }

    public long millisWithoutProgress() {
        return clock.millis() - movedAtMillis;
    }

    /** Whether a task that has a vote is open, and nothing has moved for an allowance. */
    public boolean isStuck() {
        return millisWithoutProgress() > clock.allowanceMillis() && voted.intersects(tally.unagreed());
    }

    /** Whether so many sites could each have waited its turn, and then redone all that was done so far. */
    public boolean isBeyondEveryStandby(int sites) {
        return millisWithoutProgress() > sites * (clock.allowanceMillisAt(movedAtMillis) + movedAtMillis);
    }
}
