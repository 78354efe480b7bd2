package io.quorate.engine.time;

import io.quorate.protocol.wire.RunTime;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Measures one core's time during one run. The run's thread says when it calls something that may block, and what it has done.
 * Other threads may read the clock, or stop it.
 */
public final class RunClock implements AutoCloseable {
    /** Reading a thread's processor time is a system call. A call that took less than this has not waited for anything. */
    private static final long SHORTEST_WAIT_NANOS = 100_000;

    /** What the thread has called. */
    public enum Call {
        NONE,
        STORE,
        DRIVER
    }

    private final ThreadTimes thread;
    private final long beganNanos;
    private final AtomicLong bytes = new AtomicLong();
    private final RunTime.Builder unread;

    private volatile Call call = Call.NONE;
    private volatile long calledNanos;
    private boolean isInChild;
    private boolean isStopped;

    private long settledNanos;
    private long runningNanos;
    private long queuedNanos;
    private long bytesRead;

    RunClock(RunTime.Builder subject, ThreadTimes thread) {
        this.unread = subject;
        this.thread = thread;
        beganNanos = thread.wallNanos();
        settledNanos = beganNanos;
        runningNanos = thread.runningNanos();
        queuedNanos = thread.queuedNanos();
    }

    /** Until {@link #returned}, time off the processor counts as a wait for this. */
    public void calls(Call next) {
        returned();
        calledNanos = thread.wallNanos();
        call = next;
    }

    /** Costs next to nothing if there was no call. */
    public void returned() {
        if (call != Call.NONE) {
            if (thread.wallNanos() - calledNanos >= SHORTEST_WAIT_NANOS) {
                settle();
            }
            call = Call.NONE;
        }
    }

    /** It is called for each cell of the exchange, so it has no fence. */
    public void read(long count) {
        bytes.setOpaque(bytes.getPlain() + count);
    }

    public synchronized void taskEnded(boolean hasFailed) {
        unread.setTasks(unread.getTasks() + 1).setHadFault(unread.getHadFault() || hasFailed);
    }

    /** From now on the thread waits while a child JVM computes. */
    public synchronized void movedToChild() {
        isInChild = true;
    }

    private synchronized void settle() {
        if (isStopped) {
            return;
        }
        long now = thread.wallNanos();
        long passed = now - settledNanos;
        long ran = Math.max(0, thread.runningNanos() - runningNanos);
        long blocked = Math.max(0, passed - ran);
        Call open = call;
        long inCall = open == Call.NONE ? 0 : Math.max(0, Math.min(blocked, now - calledNanos));
        unread.setBusyNanos(unread.getBusyNanos() + passed).setRunningNanos(unread.getRunningNanos() + ran);
        if (open == Call.DRIVER) {
            unread.setDriverNanos(unread.getDriverNanos() + inCall);
        } else {
            unread.setDiskNanos(unread.getDiskNanos() + inCall);
        }
        if (isInChild) {
            unread.setChildNanos(unread.getChildNanos() + blocked - inCall);
        }
        settledNanos = now;
        runningNanos += ran;
    }

    private void settleAll() {
        if (!isStopped) {
            settle();
            long queued = Math.max(0, thread.queuedNanos() - queuedNanos);
            queuedNanos += queued;
            unread.setQueuedNanos(unread.getQueuedNanos() + queued);
        }
    }

    /** What has been measured since this was last asked. Its moments count back from the given one. */
    synchronized RunTime.Builder take(long nowNanos) {
        settleAll();
        long all = bytes.getOpaque();
        RunTime.Builder taken = unread.clone()
                .setBytes(all - bytesRead)
                .setBeganMillis((beganNanos - nowNanos) / 1_000_000)
                .setUntilMillis((settledNanos - nowNanos) / 1_000_000)
                .setGoesOn(!isStopped);
        bytesRead = all;
        unread.clear().setActivity(taken.getActivity());
        return taken;
    }

    synchronized boolean isStopped() {
        return isStopped;
    }

    /** It may be called twice, and while the run's thread hangs. */
    @Override
    public synchronized void close() {
        settleAll();
        isStopped = true;
    }
}
