package io.quorate.coordinator.engine;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The file to which the engine's JVM appends all that it, Spark and a job's code print. */
record EngineLog(Path file, long maxBytes) {
    private static final Logger LOG = LoggerFactory.getLogger(EngineLog.class);

    /** Weeks of a quiet engine, and small enough to copy in a moment. */
    private static final long MAX_BYTES = 32 << 20;

    static EngineLog of(EngineSettings settings) {
        return new EngineLog(fileIn(settings.folder()), MAX_BYTES);
    }

    static Path fileIn(Path folder) {
        return folder.resolve("engine.log");
    }

    /**
     * Moves the end of a full log to {@code engine.log.1}. It is copied and cut, not renamed, since the engine keeps it
     * open and outlives its coordinator. A line that is printed between the two steps is lost.
     */
    void rotateIfFull() {
        if (file.toFile().length() < maxBytes) {
            return;
        }
        try (FileChannel log = FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            try (FileChannel older = FileChannel.open(
                    file.resolveSibling(file.getFileName() + ".1"),
                    StandardOpenOption.CREATE,
                    StandardOpenOption.WRITE,
                    StandardOpenOption.TRUNCATE_EXISTING)) {
                log.transferTo(Math.max(0, log.size() - 2 * maxBytes), 2 * maxBytes, older);
            } finally {
                // Also when the copy failed, which a full disk would cause.
                log.truncate(0);
            }
        } catch (IOException failure) {
            LOG.warn("could not rotate {}: {}", file, failure.toString());
        }
    }
}
