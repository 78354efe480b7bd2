package io.quorate.coordinator.phases;

import io.quorate.protocol.wire.CoreTime;
import io.quorate.protocol.wire.Phase;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * One phase, in sum and machine by machine.
 *
 * @param lanes in the order in which they finished
 */
public record MeasuredPhase(Phase summary, List<Lane> lanes) {
    /** Its moments count as the summary's do. */
    public record Lane(String machine, long beganMillis, long finishedMillis, long tasks) {}

    /**
     * @param siteCores those that the site had meanwhile
     * @param origin the moment from which the others count
     */
    static MeasuredPhase of(String name, Collection<Work> machines, int siteCores, long origin) {
        List<Work> byEnd = machines.stream()
                .sorted(Comparator.<Work>comparingLong(work -> work.finished).thenComparing(work -> work.machine))
                .toList();
        long began = byEnd.stream().mapToLong(work -> work.began).min().orElseThrow();
        long ninety = finishedBy(byEnd, 90);
        int cores =
                Math.max(siteCores, byEnd.stream().mapToInt(work -> work.cores).sum());
        Phase summary = Phase.newBuilder()
                .setName(name)
                .setRunning(byEnd.stream().anyMatch(work -> work.goesOn))
                .setMachines(byEnd.size())
                .setTasks(byEnd.stream().mapToLong(work -> work.tasks).sum())
                .setBytes(byEnd.stream().mapToLong(work -> work.bytes).sum())
                .setBeganMillis(Math.max(0, began - origin))
                .setHalfMillis(Math.max(0, finishedBy(byEnd, 50) - origin))
                .setNinetyMillis(Math.max(0, ninety - origin))
                .setLastMillis(Math.max(0, finishedBy(byEnd, 100) - origin))
                .setTime(timeUntil(ninety, byEnd, 1_000L * cores * (ninety - began)))
                .addAllLastMachines(LastMachines.among(byEnd, began, ninety, origin))
                .build();
        return new MeasuredPhase(
                summary,
                byEnd.stream()
                        .map(work -> new Lane(
                                work.machine,
                                Math.max(0, work.began - origin),
                                Math.max(0, work.finished - origin),
                                work.tasks))
                        .toList());
    }

    private static long finishedBy(List<Work> byEnd, int percent) {
        return byEnd.get((byEnd.size() * percent + 99) / 100 - 1).finished;
    }

    private static CoreTime timeUntil(long end, List<Work> machines, long allMicros) {
        long busy = sumUntil(end, machines, Work::busyMicros);
        // Reused maps hold no core. The machines wait while the driver goes through them.
        long forDriver = machines.stream().allMatch(work -> work.busyMicros() == 0) ? allMicros : 0;
        return CoreTime.newBuilder()
                .setComputing(sumUntil(end, machines, work -> work.time().getComputing()))
                .setSending(sumUntil(end, machines, work -> work.time().getSending()))
                .setDisk(sumUntil(end, machines, work -> work.time().getDisk()))
                .setForProcessor(sumUntil(end, machines, work -> work.time().getForProcessor()))
                .setForDriver(
                        forDriver + sumUntil(end, machines, work -> work.time().getForDriver()))
                .setForOther(sumUntil(end, machines, work -> work.time().getForOther()))
                .setForTask(Math.max(0, allMicros - busy - forDriver))
                .build();
    }

    /** A machine that finished later counts in proportion. */
    private static long sumUntil(long end, List<Work> machines, ToLongFunction<Work> micros) {
        double sum = 0;
        for (Work work : machines) {
            double part = work.finished <= end
                    ? 1
                    : Math.max(0, end - work.began) / (double) Math.max(1, work.finished - work.began);
            sum += part * micros.applyAsLong(work);
        }
        return (long) sum;
    }
}
