package io.quorate.engine.task;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** For code that also runs in a child JVM, which hardly ever logs. To set logging up would be a good part of that JVM's start. */
final class LateLog {
    private LateLog() {}

    /** Logging looks for its parts with the thread's class loader, which may be a job's by now. */
    static Logger of(Class<?> source) {
        Thread thread = Thread.currentThread();
        ClassLoader before = thread.getContextClassLoader();
        thread.setContextClassLoader(source.getClassLoader());
        try {
            return LoggerFactory.getLogger(source);
        } finally {
            thread.setContextClassLoader(before);
        }
    }
}
