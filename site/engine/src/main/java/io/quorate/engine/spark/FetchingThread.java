package io.quorate.engine.spark;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;

/**
 * The thread that made this object, until it has fetched its run's input. A fetch from a silent machine holds that thread and
 * its core until it times out, and a machine's tasks try to connect one after another. Thread-safe.
 */
final class FetchingThread {
    /** A thread that is not stuck notices the end of its run sooner. */
    private static final Duration PATIENCE = Duration.ofMillis(200);

    private final Thread thread = Thread.currentThread();
    private final CountDownLatch done = new CountDownLatch(1);
    private boolean interrupted;

    boolean isFetching() {
        return done.getCount() > 0;
    }

    /** For the thread itself. No interrupt of this object's reaches it afterwards. */
    synchronized void done() {
        done.countDown();
        if (interrupted) {
            Thread.interrupted();
        }
    }

    /** Spark takes an interrupt for one failed fetch, and goes on to the next. So this repeats it. */
    void interruptUntilDone() {
        while (!Uninterruptibles.awaitUninterruptibly(done, PATIENCE)) {
            interrupt();
        }
    }

    private synchronized void interrupt() {
        if (isFetching()) {
            interrupted = true;
            thread.interrupt();
        }
    }
}
