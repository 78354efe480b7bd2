package io.quorate.store;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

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
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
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

    @Test
    void anOpenThatWaitsForNoVisibleReasonIsGivenUp() throws Exception {
        Path pipe = newPipe();
        try {
            assertThatThrownBy(() -> openHidden(pipe, new CountDownLatch(1))).hasMessageContaining("did not open");
        } finally {
            FileChannel.open(pipe, READ, WRITE).close();
        }
    }

    @Test
    @ExpectedToFail(
            value = "the thread that opened a pipe which has lost its name again waits until the process ends",
            withExceptions = AssertionError.class)
    void aPipeThatIsSwappedOutAgainLeavesNoThreadBehind() throws Exception {
        Path pipe = newPipe();
        CountDownLatch ended = new CountDownLatch(1);
        try {
            checkState(catchThrowable(() -> openHidden(pipe, ended)) instanceof IOException, "it was not given up");
            assertThat(ended.await(1, TimeUnit.SECONDS)).isTrue();
        } finally {
            FileChannel.open(pipe, READ, WRITE).close();
        }
    }

    /** As if the pipe had had the file's name for just the moment of the open. */
    private void openHidden(Path pipe, CountDownLatch ended) throws IOException {
        Callable<Fence.Opened> opening = () -> {
            try {
                return new Fence.Opened(FileChannel.open(pipe), fileKey);
            } finally {
                ended.countDown();
            }
        };
        new Opener(Duration.ofMillis(300))
                .open(file, opening, () -> {})
                .channel()
                .close();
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
