package io.quorate.engine.task;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Takes what all of an executor's child JVMs print. Spark never cuts an executor's log, so that gets only the first of it.
 * The rest goes to a file in the scratch folder, of which one predecessor is kept. Thread-safe.
 */
final class MachineLog {
    private static final int LOG_BYTES = 256 << 20;
    private static final int FILE_BYTES = 32 << 20;

    private final Path file;
    private long loggedBytes;
    private long filedBytes;

    MachineLog(Path scratch) {
        this.file = scratch.resolve("printed.log");
    }

    synchronized void print(byte[] bytes) {
        if (loggedBytes < LOG_BYTES) {
            System.err.write(bytes, 0, bytes.length);
            loggedBytes += bytes.length;
            if (loggedBytes >= LOG_BYTES) {
                System.err.printf(
                        "%nJobs have printed %d MiB on this machine. The rest goes to %s.%n", LOG_BYTES >> 20, file);
            }
            return;
        }
        try {
            if (filedBytes >= FILE_BYTES) {
                filedBytes = 0;
                Files.move(file, file.resolveSibling(file.getFileName() + ".1"), REPLACE_EXISTING);
            }
            filedBytes += bytes.length;
            Files.write(file, bytes, CREATE, APPEND);
        } catch (IOException fullOrBroken) {
            // The child must not wait for its log, and the probe reports such a disk.
        }
    }
}
