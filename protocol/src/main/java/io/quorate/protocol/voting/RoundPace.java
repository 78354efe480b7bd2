package io.quorate.protocol.voting;

import io.quorate.protocol.model.TaskLayout;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * What the times of the votes show of each reduce round: how long one of its tasks takes, and whether a
 * site that ended the round before has failed to begin this one.
 */
final class RoundPace {
    /** Among so many tasks, the first to end shows the site's pace and not one machine's. */
    private static final int TASKS_THAT_AVERAGE_OUT = 16;

    /** With fewer, each may have landed on a machine of half the speed. */
    private static final double SLOWEST_MACHINE = 2;

    /** A second wave ends one task later than the first, whose tasks take up to a quarter longer than the fastest. */
    private static final double SECOND_WAVE = 1.5;

    private static final class Round {
        final Set<String> voters = new HashSet<>();
        long firstVoteAtMillis;
        long lastNewTaskAtMillis;
        long lastVoteAtMillis;

        /** Zero if unknown, as after a restart, when all earlier votes are read at once. */
        long taskMillis;
    }

    private final TaskLayout layout;
    private final JobClock clock;
    private final int witnesses;
    private final List<Round> rounds = new ArrayList<>();

    RoundPace(TaskLayout layout, JobClock clock, int witnesses) {
        this.layout = layout;
        this.clock = clock;
        this.witnesses = witnesses;
        for (int round = 0; round <= layout.lastRound(); round++) {
            rounds.add(new Round());
        }
    }

    void voted(String site, int task, boolean isFirstOnTask) {
        int number = layout.roundOf(task);
        Round round = rounds.get(number);
        if (round.voters.isEmpty() && number > 0) {
            round.firstVoteAtMillis = clock.millis();
            round.taskMillis = clock.millis() - rounds.get(number - 1).lastNewTaskAtMillis;
        }
        round.voters.add(site);
        round.lastVoteAtMillis = clock.millis();
        if (isFirstOnTask) {
            round.lastNewTaskAtMillis = clock.millis();
        }
    }

    /**
     * How long a reduce may lag when enough sites are seen to work on its round. A site that is one machine
     * short runs a few of them in a second wave.
     */
    long stragglerMillis(int task) {
        Round round = rounds.get(layout.roundOf(task));
        return round.voters.size() >= witnesses ? (long) (round.taskMillis * SECOND_WAVE) : 0;
    }

    /**
     * Whether a round has votes from too few sites, long after its first tasks should have ended. It is timed
     * from the last vote on the round before, so a site may keep whatever lag it had then.
     */
    boolean isARoundNotBegun() {
        for (int number = 1; number < rounds.size(); number++) {
            Round round = rounds.get(number);
            double slowness =
                    layout.size(number) < TASKS_THAT_AVERAGE_OUT ? SLOWEST_MACHINE : 1 + JobClock.ALLOWANCE_SHARE;
            long dueAtMillis = Math.max(
                    round.firstVoteAtMillis,
                    rounds.get(number - 1).lastVoteAtMillis + (long) (round.taskMillis * slowness));
            if (round.taskMillis > 0
                    && round.voters.size() < witnesses
                    && clock.millis() > dueAtMillis + clock.allowanceMillisAt(0)) {
                return true;
            }
        }
        return false;
    }

    List<String> lateForARound(List<String> sites) {
        return sites.stream()
                .filter(site ->
                        rounds.stream().anyMatch(round -> !round.voters.isEmpty() && !round.voters.contains(site)))
                .toList();
    }
}
