package io.quorate.cli;

import com.google.common.base.Stopwatch;
import com.google.common.hash.Hashing;
import com.google.common.util.concurrent.Uninterruptibles;
import io.quorate.client.QuorateException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * Lets the Hadoop drivers of one ID run one after the other. A driver may delete or rename its outputs, and a repeat beside it
 * would submit what is left of them. Each ID has one byte of a lock file, which the system frees when the process ends.
 */
final class DriverTurn implements AutoCloseable {
    private static final Duration PAUSE = Duration.ofMillis(100);

    private final FileChannel file;

    private DriverTurn(FileChannel file) {
        this.file = file;
    }

    /** @param note is told once if there is a wait */
    static DriverTurn await(Path home, String id, Duration timeout, Consumer<String> note) {
        Path path = Files.isWritable(home)
                ? home.resolve("hadoop.lock")
                : Path.of(System.getProperty("java.io.tmpdir"), "quorate-" + System.getProperty("user.name") + ".lock");
        try {
            DriverTurn turn = new DriverTurn(FileChannel.open(
                    path, StandardOpenOption.CREATE, StandardOpenOption.WRITE, LinkOption.NOFOLLOW_LINKS));
            try {
                turn.lock(id, timeout, note);
                return turn;
            } catch (IOException | RuntimeException e) {
                turn.close();
                throw e;
            }
        } catch (IOException e) {
            throw QuorateException.refused("lock " + path, e);
        }
    }

    private void lock(String id, Duration timeout, Consumer<String> note) throws IOException {
        long position = Hashing.sha256().hashString(id, StandardCharsets.UTF_8).asLong() >>> 2;
        Stopwatch waited = Stopwatch.createStarted();
        if (tryLock(position)) {
            return;
        }
        String busy = "another `quorate hadoop " + id + "` is running";
        note.accept(busy + "; this one starts when it has ended");
        while (!tryLock(position)) {
            if (waited.elapsed().compareTo(timeout) >= 0) {
                throw QuorateException.noAnswer(busy + " still; repeat this command later, or stop that one");
            }
            Uninterruptibles.sleepUninterruptibly(PAUSE);
        }
    }

    private boolean tryLock(long position) throws IOException {
        try {
            return file.tryLock(position, 1, false) != null;
        } catch (OverlappingFileLockException anotherInThisProcess) {
            return false;
        }
    }

    @Override
    public void close() {
        try {
            file.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
