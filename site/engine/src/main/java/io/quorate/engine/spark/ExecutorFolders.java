package io.quorate.engine.spark;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the folders of killed executors. A worker would keep them until the application ends,
 * which an engine never does, and for ever if it was killed too. So each executor holds a lock for each of its
 * folders, and the {@link ScratchSweeper} of another sees to those whose lock is free.
 */
public final class ExecutorFolders {
    private static final Logger LOG = LoggerFactory.getLogger(ExecutorFolders.class);

    /** The one subfolder in which Spark, as the engine sets it up, writes an executor's shuffle files. */
    static final String SHUFFLE_FOLDER = "00";

    private static final String LOCK_SUFFIX = ".lock";
    private static final String LOCK_PREFIX = "quorate-";

    /** Open until the process ends. */
    private final List<FileChannel> locks = new ArrayList<>();

    private final List<Path> own = new CopyOnWriteArrayList<>();

    /** On each disk that has any, one of these is this executor's. */
    private final List<Path> undecided = new CopyOnWriteArrayList<>();

    private void lock(Path folder) throws IOException {
        own.add(folder);
        // Locked before it has its name, so that no neighbour ever finds it free.
        Path draft = folder.resolve("quorate.draft");
        FileChannel lock = FileChannel.open(draft, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        lock.lock();
        locks.add(lock);
        Files.move(draft, lockOf(folder));
    }

    /**
     * Claims the folder that Spark has made for this executor on each disk, which no public call names. It is among those that nobody has claimed,
     * and unlike that of an executor which was killed as it started, it is newer than this process. If executors have started together,
     * that leaves several, and {@link #claimThoseWithFilesOf} decides later.
     */
    synchronized void claimUnclaimed(List<Path> disks, long startEpochMillis) throws IOException {
        for (Path disk : disks) {
            List<Path> unclaimed = children(disk, "blockmgr-*").stream()
                    .filter(folder -> !Files.exists(lockOf(folder)))
                    .toList();
            List<Path> possible = unclaimed.stream()
                    .filter(folder -> unclaimed.size() == 1 || folder.toFile().lastModified() >= startEpochMillis)
                    .toList();
            if (possible.size() == 1) {
                claim(possible.get(0));
            } else {
                undecided.addAll(possible);
            }
        }
    }

    /** A folder in which Spark has written for one of this executor's task attempts is this executor's. */
    void claimThoseWithFilesOf(Set<Long> attempts) {
        for (Path folder : undecided) {
            if (ShuffleFile.in(folder).stream().anyMatch(file -> attempts.contains(file.attempt()))) {
                decideFor(folder);
            }
        }
    }

    private synchronized void decideFor(Path folder) {
        if (undecided.removeIf(other -> other.getParent().equals(folder.getParent()))) {
            try {
                claim(folder);
            } catch (IOException e) {
                LOG.warn("{} cannot be marked as this executor's, and will stay if it is killed", folder, e);
            }
        }
    }

    private void claim(Path folder) throws IOException {
        lock(folder);
        // Spark makes its one subfolder only once, and a cleaner of temporary files would remove it while empty.
        Files.write(Files.createDirectories(folder.resolve(SHUFFLE_FOLDER)).resolve("quorate.lock"), new byte[0]);
    }

    /** For the other files of an executor that does not know its folder yet. */
    synchronized Path createOn(Path disk) throws IOException {
        Path folder = Files.createTempDirectory(Files.createDirectories(disk), "quorate-");
        lock(folder);
        return folder;
    }

    List<Path> own() {
        return List.copyOf(own);
    }

    /** The folders of executors that have ended on the same machine. Spark may have deleted some of them already. */
    synchronized List<Path> orphans() {
        return own.stream()
                .flatMap(folder -> applicationFolders(folder.getParent()).stream())
                .distinct()
                .flatMap(parent -> children(parent, LOCK_PREFIX + "{blockmgr,quorate}-*" + LOCK_SUFFIX).stream())
                .map(lock -> lock.resolveSibling(lock.getFileName()
                        .toString()
                        .replaceFirst(LOCK_PREFIX, "")
                        .replace(LOCK_SUFFIX, "")))
                .filter(folder -> !own.contains(folder) && isOrphaned(folder))
                .toList();
    }

    /** A standalone worker gives each application a folder at {@code <local dir>/spark-…/executor-…}. */
    private static List<Path> applicationFolders(Path own) {
        if (own.getNameCount() < 3 || !own.getFileName().toString().startsWith("executor-")) {
            return List.of(own);
        }
        return children(own.getParent().getParent(), "spark-*").stream()
                .flatMap(parent -> children(parent, "executor-*").stream())
                .toList();
    }

    /** Beside the folder, because a shuffle service deletes all but the shuffle files in it when the executor ends. */
    private static Path lockOf(Path folder) {
        return folder.resolveSibling(LOCK_PREFIX + folder.getFileName() + LOCK_SUFFIX);
    }

    private static List<Path> children(Path parent, String pattern) {
        List<Path> children = new ArrayList<>();
        try (DirectoryStream<Path> entries = Files.newDirectoryStream(parent, pattern)) {
            entries.forEach(children::add);
        } catch (IOException | RuntimeException e) {
            LOG.debug("Not looking into {}, which is gone or another user's", parent, e);
        }
        return children;
    }

    private static boolean isOrphaned(Path folder) {
        try (FileChannel lock = FileChannel.open(lockOf(folder), StandardOpenOption.WRITE)) {
            return lock.tryLock() != null;
        } catch (IOException e) {
            LOG.debug("Leaving {}, which is another user's or is being deleted", folder, e);
            return false;
        }
    }

    public static void delete(Path orphan) {
        try {
            if (Files.exists(orphan)) {
                MoreFiles.deleteRecursively(orphan, RecursiveDeleteOption.ALLOW_INSECURE);
            }
            Files.deleteIfExists(lockOf(orphan));
        } catch (IOException e) {
            LOG.debug("Leaving {} to the next executor", orphan, e);
        }
    }
}
