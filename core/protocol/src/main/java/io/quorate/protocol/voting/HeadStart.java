package io.quorate.protocol.voting;

import java.util.BitSet;

/**
 * Gives a standby the maps of one stripe a few at a time, while a takeover is likely but not yet called for. The standby
 * works at its full speed, and when the suspicion passes it finishes the few that it has. Nothing has to be stopped.
 */
final class HeadStart {
    private final JobClock clock;
    private final int maps;
    private final long leadMillis;
    private int mapsVoted;
    private long firstVoteAtMillis;
    private long lastVoteAtMillis;
    private int given;

    /** @param leadMillis how much work the engine should have waiting, beside one map for each core */
    HeadStart(JobClock clock, int maps, long leadMillis) {
        this.clock = clock;
        this.maps = maps;
        this.leadMillis = leadMillis;
    }

    void firstVote(int task) {
        if (task < maps) {
            if (mapsVoted++ == 0) {
                firstVoteAtMillis = clock.millis();
            }
            lastVoteAtMillis = clock.millis();
        }
    }

    /** The maps to add now, when this site has finished so many and may be given so many in all. */
    BitSet next(int finished, int limit) {
        BitSet tasks = new BitSet();
        if (given < limit && given - finished < window()) {
            tasks.set(given, (int) Math.min(limit, given + window()));
            given = tasks.length();
        }
        return tasks;
    }

    /** Whether the engine will soon be idle, and no map is left to give it. */
    boolean isUsedUp(int finished, int limit) {
        return given >= limit && given - finished < window();
    }

    /** The time to the first vote is that of one map, so the active sites' pace over that time is one map for each core. */
    private long window() {
        return mapsVoted == 0 ? 0 : 1 + mapsVoted * (firstVoteAtMillis + leadMillis) / Math.max(1, lastVoteAtMillis);
    }
}
