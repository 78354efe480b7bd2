package io.quorate.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class SharedCopiesTest {
    private static final SharedCopies.FileAction FETCH = file -> Files.writeString(file, "bytes");

    @TempDir
    Path folder;

    @Test
    void aFileWaitsUntilThereIsRoomForIt() throws Exception {
        SharedCopies copies = new SharedCopies(folder, () -> 100);
        FutureTask<Boolean> second = new FutureTask<>(() -> {
            copies.lend("second", 60, FETCH, file -> assertThat(file).hasContent("bytes"));
            return true;
        });
        Thread borrower = new Thread(second);

        copies.lend("first", 60, FETCH, first -> {
            copies.lend("small", 10, FETCH, small -> assertThat(small).exists());
            borrower.start();
            while (borrower.isAlive() && borrower.getState() != Thread.State.WAITING) {
                Thread.onSpinWait();
            }
            assertThat(second).isNotDone();
        });

        assertThat(second.get()).isTrue();
        assertThat(folder).isEmptyDirectory();
    }
}
