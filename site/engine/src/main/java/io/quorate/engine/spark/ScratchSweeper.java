package io.quorate.engine.spark;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the shuffle files on a machine that nobody will read. A file stays only while a task is writing it, or while it is
 * whole, belongs to a {@linkplain LiveShuffles live shuffle} and can be served. Spark alone would leave the files of failed tasks,
 * those that are finished after their job was closed, and those of executors that have ended. Thread-safe.
 */
final class ScratchSweeper {
    private static final Logger LOG = LoggerFactory.getLogger(ScratchSweeper.class);

    /** Ten seconds. A sweep lists thousands of files, so it comes sooner only if the live shuffles have changed. */
    static final int HEARTBEATS_PER_SWEEP = 20;

    private final List<Path> own;
    private final boolean hasShuffleService;
    private final LongPredicate isRunning;

    private volatile LiveShuffles latest = LiveShuffles.NONE;

    /** The folders of ended executors. They are listed a sweep ahead, so they hold no shuffle that is newer than the driver's answer. */
    private volatile List<Path> orphans;

    private Future<?> sweep = CompletableFuture.completedFuture(null);
    private int heartbeats = HEARTBEATS_PER_SWEEP;

    /**
     * @param own this executor's folders
     * @param isRunning whether the task attempt with this ID is running in this executor
     */
    ScratchSweeper(List<Path> own, boolean hasShuffleService, LongPredicate isRunning) {
        this.own = own;
        this.hasShuffleService = hasShuffleService;
        this.isRunning = isRunning;
        findOrphans();
    }

    /** To be called with the answer to each heartbeat. It never waits for a disk, lest the machine seem silent. */
    synchronized void heard(LiveShuffles live, Executor background) {
        if ((++heartbeats >= HEARTBEATS_PER_SWEEP || !live.equals(latest)) && sweep.isDone()) {
            heartbeats = 0;
            latest = live;
            sweep = CompletableFuture.runAsync(
                    () -> {
                        sweepOwnFolders();
                        orphans.forEach(folder -> sweepOrphan(folder, live));
                        findOrphans();
                    },
                    background);
        }
    }

    void sweepOwnFolders() {
        own.stream()
                .flatMap(folder -> ShuffleFile.in(folder).stream())
                .filter(file -> (file.isDraft() || latest.isDeleted(file.shuffle())) && !isRunning.test(file.attempt()))
                .forEach(ScratchSweeper::delete);
    }

    private void findOrphans() {
        orphans = ExecutorFolders.orphansBeside(own);
        if (!hasShuffleService) {
            orphans.forEach(ExecutorFolders::delete);
        }
    }

    private static void sweepOrphan(Path folder, LiveShuffles live) {
        Predicate<ShuffleFile> isUseless =
                file -> file.isDraft() || !live.numbers().contains(file.shuffle());
        List<ShuffleFile> files = ShuffleFile.in(folder);
        if (files.stream().allMatch(isUseless)) {
            ExecutorFolders.delete(folder);
        } else {
            files.stream().filter(isUseless).forEach(ScratchSweeper::delete);
        }
    }

    private static void delete(ShuffleFile file) {
        try {
            file.delete();
        } catch (IOException e) {
            LOG.debug("Leaving {} to the next sweep", file.path(), e);
        }
    }
}
