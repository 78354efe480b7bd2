package io.quorate.engine.task;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Copies what one job's child JVMs print to this machine's log, up to a limit. Thread-safe. */
final class ChildLog {
    /** Thousands of stack traces, and a small part of any disk. */
    private static final int LIMIT_BYTES = 4 << 20;

    private final String jobId;
    private final MachineLog log;
    private long printedBytes;

    ChildLog(String jobId, MachineLog log) {
        this.log = log;
        this.jobId = jobId;
    }

    /** Reads the stream to its end, on a thread of its own. */
    void follow(InputStream errorOutput) {
        Thread thread = new Thread(() -> copy(errorOutput), "child-log");
        thread.setDaemon(true);
        thread.start();
    }

    private void copy(InputStream errorOutput) {
        byte[] chunk = new byte[8192];
        try (errorOutput) {
            for (int length = errorOutput.read(chunk); length >= 0; length = errorOutput.read(chunk)) {
                print(chunk, length);
            }
        } catch (IOException childWasKilled) {
            // Nothing more will come.
        }
    }

    private synchronized void print(byte[] chunk, int length) {
        if (printedBytes > LIMIT_BYTES) {
            return;
        }
        log.print(Arrays.copyOf(chunk, (int) Math.min(length, LIMIT_BYTES - printedBytes)));
        printedBytes += length;
        if (printedBytes > LIMIT_BYTES) {
            log.print("%nJob %s has printed %d MiB on this machine. The rest is left out.%n"
                    .formatted(jobId, LIMIT_BYTES >> 20)
                    .getBytes(StandardCharsets.UTF_8));
        }
    }
}
