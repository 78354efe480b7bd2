package io.quorate.engine.plan;

import io.quorate.engine.model.DriverStatus;
import io.quorate.engine.model.MachineInfo;
import io.quorate.engine.model.ProbeResult;
import java.io.Serializable;
import java.util.List;
import java.util.Set;

/**
 * What an executor tells the driver every {@link DriverStatus#HEARTBEAT_MILLIS}.
 *
 * @param occupied whether it has had any task of Spark's since the last heartbeat, even one that only waits
 * @param progressed whether a task has advanced since the last heartbeat
 * @param failed whether a task has failed since then
 * @param probes the results of the probes that have ended since then
 * @param waits its reduces that have done little since then but wait for their input
 */
public record Heartbeat(
        MachineInfo machine,
        boolean occupied,
        boolean progressed,
        boolean failed,
        List<ProbeResult> probes,
        List<Wait> waits)
        implements Serializable {
    /**
     * A reduce that is held up.
     *
     * @param holders those that the run waits for
     * @param receives whether any input has arrived meanwhile
     */
    public record Wait(long run, Set<MachineInfo> holders, boolean receives) implements Serializable {}

    Heartbeat(MachineInfo machine, boolean occupied, boolean progressed, boolean failed, List<ProbeResult> probes) {
        this(machine, occupied, progressed, failed, probes, List.of());
    }

    /** Of an executor that has a task only if one advances. */
    Heartbeat(MachineInfo machine, boolean progressed, boolean failed, List<ProbeResult> probes) {
        this(machine, progressed, progressed, failed, probes);
    }

    /**
     * The driver's answer.
     *
     * @param admitted whether the executor may start runs, which is once its first probes have been judged
     * @param probe whether it should run a probe now
     * @param restart whether it should end, so that the cluster starts another
     * @param obsolescence grows whenever outputs may have become obsolete, so that it should ask which
     * @param copyPlan grows whenever its plan for early copies may have changed
     * @param siteHasWork whether any machine may soon get a task, so that none should warm up
     * @param stoppedRuns its runs that should give up their running task
     */
    public record Reply(
            DriverStatus driverStatus,
            boolean admitted,
            boolean probe,
            boolean restart,
            int obsolescence,
            int copyPlan,
            boolean siteHasWork,
            List<Long> stoppedRuns)
            implements Serializable {}
}
