package io.quorate.store;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SecureDirectoryStream;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A bank puts something else in its folder's place, after the site has checked that folder and before it opens it. */
class SwappedFolderTest {
    @TempDir
    Path folder;

    @Test
    void aPipeHoldsNoThread() throws Exception {
        Path pipe = folder.resolve("pipe");
        checkState(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor() == 0, "mkfifo failed");
        FutureTask<Optional<IOException>> entering = new FutureTask<>(() -> enterAsItBecomes(pipe));
        Thread thread = new Thread(entering);
        thread.setDaemon(true);
        thread.start();
        try {
            assertThat(entering).succeedsWithin(Duration.ofSeconds(30)).matches(Optional::isPresent);
        } finally {
            // A writer lets the reader go.
            FileChannel.open(folder.resolve("store/bank"), READ, WRITE).close();
        }
    }

    @Test
    void aLinkIsNotFollowed() throws IOException {
        Path link = Files.createSymbolicLink(folder.resolve("link"), Files.createDirectory(folder.resolve("outside")));
        assertThat(enterAsItBecomes(link)).isPresent();
    }

    /** Returns the refusal. */
    @SuppressWarnings({"unchecked", "StreamResourceLeak"})
    private Optional<IOException> enterAsItBecomes(Path other) throws IOException {
        Path bank = Files.createDirectories(folder.resolve("store/bank"));
        DirectoryStream<Path> store = Files.newDirectoryStream(bank.getParent());
        SecureDirectoryStream<Path> racer = Reflection.newProxy(SecureDirectoryStream.class, (proxy, method, words) -> {
            if (method.getName().equals("newDirectoryStream") && Files.exists(other)) {
                Files.delete(bank);
                Files.move(other, bank);
            }
            try {
                return method.invoke(store, words);
            } catch (InvocationTargetException e) {
                throw e.getCause();
            }
        });
        try (store) {
            new OpenFolder(racer).folder(bank.getFileName()).close();
            return Optional.empty();
        } catch (IOException refused) {
            return Optional.of(refused);
        }
    }
}
