package io.quorate.engine.plan;

import io.quorate.engine.model.DriverStatus;
import java.time.Duration;

/**
 * Keeps a site's readiness true under dynamic allocation, where an idle site has no executor to probe.
 *
 * <p>A machine whose executor was released still counts as the site's. To justify that, the engine asks the cluster for
 * an executor now and then, and probes it as it does any other. If the engine needs an executor and gets none in time,
 * the released machines stop counting. A site that has no other machine is then not ready.
 */
public final class ExecutorDemand {
    private final long probeTicks;
    private final Duration timeout;
    private long ticksWithoutExecutor;
    private long ticksWaited;

    /**
     * @param probeInterval how long the site may have no executor before it asks for one to probe
     * @param timeout how long the cluster may take to provide one
     */
    public ExecutorDemand(Duration probeInterval, Duration timeout) {
        this.probeTicks = probeInterval.toMillis() / DriverStatus.HEARTBEAT_MILLIS;
        this.timeout = timeout;
    }

    /** There is work, so the site must have an executor now. */
    void workArrived() {
        ticksWithoutExecutor = probeTicks;
    }

    /** @param needsAnotherMachine whether the site's executors are all unfit for some task */
    void tick(ExecutorRegistry executors, boolean needsAnotherMachine) {
        ticksWithoutExecutor = executors.isEmpty() ? ticksWithoutExecutor + 1 : 0;
        boolean needed = executors.isEmpty()
                ? ticksWithoutExecutor > probeTicks || executors.released().isEmpty()
                : needsAnotherMachine && !executors.released().isEmpty();
        ticksWaited = needed ? ticksWaited + 1 : 0;
        if (isOverdue()) {
            executors.forgetReleased();
        }
    }

    boolean isWaiting() {
        return ticksWaited > 0;
    }

    private boolean isOverdue() {
        return ticksWaited * DriverStatus.HEARTBEAT_MILLIS > timeout.toMillis();
    }

    /** Why the site has no machine, or an empty text while the cluster still has time. */
    String shortage() {
        return isOverdue() ? "the cluster has provided no executor within " + timeout.toSeconds() + " s" : "";
    }
}
