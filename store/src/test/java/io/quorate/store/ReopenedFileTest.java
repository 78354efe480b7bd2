package io.quorate.store;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ForwardingSet;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A bank puts something else in its file's place while the site is opening that file. */
class ReopenedFileTest {
    @TempDir
    Path folder;

    private Fence fence;
    private Path file;
    private Object fileKey;

    @BeforeEach
    void deliver() throws IOException {
        fence = new Fence(Files.createDirectory(folder.resolve("store")));
        file = Files.writeString(fence.base().resolve("bank"), "100");
        fileKey = Files.readAttributes(file, BasicFileAttributes.class).fileKey();
    }

    @Test
    void aWaitForAnotherFilesWriteDoesNotCount() throws IOException {
        Files.move(file, folder.resolve("aside"));
        Files.writeString(file, "900");
        assertThat(LocalStamps.awaitWriteInProgress(fence, file, fileKey)).isFalse();
    }

    @Test
    void theWaitForAWriteOpensNothingOutsideTheStore() throws IOException {
        Files.createSymbolicLink(file, Files.move(file, folder.resolve("outside")));
        assertThat(LocalStamps.awaitWriteInProgress(fence, file, fileKey)).isFalse();
    }

    @Test
    void theWaitForAWriteDoesNotOpenAPipe() throws Exception {
        Files.move(newPipe(), file, StandardCopyOption.ATOMIC_MOVE);
        assertEnds(() -> LocalStamps.awaitWriteInProgress(fence, file, fileKey), Duration.ofMinutes(1));
    }

    @Test
    @ExpectedToFail(
            value = "a pipe that takes a file's name between the last check and the open holds the thread for ever",
            withExceptions = AssertionError.class)
    void aPipeThatIsSwappedInAtTheLastMomentHoldsNoThread() throws Exception {
        Path pipe = newPipe();
        // The JDK reads the options just before it opens the file, so the race needs no luck.
        Set<OpenOption> racer = new ForwardingSet<>() {
            @Override
            protected Set<OpenOption> delegate() {
                try {
                    if (Files.exists(pipe)) {
                        Files.move(pipe, file, StandardCopyOption.ATOMIC_MOVE);
                    }
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
                return Set.of(READ, NOFOLLOW_LINKS);
            }
        };
        assertEnds(
                () -> {
                    try {
                        fence.open(file, racer).channel().close();
                        return true;
                    } catch (IOException refused) {
                        return false;
                    }
                },
                Duration.ofSeconds(2));
    }

    private Path newPipe() throws Exception {
        Path pipe = folder.resolve("pipe");
        checkState(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor() == 0, "mkfifo failed");
        return pipe;
    }

    private void assertEnds(Callable<Boolean> opening, Duration limit) throws IOException {
        FutureTask<Boolean> task = new FutureTask<>(opening);
        Thread thread = new Thread(task);
        thread.setDaemon(true);
        thread.start();
        try {
            assertThat(task).succeedsWithin(limit);
        } finally {
            // A writer lets the reader go.
            FileChannel.open(file, READ, WRITE).close();
        }
    }
}
