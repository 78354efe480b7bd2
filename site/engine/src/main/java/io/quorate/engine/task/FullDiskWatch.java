package io.quorate.engine.task;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * The executor's own look at the scratch disk while a child JVM runs a task. A full disk costs other jobs their data, so the
 * child's word for it does not count. Nor would one look at the end do, since a task deletes its spills as it fails.
 */
final class FullDiskWatch implements AutoCloseable {
    /** A disk must take over 3 GB/s to lose {@link ScratchDisk#LEAST_FREE_BYTES} between two looks. */
    private static final long LOOK_MILLIS = 10;

    private static final ScheduledExecutorService WATCHER =
            Executors.newSingleThreadScheduledExecutor(new ThreadFactoryBuilder()
                    .setNameFormat("disk-watch")
                    .setDaemon(true)
                    .build());

    private final Future<?> looks;
    private volatile boolean wasFull;

    FullDiskWatch(ScratchDisk disk) {
        looks = WATCHER.scheduleWithFixedDelay(() -> look(disk), 0, LOOK_MILLIS, TimeUnit.MILLISECONDS);
    }

    private void look(ScratchDisk disk) {
        if (disk.isFull()) {
            wasFull = true;
        }
    }

    boolean wasFull() {
        return wasFull;
    }

    @Override
    public void close() {
        looks.cancel(false);
    }
}
