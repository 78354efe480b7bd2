package io.quorate.store;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeoutException;

/**
 * Opens a file on another thread, so that the caller can give up. A named pipe can take a file's name after the last
 * check. Opening it then waits for a writer, and Java can neither prevent that wait nor interrupt it.
 *
 * @param patience how long to wait, not counting pauses of this process
 */
record Opener(Duration patience) {
    /** Longer than the 45 s for which a lease on a file can hold an open up. */
    static final Opener USUAL = new Opener(Duration.ofMinutes(1));

    private static final long POLL_MILLIS = 100;

    private static final Executor THREADS = Executors.newCachedThreadPool(work -> {
        Thread thread = new Thread(null, work, "store-opener", 0, false);
        // It may outlive the job whose task has started it.
        thread.setContextClassLoader(Opener.class.getClassLoader());
        thread.setDaemon(true);
        return thread;
    });

    interface Check {
        /** Throws if it is no use waiting on. */
        void run() throws IOException;
    }

    /** @param check is run now and then while the open waits */
    Fence.Opened open(Path file, Callable<Fence.Opened> opening, Check check) throws IOException {
        CompletableFuture<Fence.Opened> result = new CompletableFuture<>();
        THREADS.execute(() -> {
            try {
                result.complete(opening.call());
            } catch (Throwable e) {
                result.completeExceptionally(e);
            }
        });
        try {
            return await(file, result, check);
        } catch (Throwable gaveUp) {
            var unused = result.thenAccept(Opener::closeUnwanted);
            throw gaveUp;
        }
    }

    private Fence.Opened await(Path file, CompletableFuture<Fence.Opened> result, Check check) throws IOException {
        for (long waitedMillis = 0; waitedMillis < patience.toMillis(); waitedMillis += POLL_MILLIS) {
            try {
                return Uninterruptibles.getUninterruptibly(result, POLL_MILLIS, MILLISECONDS);
            } catch (TimeoutException notYet) {
                check.run();
            } catch (ExecutionException failed) {
                Throwables.throwIfInstanceOf(failed.getCause(), IOException.class);
                Throwables.throwIfUnchecked(failed.getCause());
                throw new IOException(failed.getCause());
            }
        }
        throw new IOException(file + " did not open within " + patience.toSeconds()
                + " s; either its disk hangs, or a named pipe took its place for a moment");
    }

    private static void closeUnwanted(Fence.Opened opened) {
        try {
            opened.channel().close();
        } catch (IOException nothingWasWritten) {
            // So nothing is lost.
        }
    }
}
