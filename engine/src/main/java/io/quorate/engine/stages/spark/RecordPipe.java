package io.quorate.engine.stages.spark;

import java.io.InterruptedIOException;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;

/**
 * Hands records from one thread to another, in bounded memory. They cross in groups, since waking a thread costs more
 * than copying a small piece.
 */
final class RecordPipe {
    private static final int GROUP_BYTES = 512 * 1024;

    /** The record, and its array's header. */
    private static final int OVERHEAD_BYTES = 56;

    /** The writer's own. */
    private Queue<ShuffleRecord> filling = new ArrayDeque<>();

    private long fillingBytes;

    /** The reader's own. */
    private Queue<ShuffleRecord> draining = new ArrayDeque<>();

    private Queue<ShuffleRecord> crossing = new ArrayDeque<>();
    private boolean ended;
    private volatile boolean broken;

    void write(ShuffleRecord record) throws InterruptedIOException {
        filling.add(record);
        fillingBytes += record.bytes().length + OVERHEAD_BYTES;
        if (fillingBytes >= GROUP_BYTES) {
            flush();
        }
    }

    /** A broken pipe drops what is written to it. */
    synchronized void flush() throws InterruptedIOException {
        while (!crossing.isEmpty() && !broken) {
            await();
        }
        crossing = filling;
        filling = new ArrayDeque<>();
        fillingBytes = 0;
        notifyAll();
    }

    /** The reader gets what has been flushed, and then the end. */
    synchronized void end() {
        ended = true;
        notifyAll();
    }

    /** Frees both threads. The reader gets an exception, so that it never takes a part for the whole. */
    synchronized void breakOff() {
        broken = true;
        notifyAll();
    }

    boolean isBroken() {
        return broken;
    }

    /** Empty at the end. */
    Optional<ShuffleRecord> read() throws InterruptedIOException {
        if (draining.isEmpty()) {
            takeGroup();
        }
        return Optional.ofNullable(draining.poll());
    }

    private synchronized void takeGroup() throws InterruptedIOException {
        while (crossing.isEmpty() && !ended && !broken) {
            await();
        }
        if (broken) {
            throw new InterruptedIOException("the run was stopped");
        }
        draining = crossing;
        crossing = new ArrayDeque<>();
        notifyAll();
    }

    @SuppressWarnings("WaitNotInLoop") // Its callers loop.
    private void await() throws InterruptedIOException {
        try {
            wait();
        } catch (InterruptedException e) {
            throw new InterruptedIOException("interrupted while waiting for the shuffle");
        }
    }
}
