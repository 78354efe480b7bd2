package io.quorate.client;

import com.google.common.base.Ascii;
import io.quorate.protocol.evidence.Limits;
import io.quorate.protocol.wire.CoreTime;
import io.quorate.protocol.wire.LateMachine;
import io.quorate.protocol.wire.Phase;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Where the time of one site's machines went in one phase, in that site's own word. Moments count from when the site learned of
 * the binding, or got the call to prepare.
 *
 * @param running whether a machine is still at work on it
 * @param machines those that took part
 * @param bytes that the tasks read
 * @param half when half of those machines had finished
 * @param shares of all of the site's cores, from the beginning until 90% of the machines had finished
 * @param lastMachines the last first. One that was far slower than the others, or had a fault, is named even if it was not last
 */
public record PhaseTimes(
        String name,
        boolean running,
        int machines,
        long tasks,
        long bytes,
        Duration began,
        Duration half,
        Duration ninety,
        Duration last,
        Shares shares,
        List<Late> lastMachines) {
    /** The reused maps, the maps and each round, of a site's own stripes and of a takeover. */
    private static final int MOST_PHASES = 2 * (Limits.MAX_ROUNDS + 2);

    /** Room for the longest name of a host. */
    private static final int MOST_NAME_CHARACTERS = 255;

    /**
     * They add up to 1.
     *
     * @param sending blocked on other machines' outputs
     * @param disk blocked on the store, or on a scratch disk
     * @param forTask the core had no task of this phase
     * @param forProcessor the task could have run, but other threads or programs had the processors
     * @param forDriver waiting for the engine's driver, or for a sample that another machine takes
     * @param forOther such as a collection of garbage, a pause of the machine, or a sleep in the job's code
     */
    public record Shares(
            double computing,
            double sending,
            double disk,
            double forTask,
            double forProcessor,
            double forDriver,
            double forOther) {
        public double waiting() {
            return forTask + forProcessor + forDriver + forOther;
        }

        static Shares of(CoreTime time) {
            double[] parts = LongStream.of(
                            time.getComputing(),
                            time.getSending(),
                            time.getDisk(),
                            time.getForTask(),
                            time.getForProcessor(),
                            time.getForDriver(),
                            time.getForOther())
                    .mapToDouble(micros -> Math.max(0, micros))
                    .toArray();
            double all = Arrays.stream(parts).sum();
            return all == 0
                    ? new Shares(0, 0, 0, 1, 0, 0, 0)
                    : new Shares(
                            parts[0] / all,
                            parts[1] / all,
                            parts[2] / all,
                            parts[3] / all,
                            parts[4] / all,
                            parts[5] / all,
                            parts[6] / all);
        }
    }

    /** What made a machine late. */
    public enum Why {
        SLOWER,
        MORE_WORK,
        FAULT,
        WAITING;

        @Override
        public String toString() {
            return Ascii.toLowerCase(name()).replace('_', ' ');
        }
    }

    /**
     * Its speed and work are multiples of the median of the other machines.
     *
     * @param inStep some machine has to be last; this one ended with the others, at much their speed, and had no fault
     */
    public record Late(String machine, Why why, boolean inStep, Duration finished, double speed, double work) {
        static Late of(LateMachine late) {
            Why why = switch (late.getWhy()) {
                case SLOWER -> Why.SLOWER;
                case MORE_WORK -> Why.MORE_WORK;
                case FAULT -> Why.FAULT;
                case WAITING, UNRECOGNIZED -> Why.WAITING;
            };
            return new Late(
                    nameOf(late.getMachine()),
                    why,
                    late.getInStep(),
                    moment(late.getFinishedMillis()),
                    Math.max(0, late.getSpeedPercent()) / 100.0,
                    Math.max(0, late.getWorkPercent()) / 100.0);
        }
    }

    /** Whatever a site sends, the result is small, in order and fit to print. */
    static List<PhaseTimes> of(List<Phase> phases) {
        return phases.stream().limit(MOST_PHASES).map(PhaseTimes::of).toList();
    }

    private static PhaseTimes of(Phase phase) {
        long half = Math.max(phase.getBeganMillis(), phase.getHalfMillis());
        long ninety = Math.max(half, phase.getNinetyMillis());
        return new PhaseTimes(
                nameOf(phase.getName()),
                phase.getRunning(),
                Math.max(0, phase.getMachines()),
                Math.max(0, phase.getTasks()),
                Math.max(0, phase.getBytes()),
                moment(phase.getBeganMillis()),
                moment(half),
                moment(ninety),
                moment(Math.max(ninety, phase.getLastMillis())),
                Shares.of(phase.getTime()),
                phase.getLastMachinesList().stream()
                        .limit(Limits.MAX_LATE_MACHINES)
                        .map(Late::of)
                        .toList());
    }

    private static String nameOf(String text) {
        return Untrusted.line(text, MOST_NAME_CHARACTERS);
    }

    private static Duration moment(long millis) {
        return Duration.ofMillis(Math.max(0, millis));
    }
}
