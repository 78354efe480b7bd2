package io.quorate.engine.task;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Tells whether a disk has room for more files. Java cannot ask for that, so {@code stat} does. Thread-safe. */
final class FreeInodes {
    /** About as many files as a task can make and delete again. */
    private static final long FILES_PER_MILLI = 200;

    /** With so many free, a task cannot run out and recover between two looks that are 100 ms apart. */
    private static final long LEAST_FREE = 100 * FILES_PER_MILLI;

    private static final long LONGEST_TRUST_MILLIS = 1_000;
    private static final Pattern TOTAL_AND_FREE = Pattern.compile("(?m)^(\\d{1,18}) (\\d{1,18})$");

    /** By device, until when it cannot run short, in the terms of {@link System#nanoTime}. */
    private static final Map<Object, Long> ENOUGH_UNTIL_NANOS = new HashMap<>();

    private FreeInodes() {}

    /** Throws if the folder's disk has few inodes left, or if that cannot be found out. */
    static synchronized void check(Path folder) throws IOException {
        Object device = Files.getAttribute(folder, "unix:dev");
        long nowNanos = System.nanoTime();
        if (nowNanos - ENOUGH_UNTIL_NANOS.getOrDefault(device, nowNanos) < 0) {
            return;
        }
        long free = count(folder);
        if (free < LEAST_FREE) {
            throw new IOException("No space left on device: it has %d free inodes, and a task in a child JVM needs %d"
                    .formatted(free, LEAST_FREE));
        }
        long trustMillis = Math.min(LONGEST_TRUST_MILLIS, (free - LEAST_FREE) / FILES_PER_MILLI);
        ENOUGH_UNTIL_NANOS.put(device, nowNanos + TimeUnit.MILLISECONDS.toNanos(trustMillis));
    }

    private static long count(Path folder) throws IOException {
        Process stat = new ProcessBuilder("stat", "-f", "-c", "%c %d", folder.toString())
                .redirectErrorStream(true)
                .start();
        stat.getOutputStream().close();
        try (InputStream output = stat.getInputStream()) {
            String answer = new String(output.readAllBytes(), StandardCharsets.UTF_8);
            if (stat.onExit().join().exitValue() != 0) {
                throw new IOException("stat -f did not count the free inodes: " + answer.strip());
            }
            // A file system without a limit, such as btrfs, gives a total of 0, or numbers that are too large to read.
            Matcher numbers = TOTAL_AND_FREE.matcher(answer);
            return numbers.find() && !numbers.group(1).equals("0") ? Long.parseLong(numbers.group(2)) : Long.MAX_VALUE;
        }
    }
}
