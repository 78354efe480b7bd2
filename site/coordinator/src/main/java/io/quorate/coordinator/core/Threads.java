package io.quorate.coordinator.core;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Says what a bug in each of a coordinator's threads does to the site. All sites run the same code and get the same
 * requests, so a request that could halt one would halt them all. An exhausted heap ends the process in any thread, by an
 * option of the JVM.
 */
public final class Threads {
    private static final Logger LOG = LoggerFactory.getLogger(Threads.class);

    private Threads() {}

    /** For work without which the site would only seem alive. What such a thread does not catch halts the process. */
    public static ThreadFactory essential(String name) {
        return daemons(name).build();
    }

    /** For calls and the console. What such a thread does not catch is logged, and ends only the task at hand. */
    public static ThreadFactory isolated(String name) {
        return daemons(name)
                .setUncaughtExceptionHandler(
                        (thread, bug) -> LOG.error("a bug in thread {}; the site goes on", thread.getName(), bug))
                .build();
    }

    /**
     * Runs the task again and again, and hands what it throws to its thread's handler. The executor by itself would
     * swallow that, and never run the task again.
     */
    public static void repeat(ScheduledExecutorService timer, long firstMillis, long pauseMillis, Runnable task) {
        Runnable reporting = () -> {
            try {
                task.run();
            } catch (RuntimeException | Error bug) {
                Thread.currentThread().getUncaughtExceptionHandler().uncaughtException(Thread.currentThread(), bug);
            }
        };
        var unused = timer.scheduleWithFixedDelay(reporting, firstMillis, pauseMillis, MILLISECONDS);
    }

    private static ThreadFactoryBuilder daemons(String name) {
        return new ThreadFactoryBuilder().setNameFormat(name + "-%d").setDaemon(true);
    }
}
