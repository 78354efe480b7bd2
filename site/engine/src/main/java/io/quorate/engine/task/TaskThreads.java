package io.quorate.engine.task;

import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The threads that run tasks, and so the group of every thread that a job starts. Spark ends an executor at any
 * uncaught exception, which would cost all jobs their outputs there; a job's thread dies alone, as in a plain JVM.
 */
final class TaskThreads extends ThreadGroup implements ThreadFactory {
    private static final Logger LOG = LoggerFactory.getLogger(TaskThreads.class);

    private final AtomicInteger count = new AtomicInteger();

    TaskThreads() {
        super("tasks");
    }

    @Override
    public Thread newThread(Runnable work) {
        Thread thread = new Thread(this, work, "task-" + count.getAndIncrement());
        thread.setDaemon(true);
        return thread;
    }

    @Override
    public void uncaughtException(Thread thread, Throwable thrown) {
        if (thrown instanceof OutOfMemoryError) {
            // That is the machine's affair, whichever thread met it.
            super.uncaughtException(thread, thrown);
        } else {
            LOG.warn("The thread {}, which a task started, has died", thread.getName(), thrown);
        }
    }
}
