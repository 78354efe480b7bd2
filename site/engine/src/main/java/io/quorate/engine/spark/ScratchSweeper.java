package io.quorate.engine.spark;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the shuffle files on a machine that nobody will read. A file stays only while a task is writing it, or while it is
 * whole, belongs to a {@linkplain ShuffleRegistry live shuffle} and can be served. Spark alone would leave the files of failed tasks,
 * those that are finished after their job was closed, and those of executors that have ended. Thread-safe.
 */
final class ScratchSweeper {
    private static final Logger LOG = LoggerFactory.getLogger(ScratchSweeper.class);

    /** Ten seconds. A sweep lists thousands of files, so it comes sooner only if a shuffle has been deleted. */
    static final int HEARTBEATS_PER_SWEEP = 20;

    interface Driver {
        /** As {@link ShuffleRegistry#obsoleteAmong}. */
        Set<Long> obsoleteAmong(Set<Long> runs) throws IOException;
    }

    private final ExecutorFolders folders;
    private final boolean hasShuffleService;

    /** Spark's IDs of the task attempts that run in this executor. */
    private final Set<Long> running = ConcurrentHashMap.newKeySet();

    private Future<?> sweep = CompletableFuture.completedFuture(null);
    private int heartbeats = HEARTBEATS_PER_SWEEP;
    private int sweptDeletions;

    ScratchSweeper(ExecutorFolders folders, boolean hasShuffleService) {
        this.folders = folders;
        this.hasShuffleService = hasShuffleService;
    }

    void attemptStarted(long attempt) {
        running.add(attempt);
    }

    /** A failed attempt's draft goes at once, since Spark's next try needs the space. */
    void attemptEnded(long attempt, boolean failed) {
        folders.claimThoseWithFilesOf(running);
        running.remove(attempt);
        if (failed) {
            deleteAbandonedDrafts();
        }
    }

    /** To be called with the answer to each heartbeat. It never waits for a disk, lest the machine seem silent. */
    synchronized void heard(int deletedShuffles, Driver driver, Executor background) {
        if ((++heartbeats >= HEARTBEATS_PER_SWEEP || deletedShuffles != sweptDeletions) && sweep.isDone()) {
            heartbeats = 0;
            sweptDeletions = deletedShuffles;
            sweep = CompletableFuture.runAsync(() -> sweep(driver), background);
        }
    }

    /** Without a shuffle service, nobody can read the files of an executor that has ended. */
    void deleteUnservedOrphans() {
        if (!hasShuffleService) {
            folders.orphans().forEach(ExecutorFolders::delete);
        }
    }

    private void sweep(Driver driver) {
        folders.claimThoseWithFilesOf(running);
        deleteAbandonedDrafts();
        deleteUnservedOrphans();
        try {
            for (Path folder : folders.own()) {
                deleteObsolete(folder, driver);
            }
            for (Path folder : hasShuffleService ? folders.orphans() : List.<Path>of()) {
                ShuffleFile.in(folder).stream().filter(ShuffleFile::isDraft).forEach(ScratchSweeper::delete);
                if (!deleteObsolete(folder, driver)) {
                    ExecutorFolders.delete(folder);
                }
            }
        } catch (IOException e) {
            LOG.debug("The driver has not said which files are obsolete, so all stay", e);
        }
    }

    private void deleteAbandonedDrafts() {
        folders.own().stream()
                .flatMap(folder -> ShuffleFile.in(folder).stream())
                .filter(file -> file.isDraft() && !running.contains(file.attempt()))
                .forEach(ScratchSweeper::delete);
    }

    /** Returns whether the folder has a file of a live shuffle. One run stands for all files of its shuffle, so the question is short. */
    private static boolean deleteObsolete(Path folder, Driver driver) throws IOException {
        List<ShuffleFile> whole =
                ShuffleFile.in(folder).stream().filter(file -> !file.isDraft()).toList();
        Map<Integer, Long> runByShuffle = new HashMap<>();
        whole.forEach(file -> runByShuffle.putIfAbsent(file.shuffle(), PairedRdd.firstRunOf(file.attempt())));
        Set<Long> obsolete = whole.isEmpty() ? Set.of() : driver.obsoleteAmong(Set.copyOf(runByShuffle.values()));
        whole.stream()
                .filter(file -> obsolete.contains(runByShuffle.get(file.shuffle())))
                .forEach(ScratchSweeper::delete);
        return !obsolete.containsAll(runByShuffle.values());
    }

    private static void delete(ShuffleFile file) {
        try {
            file.delete();
        } catch (IOException e) {
            LOG.debug("Leaving {} to the next sweep", file.path(), e);
        }
    }
}
