package io.quorate.engine.task;

import io.quorate.engine.model.DiskError;
import io.quorate.engine.model.ProbeResult;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.regex.Pattern;

/** Tells whether the disk under one of a machine's scratch folders works, and what its operator should do if not. */
public record ScratchDisk(Path folder) {
    /** A task that fills a disk deletes its files as it fails, so a full disk is seldom found with nothing free. */
    static final long LEAST_FREE_BYTES = 32L << 20;

    /** What Spark appends to the folder that the operator has named. */
    private static final Pattern SPARKS_FOLDERS =
            Pattern.compile("(/spark-[^/]*/executor-[^/]*)?/(blockmgr-|quorate-exchange-|quorate-\\d{9}).*");

    /** Throws unless a file can be written and there is room for more. */
    public void check() throws IOException {
        Path file = Files.createTempFile(Files.createDirectories(folder), "probe-", ".lock");
        try {
            Files.writeString(file, "probe");
        } finally {
            Files.delete(file);
        }
        if (isFull()) {
            throw new IOException(DiskError.NO_SPACE.text());
        }
    }

    /** A folder that does not exist counts as full. */
    boolean isFull() {
        return folder.toFile().getUsableSpace() < LEAST_FREE_BYTES;
    }

    /** What a probe reports when {@link #check} has thrown this. */
    public ProbeResult unwritable(IOException cause) {
        String reason = cause instanceof FileSystemException failed
                ? Objects.requireNonNullElse(
                        failed.getReason(), failed.getClass().getSimpleName())
                : cause.getMessage();
        boolean isFull = DiskError.causing(cause).filter(DiskError::isFullDisk).isPresent();
        return new ProbeResult(
                isFull ? ProbeResult.Finding.SCRATCH_FULL : ProbeResult.Finding.SCRATCH_UNWRITABLE,
                "its scratch folder cannot be written: " + advise(reason));
    }

    /** What happened, and what to do. */
    public String advise(String reason) {
        return "%s. Free space on the disk of %s (%,d MiB are free) or mend it; the machine returns by itself"
                .formatted(
                        reason,
                        SPARKS_FOLDERS.matcher(folder.toString()).replaceFirst(""),
                        folder.toFile().getUsableSpace() >> 20);
    }
}
