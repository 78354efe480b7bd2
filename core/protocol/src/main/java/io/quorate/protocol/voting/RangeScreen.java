package io.quorate.protocol.voting;

import io.quorate.protocol.job.BoundStripe;
import io.quorate.protocol.job.TaskRanges;
import io.quorate.protocol.job.Trust;
import io.quorate.protocol.recovery.LocalResults;
import io.quorate.protocol.recovery.RetryPlanner;
import io.quorate.protocol.tally.Tally;
import io.quorate.protocol.wire.Attempt;
import java.util.BitSet;
import java.util.Set;

/**
 * Keeps one bad machine from splitting every range of a large job's maps. Prepared maps come all at once, and that machine has
 * some in each range. So reused ranges are pledged in windows that grow as the earlier ones are agreed, and once a machine is in
 * quarantine, its maps run again before their ranges are pledged. This only delays pledges: the first open map is always in the
 * window, and a split range is never held. See journal/a-machine-that-spoils-every-range.md.
 */
public final class RangeScreen {
    /** With fewer, voting on each costs a coordinator under a second a stripe. */
    private static final int LEAST_MAPS = 4_096;

    /** The windows then end at 4, 20, 84 and all 256 ranges, which takes a sound night about a second beside its reduces. */
    private static final int FIRST_RANGES = 4;

    private static final int GROWTH = 4;

    private final TaskRanges ranges;
    private final int maps;
    private final Tally tally;
    private final LocalResults results;
    private final RetryPlanner retries;
    private final Trust trust;

    /** The ranges whose attempts have been looked at since the quarantine last changed, and those with a reused map. */
    private final BitSet screened = new BitSet();

    private final BitSet reused = new BitSet();
    private final BitSet mapsRunAgain = new BitSet();
    private Set<String> quarantined = Set.of();

    public RangeScreen(BoundStripe job, Tally tally, LocalResults results, RetryPlanner retries, Trust trust) {
        this.ranges = job.ranges();
        this.maps = job.layout().maps();
        this.tally = tally;
        this.results = results;
        this.retries = retries;
        this.trust = trust;
    }

    /** Whether a range that is computed, and not yet pledged, should wait. */
    boolean holdsBack(int range) {
        int first = ranges.firstTask(range);
        int end = ranges.endTask(range);
        if (maps < LEAST_MAPS || first >= maps) {
            return false;
        }
        if (!trust.quarantined().equals(quarantined)) {
            quarantined = trust.quarantined();
            screened.clear();
        }
        if (!screened.get(range)) {
            screened.set(range);
            ranges.tasks(range).forEach(task -> results.votable(task).ifPresent(attempt -> screen(range, attempt)));
        }
        return retries.distrustsAnyOf(first, end) || (reused.get(range) && first >= endOfWindow());
    }

    private void screen(int range, Attempt attempt) {
        if (attempt.getReused()) {
            reused.set(range);
        }
        if (quarantined.contains(attempt.getMachine()) && !mapsRunAgain.get(attempt.getTask())) {
            mapsRunAgain.set(attempt.getTask());
            retries.distrust(attempt.getTask());
        }
    }

    private long endOfWindow() {
        return (long) FIRST_RANGES * ranges.endTask(ranges.enclosing(0)) + (long) GROWTH * tally.firstUnagreed();
    }
}
