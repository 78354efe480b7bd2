package io.quorate.protocol.admission;

import static com.google.common.base.Preconditions.checkArgument;

import io.quorate.protocol.model.Stripes;
import io.quorate.protocol.voting.Pledger;

/**
 * How much work a site takes on. Sites need not agree on these.
 *
 * @param running jobs that it starts of its own accord
 * @param waiting further jobs that it accepts
 */
public record QueueLimits(int running, int waiting, HeapBudget heap) {
    /** Tiny jobs spend their time on round trips, so dozens at once cost nothing. Large ones only share the cores. */
    public static final QueueLimits DEFAULT = new QueueLimits(32, 256);

    /**
     * The heap that an open task may take: this site's attempt and pledge, and the pledge and vote of a peer that
     * contradicts it. Once agreed, most take a quarter.
     */
    private static final int TASK_BYTES = 1 << 10;

    /** The heap that each of the others may take: this site's attempt. */
    private static final int TASK_IN_A_RANGE_BYTES = 384;

    /** However small a stripe is, the statements that a peer can make on it take as much memory as this many tasks. */
    static final int TASKS_PER_STRIPE = 256;

    public QueueLimits {
        checkArgument(running >= 1 && waiting >= 0, "a site runs at least one job, and queues none or more");
    }

    public QueueLimits(int running, int waiting) {
        this(running, waiting, HeapBudget.STANDARD);
    }

    /** The memory that a running job takes, counted in tasks. The limit on the number of jobs covers its first stripe. */
    public static int weightOf(Stripes stripes) {
        int single = Math.min(stripes.tasks(), Pledger.MAX_SINGLE_TASKS);
        long othersBytes = (long) (stripes.tasks() - single) * TASK_IN_A_RANGE_BYTES;
        return single + (int) (othersBytes / TASK_BYTES) + (stripes.count() - 1) * TASKS_PER_STRIPE;
    }

    /** What a job counts towards {@link #tasks}. A very large one leaves room to start small jobs beside it. */
    int shareOf(Stripes stripes) {
        int weight = weightOf(stripes);
        return weight > tasks() && weight <= tasksOfABoundJob() ? (int) (tasks() * 3 / 4) : weight;
    }

    /** What a job counts towards {@link #tasksOfOneJob}. One that was bound under a higher limit takes all, and so runs alone. */
    int loadOf(Stripes stripes) {
        int weight = weightOf(stripes);
        return weight <= tasksOfABoundJob() ? (int) Math.min(weight, tasksOfOneJob()) : weight;
    }

    private long tasksOfABoundJob() {
        return 4 * (heap.boundTaskBytes() / 4 / TASK_BYTES);
    }

    public long capacity() {
        return (long) running + waiting;
    }

    /** The most tasks of all jobs that the site starts of its own accord. It also follows those that its peers start. */
    public long tasks() {
        return heap.taskBytes() / 4 / TASK_BYTES;
    }

    /** The most tasks of a single new job, and the most that all jobs in memory weigh together, whoever began them. */
    public long tasksOfOneJob() {
        return 4 * tasks();
    }
}
