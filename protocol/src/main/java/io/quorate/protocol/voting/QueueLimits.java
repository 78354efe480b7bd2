package io.quorate.protocol.voting;

import static com.google.common.base.Preconditions.checkArgument;

/**
 * How many jobs a site takes on. Sites need not agree on these.
 *
 * @param running jobs that it starts of its own accord
 * @param waiting further jobs that it accepts
 */
public record QueueLimits(int running, int waiting) {
    /** Tiny jobs spend their time on round trips, so dozens at once cost nothing. Large ones only share the cores. */
    public static final QueueLimits DEFAULT = new QueueLimits(32, 256);

    public QueueLimits {
        checkArgument(running >= 1 && waiting >= 0, "a site runs at least one job, and queues none or more");
    }

    public long capacity() {
        return (long) running + waiting;
    }
}
