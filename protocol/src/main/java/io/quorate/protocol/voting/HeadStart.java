package io.quorate.protocol.voting;

import io.quorate.protocol.core.Timing;
import io.quorate.protocol.model.TaskLayout;
import java.util.BitSet;

/**
 * What a standby runs while a takeover is likely, but not yet called for. It asks for tasks no faster
 * than the active sites finished them, so a false alarm costs little more work than it lasted, and
 * nothing has to be stopped. It blames nobody, and is announced to nobody.
 */
final class HeadStart {
    /** A site of a few cores gets through this much. A job that ends within one silence would be run whole on a false alarm. */
    private static final long SITE_BYTES_PER_MILLI = 500_000;

    /** The job's own load must have had time to show in the gaps between heartbeats. */
    private static final int HEARTBEATS_TO_LEARN = 4;

    /** A quiet of less than a twentieth of the job's time so far is not worth a false alarm. */
    private static final int JOB_TIMES_PER_QUIET = 20;

    /** Keeps every core of the standby busy, though it may be the faster site. */
    private static final long LEAD_MILLIS = 1_000;

    private final Timing timing;
    private final JobClock clock;
    private final TaskLayout layout;
    private final boolean isWorthwhile;
    private int mapsVoted;
    private long firstVoteAtMillis;
    private long lastVoteAtMillis;
    private long advancedAtMillis;
    private long givenMillis;
    private int givenTasks;

    HeadStart(Timing timing, JobClock clock, TaskLayout layout, long inputBytes) {
        this.timing = timing;
        this.clock = clock;
        this.layout = layout;
        isWorthwhile = inputBytes >= timing.silenceMillis() * SITE_BYTES_PER_MILLI;
    }

    void firstVote(int task) {
        if (task < layout.maps()) {
            if (mapsVoted++ == 0) {
                firstVoteAtMillis = clock.millis();
            }
            lastVoteAtMillis = clock.millis();
        }
    }

    /** How long a site must have been quiet, at the least. */
    long leastQuietMillis() {
        return clock.millis() / JOB_TIMES_PER_QUIET;
    }

    /** The tasks to add to the standby's work now. */
    BitSet advance(boolean isTakeoverLikely) {
        long stepMillis = clock.millis() - advancedAtMillis;
        advancedAtMillis = clock.millis();
        BitSet tasks = new BitSet();
        if (isTakeoverLikely && isWorthwhile && clock.millis() >= HEARTBEATS_TO_LEARN * timing.heartbeatMillis()) {
            // One silence settles any doubt about a quiet site, and is all that false alarms may cost a job.
            givenMillis = Math.min(timing.silenceMillis(), givenMillis + stepMillis);
            // The time to the first vote is that of one map, and so pays for one on every core.
            long due = mapsVoted * (firstVoteAtMillis + LEAD_MILLIS + givenMillis) / Math.max(1, lastVoteAtMillis);
            int end = (int) Math.max(givenTasks, Math.min(layout.tasks(), due));
            tasks.set(givenTasks, end);
            givenTasks = end;
        }
        return tasks;
    }
}
