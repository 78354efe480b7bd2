package io.quorate.engine.model;

import com.google.common.base.Throwables;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.util.Arrays;
import java.util.Optional;

/**
 * The ways in which the operating system refuses a disk's work. Java gives no error number, only the text of the C library, and executors
 * and their children run in its C locale.
 */
public enum DiskError {
    NO_SPACE("No space left on device"),
    OVER_QUOTA("Disk quota exceeded"),
    FILE_TOO_LARGE("File too large"),
    INPUT_OUTPUT("Input/output error"),
    READ_ONLY("Read-only file system"),
    DAMAGED_FILE_SYSTEM("Structure needs cleaning");

    private final String text;

    DiskError(String text) {
        this.text = text;
    }

    public String text() {
        return text;
    }

    /** Whether deleting other files would help. */
    public boolean isFullDisk() {
        return this == NO_SPACE || this == OVER_QUOTA;
    }

    /** For what the site's own code has thrown. The text must stand where the JDK puts it, so a file's name or a quoted line does not count. */
    public static Optional<DiskError> causing(Throwable thrown) {
        return Throwables.getCausalChain(thrown).stream()
                .flatMap(cause -> Arrays.stream(values()).filter(error -> error.isReportedBy(cause)))
                .findFirst();
    }

    private boolean isReportedBy(Throwable thrown) {
        String message = String.valueOf(thrown.getMessage());
        if (thrown instanceof FileSystemException failed) {
            return text.equals(failed.getReason());
        }
        return thrown instanceof FileNotFoundException
                ? message.startsWith("/") && message.endsWith(" (" + text + ")")
                : thrown instanceof IOException && message.equals(text);
    }
}
