package io.quorate.coordinator;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.quorate.coordinator.engine.EngineSupervisor;
import io.quorate.transport.ConfigurationException;
import io.quorate.transport.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A site's state folder, locked: two coordinators on one journal would sign contradicting votes. */
final class StateFolder implements AutoCloseable {
    static final String SQLITE_FOLDER = "org.sqlite.tmpdir";
    private static final long POLL_MILLIS = 20;

    /** More than a start writes, since a write that has failed may have given its room back. */
    private static final long LEAST_ROOM_BYTES = 16 << 20;

    /** More than a start makes. */
    private static final int LEAST_ROOM_FILES = 32;

    private final Path folder;
    private final FileChannel lock;

    private StateFolder(Path folder, FileChannel lock) {
        this.folder = folder;
        this.lock = lock;
    }

    /** The operating system drops the lock with the process, however that ends. */
    static StateFolder lock(Path folder) throws IOException {
        DurableFiles.syncWithParents(Files.createDirectories(folder));
        FileChannel lock = FileChannel.open(lockIn(folder), CREATE, WRITE);
        if (lock.tryLock() == null) {
            lock.close();
            throw new ConfigurationException(
                    "another coordinator is using " + folder + "; its process ID is in coordinator.pid there");
        }
        return new StateFolder(folder, lock);
    }

    /** A quota or a lack of inodes does not show in the free space, but only when a folder that may be written is tried. */
    static boolean isFull(Path folder) {
        return Files.isDirectory(folder)
                && (folder.toFile().getUsableSpace() < LEAST_ROOM_BYTES
                        || (Files.isWritable(folder) && !takesTrialFiles(folder)));
    }

    private static boolean takesTrialFiles(Path folder) {
        byte[] bytes = new byte[(int) (LEAST_ROOM_BYTES / LEAST_ROOM_FILES)];
        List<Path> files = IntStream.range(0, LEAST_ROOM_FILES)
                .mapToObj(index -> folder.resolve("trial-" + index))
                .toList();
        try {
            for (Path file : files) {
                Files.write(file, bytes);
            }
            return true;
        } catch (IOException refused) {
            return false;
        } finally {
            files.forEach(file -> {
                var unused = file.toFile().delete();
            });
        }
    }

    /** Sends SIGTERM to the folder's coordinator, if it has one, and returns once that and its engine are gone. */
    static void stopOwner(Path folder) throws IOException, InterruptedException {
        if (Files.exists(lockIn(folder))) {
            stopLockHolder(folder);
        }
        // A coordinator whose files were deleted has left no process ID, but still has its lock open.
        String deletedLock = lockIn(folder).toFile().getCanonicalPath() + " (deleted)";
        for (ProcessHandle process : ProcessHandle.allProcesses()
                .filter(each -> hasOpen(each, deletedLock))
                .toList()) {
            process.destroy();
            while (hasOpen(process, deletedLock)) {
                Thread.sleep(POLL_MILLIS);
            }
        }
        EngineSupervisor.stopOrphanIn(engineIn(folder));
    }

    private static boolean hasOpen(ProcessHandle process, String file) {
        return hasDescriptor(process, descriptor -> leadsTo(descriptor, file));
    }

    private static boolean hasDescriptor(ProcessHandle process, Predicate<Path> wanted) {
        try (Stream<Path> descriptors = Files.list(Path.of("/proc", Long.toString(process.pid()), "fd"))) {
            return descriptors.anyMatch(wanted);
        } catch (IOException | UncheckedIOException goneOrAnotherUsers) {
            return false;
        }
    }

    private static boolean leadsTo(Path descriptor, String file) {
        try {
            return Files.readSymbolicLink(descriptor).toString().equals(file);
        } catch (IOException closedMeanwhile) {
            return false;
        }
    }

    private static void stopLockHolder(Path folder) throws IOException {
        try (FileChannel lock = FileChannel.open(lockIn(folder), WRITE)) {
            // Only while the lock is held is the process ID known not to have been reused.
            if (lock.tryLock() == null) {
                long pid = pidOfLockHolder(folder);
                if (!ProcessHandle.of(pid).map(ProcessHandle::destroy).orElse(false)) {
                    throw new IOException("process " + pid + " cannot be signalled; run this as the site's user");
                }
                lock.lock();
            }
        }
    }

    private static long pidOfLockHolder(Path folder) throws IOException {
        Path pidFile = folder.resolve("coordinator.pid");
        if (Files.exists(pidFile)) {
            return Long.parseLong(Files.readString(pidFile).strip());
        }
        String lock = lockIn(folder).toFile().getCanonicalPath();
        return ProcessHandle.allProcesses()
                .filter(each -> hasDescriptor(each, descriptor -> leadsTo(descriptor, lock) && holdsLock(descriptor)))
                .findAny()
                .orElseThrow(() -> new IOException(
                        "the process that holds " + lock + " cannot be found; run this as the site's user"))
                .pid();
    }

    /** Others, such as a backup, may have the file open too. */
    private static boolean holdsLock(Path descriptor) {
        try {
            return Files.readString(descriptor.resolveSibling("../fdinfo/" + descriptor.getFileName()))
                    .contains("\nlock:");
        } catch (IOException closedMeanwhile) {
            return false;
        }
    }

    /** A copy of the federation's file that the site last ran with. */
    static Path federationIn(Path folder) {
        return folder.resolve("last-federation.toml");
    }

    /** What the console was told to follow. Nothing else depends on it. */
    static Path deliveriesIn(Path folder) {
        return folder.resolve("deliveries");
    }

    static Path fatalOffersIn(Path folder) {
        return folder.resolve("fatal-offers");
    }

    static Path lockIn(Path folder) {
        return folder.resolve("coordinator.lock");
    }

    static Path engineIn(Path folder) {
        return folder.resolve("engine");
    }

    static Path journalIn(Path folder) {
        return folder.resolve("journal.db");
    }

    Path federation() {
        return federationIn(folder);
    }

    Path journal() {
        return journalIn(folder);
    }

    /** Marks the folder as this process's, and gives SQLite a place for its library that a kill cannot litter. */
    void moveIn() throws IOException {
        Files.writeString(
                folder.resolve("coordinator.pid"), ProcessHandle.current().pid() + "\n");
        Path libraries = Files.createDirectories(folder.resolve("native"));
        MoreFiles.deleteDirectoryContents(libraries, RecursiveDeleteOption.ALLOW_INSECURE);
        System.getProperties().putIfAbsent(SQLITE_FOLDER, libraries.toString());
    }

    @Override
    public void close() throws IOException {
        lock.close();
    }
}
