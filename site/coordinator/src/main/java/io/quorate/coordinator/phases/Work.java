package io.quorate.coordinator.phases;

import io.quorate.protocol.wire.CoreTime;
import io.quorate.protocol.wire.RunTime;
import java.util.List;

/** What one machine has done in one phase, added up from its readings. Moments are milliseconds of the epoch. */
final class Work {
    /** Six heartbeats. A machine with a task that is silent for so long was paused, cut off or killed. */
    static final long SILENCE_MILLIS = 3_000;

    final String machine;
    int cores;
    long began = Long.MAX_VALUE;
    long finished;

    /** For which at least one of its cores had a task. */
    long occupiedMillis;

    long tasks;
    long bytes;
    boolean hadFault;
    boolean goesOn;

    private long heard;
    private long busyNanos;
    private long runningNanos;
    private long queuedNanos;
    private long diskNanos;
    private long sendingNanos;
    private long driverNanos;
    private long childNanos;

    Work(String machine, int cores) {
        this.machine = machine;
        this.cores = Math.max(1, cores);
    }

    /** The runs of this phase in one reading. */
    void add(List<RunTime> runs, long readAt) {
        hadFault |= hasFallenSilent(readAt);
        heard = readAt;
        goesOn = false;
        long occupiedFrom = Long.MAX_VALUE;
        long finishedBefore = finished;
        for (RunTime run : runs) {
            long until = readAt + run.getUntilMillis();
            began = Math.min(began, readAt + run.getBeganMillis());
            finished = Math.max(finished, until);
            occupiedFrom = Math.min(occupiedFrom, until - run.getBusyNanos() / 1_000_000);
            goesOn |= run.getGoesOn();
            hadFault |= run.getHadFault();
            tasks += run.getTasks();
            bytes += run.getBytes();
            busyNanos += run.getBusyNanos();
            runningNanos += run.getRunningNanos();
            queuedNanos += run.getQueuedNanos();
            diskNanos += run.getDiskNanos();
            sendingNanos += run.getSendingNanos();
            driverNanos += run.getDriverNanos();
            childNanos += run.getChildNanos();
        }
        occupiedMillis += Math.max(0, finished - Math.max(occupiedFrom, finishedBefore));
    }

    /** The driver has answered a map from an output that this machine keeps. */
    void addReusedMap(long at) {
        began = Math.min(began, at);
        finished = Math.max(finished, at);
        tasks++;
    }

    private boolean hasFallenSilent(long now) {
        return goesOn && now - heard > SILENCE_MILLIS;
    }

    /** Adds what the same machine has done for another stripe, or in another executor. */
    void include(Work other, long now) {
        began = Math.min(began, other.began);
        finished = Math.max(finished, other.finished);
        occupiedMillis = Math.min(occupiedMillis + other.occupiedMillis, finished - began);
        hadFault |= other.hadFault || other.hasFallenSilent(now);
        goesOn |= other.goesOn && !other.hasFallenSilent(now);
        tasks += other.tasks;
        bytes += other.bytes;
        busyNanos += other.busyNanos;
        runningNanos += other.runningNanos;
        queuedNanos += other.queuedNanos;
        diskNanos += other.diskNanos;
        sendingNanos += other.sendingNanos;
        driverNanos += other.driverNanos;
        childNanos += other.childNanos;
    }

    long busyMicros() {
        return busyNanos / 1_000;
    }

    /**
     * Its parts add up to the time for which its cores had tasks. A thread that wakes from a wait may then queue for a
     * processor, which both counts include; so the waits give way where the sum is too large.
     */
    CoreTime time() {
        long running = Math.min(busyNanos, runningNanos);
        long queued = Math.min(busyNanos - running, queuedNanos);
        long blocked = busyNanos - running - queued;
        long waits = diskNanos + sendingNanos + driverNanos;
        double fit = waits > blocked ? (double) blocked / waits : 1;
        long unexplained = Math.max(0, blocked - waits);
        long inChild = Math.min(unexplained, childNanos);
        return CoreTime.newBuilder()
                .setComputing((running + inChild) / 1_000)
                .setSending((long) (sendingNanos * fit) / 1_000)
                .setDisk((long) (diskNanos * fit) / 1_000)
                .setForDriver((long) (driverNanos * fit) / 1_000)
                .setForProcessor(queued / 1_000)
                .setForOther((unexplained - inChild) / 1_000)
                .build();
    }

    /** The part of its busy time in which it did not wait for other machines. */
    double ownShare() {
        CoreTime time = time();
        return busyMicros() == 0 ? 0 : 1 - (double) (time.getSending() + time.getForDriver()) / busyMicros();
    }
}
