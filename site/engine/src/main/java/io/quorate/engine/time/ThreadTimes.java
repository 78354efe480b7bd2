package io.quorate.engine.time;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** What the system has counted for one thread. Any thread may ask. A count that the system does not keep stays as it is. */
interface ThreadTimes {
    long wallNanos();

    /** On a processor. */
    long runningNanos();

    /** Ready to run, while others had the processors. */
    long queuedNanos();

    static ThreadTimes ofThisThread() {
        return OfLinux.OWN.get();
    }

    final class OfLinux implements ThreadTimes {
        private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
        private static final ThreadLocal<ThreadTimes> OWN = ThreadLocal.withInitial(OfLinux::new);

        @SuppressWarnings("deprecation") // Its successor came with JDK 19.
        private final long id = Thread.currentThread().getId();

        private final Optional<Path> schedule = ownSchedule();

        private static Optional<Path> ownSchedule() {
            try {
                Path own = Path.of("/proc/thread-self");
                return Optional.of(
                                own.resolveSibling(Files.readSymbolicLink(own)).resolve("schedstat"))
                        .filter(Files::isReadable);
            } catch (IOException notLinux) {
                return Optional.empty();
            }
        }

        @Override
        public long wallNanos() {
            return System.nanoTime();
        }

        @Override
        public long runningNanos() {
            return THREADS.getThreadCpuTime(id);
        }

        @Override
        public long queuedNanos() {
            if (schedule.isEmpty()) {
                return 0;
            }
            // Unlike a channel, a stream is not closed by an interrupt that a job has left.
            try (InputStream in = new FileInputStream(schedule.get().toFile())) {
                byte[] line = new byte[64];
                String fields = new String(line, 0, Math.max(0, in.read(line)), US_ASCII);
                return Long.parseLong(Iterables.get(Splitter.on(' ').split(fields), 1, "0"));
            } catch (IOException | NumberFormatException ended) {
                return 0;
            }
        }
    }
}
