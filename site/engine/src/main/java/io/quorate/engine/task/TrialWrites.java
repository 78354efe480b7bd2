package io.quorate.engine.task;

import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.Uninterruptibles;
import io.quorate.api.DiskErrors;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Finds out whether a limit that the free space does not show, such as a user's quota, may have refused a write of one task
 * in a child JVM. The task may hide that, so this class writes to the disk itself: a little while the task runs, and in the
 * end as much as the task may have deleted. For example, {@code sort} meets a quota after 80 MB, and deletes its files at
 * once. The last trial needs those 80 MB and more, and is refused too. A trial also fails if the disk has few inodes left.
 */
final class TrialWrites implements AutoCloseable {
    private static final long PAUSE_MILLIS = 100;

    /** What a trial adds, since a refused write may leave some blocks unused. They are random, since a disk may compress. */
    private static final byte[] BLOCK = new byte[1 << 20];

    /** For a task that has written nothing lately, and so can only have met a quota that others keep full. */
    private static final int IDLE_TRIAL_BYTES = 4 << 10;

    /** The same at its end. A file system may refuse a whole buffer of which a part would fit. */
    private static final int LEAST_LAST_TRIAL_BYTES = 256 << 10;

    /** Large trials take turns, and the free space is not looked at meanwhile, or each would make the next one larger. */
    private static final ReentrantLock LARGE_TRIAL = new ReentrantLock();

    /** An executor's tasks share their quota, so a trial that lacks space counts for all that are running. */
    private static final AtomicInteger REFUSALS = new AtomicInteger();

    static {
        new SplittableRandom(0).nextBytes(BLOCK);
    }

    private final Path folder;
    private final Path counters;
    private final Pattern counter;
    private final long bytesBefore;
    private final int refusalsBefore = REFUSALS.get();
    private final AtomicLong leastFreeBytes = new AtomicLong(Long.MAX_VALUE);
    private final CountDownLatch closed = new CountDownLatch(1);
    private final Thread thread = new Thread(this::repeat, "trial-writes");
    private volatile long bytesWritten;
    private volatile Optional<String> trouble = Optional.empty();

    private TrialWrites(Path folder, long pid) {
        this.folder = folder;
        // Linux counts for a process and the children that it has waited for. Files in memory count only together with
        // pipes.
        counters = Path.of("/proc/" + pid + "/io");
        counter = Pattern.compile(isInMemory(folder) ? "wchar: (\\d+)" : "\nwrite_bytes: (\\d+)");
        bytesBefore = readCounter();
    }

    static TrialWrites start(Path folder, long pid) {
        TrialWrites trials = new TrialWrites(folder, pid);
        trials.thread.setDaemon(true);
        trials.thread.start();
        return trials;
    }

    private static boolean isInMemory(Path folder) {
        try {
            return Files.getFileStore(folder).type().equals("tmpfs");
        } catch (IOException notMounted) {
            return false;
        }
    }

    /** To be called often, from any thread. */
    void look() {
        if (!LARGE_TRIAL.isLocked()) {
            leastFreeBytes.accumulateAndGet(folder.toFile().getUsableSpace(), Math::min);
        }
    }

    /** May be called from any thread. */
    Optional<String> trouble() {
        return trouble.or(() -> Optional.of("Disk quota exceeded, for another task on this machine")
                .filter(any -> REFUSALS.get() != refusalsBefore));
    }

    private void repeat() {
        while (!Uninterruptibles.awaitUninterruptibly(closed, PAUSE_MILLIS, TimeUnit.MILLISECONDS)) {
            // A child that dies takes its counter with it.
            long formerBytes = bytesWritten;
            bytesWritten = Math.max(formerBytes, readCounter() - bytesBefore);
            write(Math.min(BLOCK.length, IDLE_TRIAL_BYTES + bytesWritten - formerBytes));
        }
    }

    /** To be called when the task has ended. */
    void writeWhatWasDeleted() {
        close();
        long ownBytes = Math.max(bytesWritten, readCounter() - bytesBefore);
        if (ownBytes < BLOCK.length) {
            write(ownBytes + LEAST_LAST_TRIAL_BYTES);
            return;
        }
        LARGE_TRIAL.lock();
        try {
            long freeBytes = folder.toFile().getUsableSpace();
            long deletedBytes = Math.max(0, freeBytes - leastFreeBytes.get());
            // The free space does not show a deletion if another user writes meanwhile, so all that the task wrote
            // counts.
            // But running tasks need room too, and a task may have written much more than it ever held.
            deletedBytes = Math.max(deletedBytes, Math.min(ownBytes, freeBytes / 2));
            // Other users of the disk delete files too, so only as much counts as a task like this on each core would
            // write.
            long tasksBytes = ownBytes * Runtime.getRuntime().availableProcessors();
            long bytes = Math.min(deletedBytes + ScratchDisk.LEAST_FREE_BYTES, tasksBytes);
            write(BLOCK.length + Longs.constrainToRange(freeBytes - 2 * ScratchDisk.LEAST_FREE_BYTES, 0, bytes));
        } finally {
            LARGE_TRIAL.unlock();
        }
    }

    private void write(long bytes) {
        Path file = folder.resolve("trial");
        try {
            FreeInodes.check(folder);
            try (OutputStream stream = new FileOutputStream(file.toFile())) {
                for (long left = bytes; left > 0; left -= BLOCK.length) {
                    stream.write(BLOCK, 0, (int) Math.min(left, BLOCK.length));
                }
            } finally {
                Files.deleteIfExists(file);
            }
        } catch (IOException e) {
            trouble = Optional.of("the scratch disk has refused a trial write, and so perhaps one of the task's: " + e);
            DiskErrors.in(e.toString()).ifPresent(any -> REFUSALS.incrementAndGet());
        }
    }

    private long readCounter() {
        try {
            Matcher line = counter.matcher(Files.readString(counters));
            return line.find() ? Long.parseLong(line.group(1)) : 0;
        } catch (IOException childHasEnded) {
            return 0;
        }
    }

    @Override
    public void close() {
        closed.countDown();
        Uninterruptibles.joinUninterruptibly(thread);
    }
}
