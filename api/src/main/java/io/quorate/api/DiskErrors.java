package io.quorate.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.List;
import java.util.Optional;

/**
 * Finds the error of a full disk in a text. The stored jars of streaming jobs from release 0.1.0 link to all of this class,
 * and run again when their output is restored. Not thread-safe.
 */
public final class DiskErrors {
    /** Java gives no error number, only the text of the C library. Executors and their children run in its C locale. */
    private static final List<String> MESSAGES = List.of("No space left on device", "Disk quota exceeded");

    /** Longer than any message, which may be cut between two chunks. */
    private static final int KEPT_CHARACTERS = 32;

    private String tail = "";

    /** The C library's message, if the text holds one. */
    public static Optional<String> in(String text) {
        return MESSAGES.stream().filter(text::contains).findFirst();
    }

    /** Why an outcome does not count. It holds whether or not the disk was full, which nobody can tell afterwards. */
    public static String describe(String message) {
        return "the task has printed or thrown \"" + message + "\", so its outcome does not count. Free space on the"
                + " scratch disk. If the job only quotes those words, cancel it, and keep them out of its errors";
    }

    /** As {@link #in}, for the next chunk of a stream. */
    public Optional<String> inNext(Bytes chunk) {
        String text = tail + new String(chunk.array(), chunk.offset(), chunk.length(), ISO_8859_1);
        tail = text.substring(Math.max(0, text.length() - KEPT_CHARACTERS));
        return in(text);
    }
}
