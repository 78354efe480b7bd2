package io.quorate.coordinator.phases;

import static java.util.Comparator.comparingDouble;

import com.google.common.collect.Lists;
import com.google.common.math.Quantiles;
import com.google.common.primitives.Ints;
import io.quorate.protocol.evidence.Limits;
import io.quorate.protocol.wire.LateMachine;
import io.quorate.protocol.wire.Phase;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds the machines that held a phase up, and why, by comparing each with the median of the others. */
final class LastMachines {
    /** Of those that were only last. Slow machines, and those with a fault, may take all of the other places. */
    private static final int MOST_LAST = 3;

    /** A machine is named even if it was not last, when it was so many times slower than the median and lost so much time by that. */
    private static final int FAR_SLOWER = 3;

    private static final long NOTABLE_MILLIS = 500;

    /** A machine that took no more than this share longer than the median is no tail. */
    private static final double IN_STEP = 0.05;

    /** Below this share of the usual speed a machine costs time even if it ends with the others, since they do its work. */
    private static final double LEAST_SPEED_IN_STEP = 0.8;

    /**
     * @param work bytes, or else tasks
     * @param speed the work that one core did in a second of its own
     * @param ownMillis for which it was held up by nothing but itself
     * @param waitingMillis the rest, from the phase's beginning to the machine's end
     */
    private record Pace(Work of, double work, double speed, double ownMillis, double waitingMillis) {
        double tookMillis() {
            return ownMillis + waitingMillis;
        }

        double lostBySlowness(double usualSpeed) {
            return usualSpeed > 0 ? ownMillis * (1 - speed / usualSpeed) : 0;
        }
    }

    private LastMachines() {}

    /**
     * The last first.
     *
     * @param machines in the order in which they finished
     */
    static List<LateMachine> among(List<Work> machines, long began, long ninety, long origin) {
        boolean byBytes = machines.stream().anyMatch(machine -> machine.bytes > 0);
        List<Pace> paces = Lists.reverse(machines).stream()
                .map(machine -> paceOf(machine, byBytes ? machine.bytes : machine.tasks, began))
                .toList();
        double usualSpeed = paces.stream()
                .mapToDouble(Pace::speed)
                .sorted()
                .skip(paces.size() / 2)
                .findFirst()
                .orElseThrow();
        Stream<Pace> last = Stream.concat(
                Stream.of(paces.get(0)), paces.stream().limit(MOST_LAST).filter(pace -> pace.of.finished > ninety));
        Stream<Pace> notable = paces.stream()
                .filter(pace -> pace.of.hadFault || isFarSlower(pace, usualSpeed))
                .sorted(comparingDouble(Pace::speed));
        return Stream.concat(last, notable)
                .distinct()
                .limit(Limits.MAX_LATE_MACHINES)
                .sorted(Comparator.comparingInt(paces::indexOf))
                .map(pace -> judge(pace, paces, origin))
                .toList();
    }

    /** A machine that had a phase to itself has no other to be compared with, except in the job's other phases. */
    static List<MeasuredPhase> withLoneOnesJudged(List<MeasuredPhase> phases) {
        Map<String, Integer> farSlower = phases.stream()
                .flatMap(phase -> phase.summary().getLastMachinesList().stream())
                .filter(late -> late.getWhy() == LateMachine.Why.SLOWER && late.getSpeedPercent() * FAR_SLOWER <= 100)
                .collect(Collectors.toMap(LateMachine::getMachine, LateMachine::getSpeedPercent, Math::max));
        return phases.stream()
                .map(phase -> {
                    Phase.Builder summary = phase.summary().toBuilder();
                    LateMachine.Builder last = summary.getLastMachinesBuilder(0);
                    if (summary.getMachines() == 1
                            && last.getWhy() == LateMachine.Why.MORE_WORK
                            && farSlower.containsKey(last.getMachine())) {
                        last.setWhy(LateMachine.Why.SLOWER).setSpeedPercent(farSlower.get(last.getMachine()));
                    }
                    return new MeasuredPhase(summary.build(), phase.lanes());
                })
                .toList();
    }

    private static boolean isFarSlower(Pace pace, double usualSpeed) {
        return pace.speed * FAR_SLOWER <= usualSpeed && pace.lostBySlowness(usualSpeed) >= NOTABLE_MILLIS;
    }

    private static Pace paceOf(Work machine, long work, long began) {
        double ownShare = machine.ownShare();
        double ownMillis = machine.occupiedMillis * ownShare;
        double ownSeconds = machine.busyMicros() * ownShare / 1e6;
        return new Pace(
                machine,
                (double) work,
                ownSeconds > 0 ? work / ownSeconds : 0,
                ownMillis,
                machine.finished - began - ownMillis);
    }

    /** Its lateness is the sum of three parts, and the largest is the cause. A site's only machine has all the work. */
    private static LateMachine judge(Pace late, List<Pace> all, long origin) {
        List<Pace> others = all.stream().filter(pace -> !pace.equals(late)).toList();
        double usualSpeed = median(others, Pace::speed);
        double bySlowness = late.lostBySlowness(usualSpeed);
        double byWork = late.ownMillis - bySlowness - median(others, Pace::ownMillis);
        double byWaiting = late.waitingMillis - median(others, Pace::waitingMillis);
        boolean isInStep = !late.of.hadFault
                && late.speed >= LEAST_SPEED_IN_STEP * usualSpeed
                && late.tookMillis() <= (1 + IN_STEP) * median(others, Pace::tookMillis);
        LateMachine.Why why;
        if (late.of.hadFault) {
            why = LateMachine.Why.FAULT;
        } else if (isFarSlower(late, usualSpeed) || bySlowness > Math.max(byWork, byWaiting)) {
            why = LateMachine.Why.SLOWER;
        } else {
            why = byWork > byWaiting ? LateMachine.Why.MORE_WORK : LateMachine.Why.WAITING;
        }
        return LateMachine.newBuilder()
                .setMachine(late.of.machine)
                .setWhy(why)
                .setInStep(isInStep)
                .setFinishedMillis(Math.max(0, late.of.finished - origin))
                .setSpeedPercent(percent(late.speed, usualSpeed))
                .setWorkPercent(percent(late.work, median(others, Pace::work)))
                .build();
    }

    private static double median(List<Pace> paces, ToDoubleFunction<Pace> figure) {
        return paces.isEmpty()
                ? 0
                : Quantiles.median().compute(paces.stream().mapToDouble(figure).toArray());
    }

    private static int percent(double value, double usual) {
        return usual > 0 ? Ints.saturatedCast(Math.round(100 * value / usual)) : 100;
    }
}
