package io.quorate.hadoop.streaming;

import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Finds a write into a folder such as {@code /var/tmp/sort}, which a site may have. A sandbox shows a task an empty
 * {@code /var/tmp} of its own, so the error is that of a missing folder, at every site alike. Not thread-safe.
 */
final class HiddenFolders {
    /** An entry of a folder for scratch files that the sandbox replaces. */
    private static final Pattern ENTRY = Pattern.compile("(/tmp|/var/tmp|/dev/shm)/[^/]+");

    /** Bounds the memory. */
    private static final int MOST_ENTRIES = 100_000;

    /** By entry, the first file that could not be made in it. */
    private final TreeMap<String, String> refused = new TreeMap<>();

    /** A command may try to write first, and make its folder only then. */
    private final Set<String> found = new HashSet<>();

    /** @param own the command's folder, which at some sites lies in such an entry */
    HiddenFolders(String own) {
        entryOf(own).ifPresent(found::add);
    }

    void noteFound(String path) {
        entryOf(path).filter(entry -> found.size() < MOST_ENTRIES).ifPresent(found::add);
    }

    void noteNotMade(String path) {
        entryOf(path)
                .filter(entry -> refused.size() < MOST_ENTRIES)
                .ifPresent(entry -> refused.putIfAbsent(entry, path));
    }

    /** A file that the command could not make, in a folder that it has never made or found. */
    Optional<String> unwrittenFile() {
        return refused.keySet().stream()
                .filter(entry -> !found.contains(entry))
                .findFirst()
                .map(refused::get);
    }

    private static Optional<String> entryOf(String path) {
        Matcher entry = ENTRY.matcher(path);
        return entry.lookingAt() ? Optional.of(entry.group()) : Optional.empty();
    }
}
