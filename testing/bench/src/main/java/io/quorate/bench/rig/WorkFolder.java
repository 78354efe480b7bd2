package io.quorate.bench.rig;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.quorate.lab.plan.LabHome;
import io.quorate.lab.process.Processes;
import io.quorate.transport.Units;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;

/**
 * Holds all of a benchmark's inputs, labs and peers. A benchmark that is killed outright cannot clear it, so the next
 * one does; a lock tells whether its owner still lives.
 */
public final class WorkFolder implements AutoCloseable {
    private static final String NAME = "quorate-bench.scratch";

    /** The input, about as much again for the shuffles of a peer or of four sites, and half a night to spare. */
    private static final double NIGHTS_OF_SPACE = 2.5;
    /** The gibibyte that a site's store keeps free, and as much for logs and journals. */
    private static final long SLACK_BYTES = 2L << 30;

    private final Path path;
    private final FileChannel lock;

    private WorkFolder(Path path, FileChannel lock) {
        this.path = path;
        this.lock = lock;
    }

    /** Refuses if another benchmark works there, or if the disk cannot hold what a night of this size needs. */
    public static WorkFolder claim(Path parent, long nightBytes) throws IOException, InterruptedException {
        Path path = Files.createDirectories(parent).toRealPath().resolve(NAME);
        FileChannel lock = FileChannel.open(
                path.resolveSibling(NAME + ".lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        try {
            checkState(lock.tryLock() != null, "another benchmark works in %s; wait, or give another --work", path);
            WorkFolder folder = new WorkFolder(path, lock);
            folder.clear();
            long neededBytes = Math.round(NIGHTS_OF_SPACE * (double) nightBytes) + SLACK_BYTES;
            checkState(
                    folder.freeBytes() >= neededBytes,
                    "%s has %s free, and %s are needed; free some, lower --size or give another --work",
                    parent,
                    Units.describeBytes(folder.freeBytes()),
                    Units.describeBytes(neededBytes));
            Files.createDirectory(path);
            return folder;
        } catch (IOException | InterruptedException | RuntimeException e) {
            lock.close();
            throw e;
        }
    }

    public Path path() {
        return path;
    }

    public long freeBytes() throws IOException {
        return Files.getFileStore(path.getParent()).getUsableSpace();
    }

    /** Ends every process of this benchmark, also one that is half started. */
    public void endProcesses() throws IOException, InterruptedException {
        List<ProcessHandle> children = ProcessHandle.current().children().toList();
        ProcessHandle.current().descendants().forEach(ProcessHandle::destroyForcibly);
        children.forEach(child -> child.onExit().join());
        endLabs();
    }

    /** Copies the labs' and peers' logs to a folder, in place of what it held. */
    public void saveLogs(Path target) throws IOException {
        delete(target);
        Files.createDirectories(target);
        try (Stream<Path> files = Files.walk(path)) {
            for (Path log : files.filter(WorkFolder::isLog).toList()) {
                Path copy = target.resolve(path.relativize(log));
                MoreFiles.createParentDirectories(copy);
                Files.copy(log, copy);
            }
        }
    }

    @Override
    public void close() throws IOException, InterruptedException {
        try (FileChannel unused = lock) {
            clear();
        }
    }

    static void delete(Path path) throws IOException {
        if (Files.exists(path)) {
            MoreFiles.deleteRecursively(path, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    private void clear() throws IOException, InterruptedException {
        if (Files.exists(path)) {
            endLabs();
            delete(path);
        }
    }

    private void endLabs() throws IOException, InterruptedException {
        try (Stream<Path> folders = Files.list(path)) {
            for (Path folder : folders.toList()) {
                new Processes(folder, new LabHome(folder).processRecords()).killAll();
            }
        }
    }

    private static boolean isLog(Path file) {
        return Files.isRegularFile(file) && file.getFileName().toString().matches(".*\\.log|stderr");
    }
}
