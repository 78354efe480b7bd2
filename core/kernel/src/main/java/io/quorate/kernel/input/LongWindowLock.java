package io.quorate.kernel.input;

/**
 * Lets one task of a process at a time fill a long window of zstd. A file of 64 KiB can fill 2 GiB outside the heap, and
 * one on every core would exhaust the machine. A task may hold the lock several times, from any of its threads.
 */
final class LongWindowLock {
    /** How often a task that waits shows life, and so how soon it sees a cancellation. */
    private static final long REPORT_MILLIS = 100;

    private static ReadingTask holder;
    private static int holds;

    private LongWindowLock() {}

    static void acquire(ReadingTask task) {
        try {
            while (!tryAcquire(task)) {
                task.reportProgress();
            }
        } catch (InterruptedException e) {
            throw task.onMachine(e);
        }
    }

    static synchronized void release() {
        if (--holds == 0) {
            holder = null;
            LongWindowLock.class.notifyAll();
        }
    }

    @SuppressWarnings("WaitNotInLoop") // The loop is the caller's, which reports progress outside the monitor.
    private static synchronized boolean tryAcquire(ReadingTask task) throws InterruptedException {
        if (holder != null && !holder.equals(task)) {
            LongWindowLock.class.wait(REPORT_MILLIS);
            return false;
        }
        holder = task;
        holds++;
        return true;
    }
}
