package io.quorate.engine;

import com.google.common.util.concurrent.Uninterruptibles;
import io.quorate.engine.scripted.ScriptedJob;
import io.quorate.store.StoreHook;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/**
 * Faults that a test arms by creating a file named {@code <job>-<task>-<fault>}. The first attempt that
 * meets a fault uses it up, except {@code HOLD}, which keeps the task waiting until the test deletes it.
 * {@code BROKEN_CLASS} lasts too, and strikes every attempt that is not in a child JVM.
 * {@code DEAD_THREAD} makes a thread that belongs to no task run out of memory.
 * {@code SLOW_ON_<machine>} lasts, and keeps an attempt on that machine waiting until it is interrupted.
 * A file named {@code slow-store} makes the next write to the store take {@link #SLOW_STORE}.
 * A file named {@code stuck-<pid>} stops every task and probe in that process for as long as it exists.
 */
public final class FaultFiles implements TaskHook, StoreHook {
    static final String FOLDER_PROPERTY = "quorate.test.faults";

    /** With this file, the tests' jobs run on a machine that makes no sandbox. */
    static final String UNCONFINED = "unconfined";

    static final Duration SLOW_STORE = Duration.ofSeconds(7);

    @Override
    public boolean overridesCodeScan(String className) {
        return className.equals(ScriptedJob.class.getName());
    }

    @Override
    public boolean overridesSandbox(String className) {
        return folders().stream().anyMatch(faults -> Files.exists(faults.resolve(UNCONFINED)));
    }

    @Override
    public List<Path> folders() {
        return List.of(Path.of(System.getProperty(FOLDER_PROPERTY)));
    }

    @Override
    public void beforeWrite(String path) {
        if (Path.of(System.getProperty(FOLDER_PROPERTY) + "/slow-store")
                .toFile()
                .delete()) {
            Uninterruptibles.sleepUninterruptibly(SLOW_STORE);
        }
    }

    @Override
    public void beforeProbe() {
        waitWhileStuck();
    }

    private static void waitWhileStuck() {
        while (Files.exists(Path.of(System.getProperty(FOLDER_PROPERTY) + "/stuck-"
                + ProcessHandle.current().pid()))) {
            LockSupport.parkNanos(Duration.ofMillis(10).toNanos());
        }
    }

    @Override
    public Session begin(
            String machine, String jobId, int task, int round, int index, int tasksInRound, boolean lastRound)
            throws IOException {
        waitWhileStuck();
        String prefix = System.getProperty(FOLDER_PROPERTY) + "/" + jobId + "-" + task + "-";
        if (Files.exists(Path.of(prefix + "BROKEN_CLASS")) && System.getenv("QUORATE_CHILD") == null) {
            throw new NoClassDefFoundError("Could not initialize a class of the executor's JVM");
        }
        if (Path.of(prefix + "DEAD_THREAD").toFile().delete()) {
            new Thread(Thread.currentThread().getThreadGroup().getParent(), () -> {
                        throw new OutOfMemoryError("as armed");
                    })
                    .start();
        }
        if (Files.exists(Path.of(prefix + "HOLD"))) {
            Files.writeString(Path.of(prefix + "HELD"), machine);
            while (Files.exists(Path.of(prefix + "HOLD"))) {
                LockSupport.parkNanos(Duration.ofMillis(10).toNanos());
            }
        }
        while (Files.exists(Path.of(prefix + "SLOW_ON_" + machine))
                && !Thread.currentThread().isInterrupted()) {
            LockSupport.parkNanos(Duration.ofMillis(10).toNanos());
        }
        return new Session() {
            @Override
            public boolean wants(Point point) {
                return Path.of(prefix + point).toFile().delete();
            }

            @Override
            public void change(Point point, byte[] bytes, int[] positions) {
                bytes[positions[0]] ^= 2;
            }

            @Override
            public void partBytes(byte[] bytes, int offset, int length) {
                if (Path.of(prefix + "PART").toFile().delete()) {
                    bytes[offset] ^= 2;
                }
            }
        };
    }
}
