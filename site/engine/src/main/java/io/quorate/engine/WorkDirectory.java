package io.quorate.engine;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.quorate.engine.spark.ExchangeFolders;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Optional;

/**
 * The engine's folder, which one engine at a time may use.
 *
 * <pre>
 * lock       held for as long as the engine lives
 * control    how to reach the engine; appears when it is ready
 * running/   see {@link CrashMarkers}
 * high       see {@link ExpectedPriority}
 * kept       see {@link KeptListFile}
 * spark/     the embedded machine's files. Only its {@link ExchangeFolders} are of use to the next engine
 * </pre>
 */
final class WorkDirectory implements Closeable {
    private final Path folder;
    private final FileChannel lock;

    private WorkDirectory(Path folder, FileChannel lock) {
        this.folder = folder;
        this.lock = lock;
    }

    /** Empty if another engine has it. */
    static Optional<WorkDirectory> claim(Path folder) throws IOException {
        Files.createDirectories(folder);
        FileChannel lock =
                FileChannel.open(folder.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        if (lock.tryLock() == null) {
            lock.close();
            return Optional.empty();
        }
        WorkDirectory work = new WorkDirectory(folder, lock);
        Files.deleteIfExists(work.control());
        for (Path stale : MoreFiles.listFiles(Files.createDirectories(work.scratch()))) {
            if (!stale.getFileName().toString().startsWith(ExchangeFolders.PREFIX)) {
                MoreFiles.deleteRecursively(stale, RecursiveDeleteOption.ALLOW_INSECURE);
            }
        }
        return Optional.of(work);
    }

    Path scratch() {
        return folder.resolve("spark");
    }

    Path keptList() {
        return folder.resolve("kept");
    }

    Path markers() {
        return folder.resolve("running");
    }

    Path highMarker() {
        return folder.resolve("high");
    }

    private Path control() {
        return folder.resolve("control");
    }

    void announce(int port, String token) throws IOException {
        // A temporary file is readable by its owner only.
        Path draft = Files.createTempFile(folder, "control", ".draft");
        Files.writeString(
                draft, "port=" + port + "\npid=" + ProcessHandle.current().pid() + "\ntoken=" + token + "\n");
        Files.move(draft, control(), StandardCopyOption.ATOMIC_MOVE);
    }

    @Override
    public void close() throws IOException {
        lock.close();
    }
}
