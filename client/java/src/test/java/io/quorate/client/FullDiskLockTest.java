package io.quorate.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class FullDiskLockTest {
    /** Holds a folder until its input ends. */
    static final class Holder {
        private Holder() {}

        public static void main(String[] arguments) throws IOException {
            try (FolderLock lock = FolderLock.take(Path.of(arguments[0]))) {
                System.out.println("held");
                System.in.readAllBytes();
                lock.requireHeld();
            }
        }
    }

    /** A waiter that kept the deleted file would share the folder with whoever comes next. */
    @Test
    void aHolderThatCannotWriteAByteHandsTheFolderToOneWriter(@TempDir Path folder) throws Exception {
        Process first = holderOnAFullDisk(folder);
        Path file = folder.toRealPath().resolve(".quorate-lock");
        try {
            assertThat(first.inputReader().readLine()).isEqualTo("held");
            FutureTask<Boolean> waiter = new FutureTask<>(() -> {
                try (FolderLock lock = FolderLock.take(folder)) {
                    lock.requireHeld();
                    return Files.exists(file);
                }
            });
            new Thread(waiter).start();
            while (!hasOpened(file)) {
                assertThat(waiter).isNotDone();
                Thread.sleep(5);
            }
            first.getOutputStream().close();

            assertThat(waiter.get()).as("the waiter's file has the lock's name").isTrue();
            assertThat(first.waitFor()).isZero();
            assertThat(folder).isEmptyDirectory();
        } finally {
            first.destroyForcibly();
        }
    }

    /** Under this limit, as on a full disk, a file can be made and cannot grow. */
    private static Process holderOnAFullDisk(Path folder) throws IOException {
        return new ProcessBuilder(
                        "sh",
                        "-c",
                        "ulimit -f 0; exec \"$0\" -XX:-UsePerfData -cp \"$@\"",
                        System.getProperty("java.home") + "/bin/java",
                        System.getProperty("java.class.path"),
                        Holder.class.getName(),
                        folder.toString())
                .start();
    }

    private static boolean hasOpened(Path file) throws IOException {
        for (File descriptor : new File("/proc/self/fd").listFiles()) {
            if (descriptor.getCanonicalFile().toPath().equals(file)) {
                return true;
            }
        }
        return false;
    }
}
