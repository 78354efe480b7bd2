package io.quorate.lab.demo;

import io.quorate.lab.site.DownUnlessKept;
import io.quorate.lab.site.Folders;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** Removes the demo's folder if the JVM is told to stop within the block. A demo that fails keeps it, for its logs. */
final class GoneIfInterrupted implements AutoCloseable {
    // The demo's thread may be writing input into the folder. It notices an interrupt within one file.
    private static final long LET_GO_SECONDS = 5;

    private final Thread demo = Thread.currentThread();
    private final CountDownLatch left = new CountDownLatch(1);
    private final Thread hook;

    GoneIfInterrupted(DownUnlessKept down, Path folder) {
        hook = new Thread(() -> remove(down, folder), "demo-removal");
        Runtime.getRuntime().addShutdownHook(hook);
    }

    @Override
    public void close() {
        left.countDown();
        try {
            Runtime.getRuntime().removeShutdownHook(hook);
        } catch (IllegalStateException stopping) {
            // Whatever the demo would now complain of was caused by the stop, so it waits for the JVM's end.
            new Semaphore(0).acquireUninterruptibly();
        }
    }

    private void remove(DownUnlessKept down, Path folder) {
        demo.interrupt();
        down.close();
        try {
            var unused = left.await(LET_GO_SECONDS, TimeUnit.SECONDS);
            Folders.delete(folder);
        } catch (IOException | InterruptedException e) {
            System.err.println("quorate: could not remove " + folder + ": " + e);
        }
    }
}
