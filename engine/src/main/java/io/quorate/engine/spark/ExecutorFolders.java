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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the shuffle files of killed executors. A worker would keep them until the application ends,
 * which an engine never does, and for ever if it was killed too. So each executor holds a lock in its
 * folders, and the next one deletes those whose lock is free.
 */
public final class ExecutorFolders {
    private static final Logger LOG = LoggerFactory.getLogger(ExecutorFolders.class);

    private static final String LOCK = "quorate.lock";

    /** Open until the process ends. */
    private final List<FileChannel> locks = new ArrayList<>();

    private void claim(Path own) throws IOException {
        // Locked before it has its name, so that no neighbour ever finds it free.
        Path draft = own.resolve(LOCK + ".draft");
        FileChannel lock = FileChannel.open(draft, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        lock.lock();
        locks.add(lock);
        Files.move(draft, own.resolve(LOCK));
    }

    /**
     * For an executor that cannot ask Spark for its folders. Its own is the one on each disk that nobody has claimed,
     * unless there are several. Returns those that it has claimed, after deleting the orphans beside them.
     */
    public List<Path> claimUnclaimed(List<Path> disks) throws IOException {
        List<Path> own = new ArrayList<>();
        for (Path disk : disks) {
            List<Path> unclaimed = children(disk, "blockmgr-*").stream()
                    .filter(folder -> !Files.exists(folder.resolve(LOCK)))
                    .toList();
            if (unclaimed.size() == 1) {
                own.add(unclaimed.get(0));
            }
        }
        deleteOrphans(own);
        for (Path folder : own) {
            claim(folder);
            // Spark makes its one subfolder only once, and a cleaner of temporary files would remove it while empty.
            Files.write(Files.createDirectories(folder.resolve("00")).resolve(LOCK), new byte[0]);
        }
        return own;
    }

    /** A standalone worker's executors have their folders at {@code <local dir>/spark-…/executor-…/blockmgr-…}. */
    private static void deleteOrphans(List<Path> own) {
        for (Path folder : own) {
            if (folder.getNameCount() > 3
                    && folder.getParent().getFileName().toString().startsWith("executor-")) {
                List<Path> found = List.of(folder.getParent().getParent().getParent());
                for (String pattern : List.of("spark-*", "executor-*", "blockmgr-*")) {
                    found = found.stream()
                            .flatMap(parent -> children(parent, pattern).stream())
                            .toList();
                }
                found.stream().filter(each -> !own.contains(each)).forEach(ExecutorFolders::deleteIfOrphaned);
            }
        }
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

    private static void deleteIfOrphaned(Path folder) {
        try (FileChannel lock = FileChannel.open(folder.resolve(LOCK), StandardOpenOption.WRITE)) {
            if (lock.tryLock() != null) {
                MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
            }
        } catch (IOException e) {
            LOG.debug("Leaving {}, which is no engine's or is being deleted", folder, e);
        }
    }
}
