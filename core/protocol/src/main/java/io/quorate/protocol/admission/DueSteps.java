package io.quorate.protocol.admission;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Which jobs take a step in this turn. Nearly every event concerns one job, and a busy site has hundreds of turns a second. So
 * a job steps when it has had an event, and all do when an event may concern any, or when their timers need it.
 */
final class DueSteps {
    /** Half of the longest time between two turns, so that an idle site leaves none out. */
    private static final long ALL_EVERY_MILLIS = 25;

    private final Set<String> changed = new TreeSet<>();
    private long allDueAtMillis = Long.MIN_VALUE;

    void changed(String jobId) {
        changed.add(jobId);
    }

    void anyMayHaveChanged() {
        allDueAtMillis = Long.MIN_VALUE;
    }

    /** If so, the caller must step them all. A job that is alone takes every step, since that costs little. */
    boolean takeAll(int openJobs, long nowMillis) {
        if (openJobs > 1 && nowMillis < allDueAtMillis) {
            return false;
        }
        allDueAtMillis = nowMillis + ALL_EVERY_MILLIS;
        changed.clear();
        return true;
    }

    List<String> takeChanged() {
        List<String> taken = List.copyOf(changed);
        changed.clear();
        return taken;
    }
}
