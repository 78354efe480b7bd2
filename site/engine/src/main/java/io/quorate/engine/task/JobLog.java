package io.quorate.engine.task;

/** Copies what one job's child JVMs print to this machine's log, up to a limit. Spark never cuts an executor's log. Thread-safe. */
final class JobLog {
    /** Thousands of stack traces, and a small part of any disk. */
    private static final int LIMIT_BYTES = 4 << 20;

    private final String jobId;
    private long printedBytes;

    JobLog(String jobId) {
        this.jobId = jobId;
    }

    synchronized void print(byte[] chunk) {
        if (printedBytes > LIMIT_BYTES) {
            return;
        }
        System.err.write(chunk, 0, (int) Math.min(chunk.length, LIMIT_BYTES - printedBytes));
        printedBytes += chunk.length;
        if (printedBytes > LIMIT_BYTES) {
            System.err.printf(
                    "%nJob %s has printed %d MiB on this machine. The rest is left out.%n", jobId, LIMIT_BYTES >> 20);
        }
    }
}
