package io.quorate.bench;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;

/** Turns Ctrl-C or a TERM signal into an exception in the thread that made this, and holds the JVM until it is closed. */
final class Interruption implements AutoCloseable {
    /** One interrupt is not enough: a library may swallow it, and a read from a child's pipe ignores it. */
    private static final Duration REPEAT = Duration.ofMillis(200);

    private final Thread worker = Thread.currentThread();
    private final CountDownLatch closed = new CountDownLatch(1);
    private boolean happened;
    private boolean shielded;

    Interruption() {
        Runtime.getRuntime().addShutdownHook(new Thread(this::interruptUntilClosed, "interruption"));
    }

    /** Lets the worker clean up undisturbed from now on. Returns whether it was told to stop. */
    synchronized boolean shield() {
        shielded = true;
        return Thread.interrupted() || happened;
    }

    @Override
    public void close() {
        shield();
        closed.countDown();
    }

    private void interruptUntilClosed() {
        do {
            interrupt();
        } while (!Uninterruptibles.awaitUninterruptibly(closed, REPEAT));
    }

    private synchronized void interrupt() {
        if (!shielded) {
            happened = true;
            worker.interrupt();
            ProcessHandle.current().children().forEach(ProcessHandle::destroy);
        }
    }
}
