package io.quorate.sandbox;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The folders and files that this process's user may write, as {@code find} lists them. It does not search the user's own
 * folders, since an overlay serves all in them that is the user's.
 */
final class WritablePlaces {
    /** @param own whether both its user and its group are this process's. An overlay cannot copy anything else */
    record Place(Path path, boolean own) {}

    /** A search of a million files takes a few seconds. */
    private static final Duration TRUSTED_FOR = Duration.ofMinutes(1);

    /** A longer search is trusted for so many times as long as it took. */
    private static final int TRUST_PER_SEARCH_TIME = 20;

    /** Each costs every child a folder or a copy, and a store that is shared by a group has any number. */
    private static final int MOST_PLACES = 1_000;

    /** A server may hold more folders than any search could list. */
    private static final String REMOTE_DEPTH = "3";

    private static Optional<WritablePlaces> latest = Optional.empty();

    private final NavigableMap<String, Place> places = new TreeMap<>();
    private final long trustedUntilNanos;

    private WritablePlaces(List<Place> found, long searchNanos) {
        Set<Path> all = found.stream().map(Place::path).collect(Collectors.toSet());
        found.stream()
                .filter(place -> !place.own() || !all.contains(place.path().getParent()))
                .distinct()
                .sorted(Comparator.comparingInt(place -> place.path().getNameCount()))
                .limit(MOST_PLACES)
                .forEach(place -> places.put(place.path() + "/", place));
        trustedUntilNanos = System.nanoTime() + Math.max(TRUSTED_FOR.toNanos(), TRUST_PER_SEARCH_TIME * searchNanos);
    }

    static synchronized WritablePlaces recent() throws IOException {
        long startNanos = System.nanoTime();
        if (latest.isEmpty() || startNanos - latest.get().trustedUntilNanos > 0) {
            Mounts mounts = Mounts.read();
            List<Path> local = new ArrayList<>(mounts.all(Mounts.Kind.LOCAL));
            // Root owns what lies above these, and so its search would not get there.
            local.addAll(Overlays.TEMPORARY);
            List<Place> found = new ArrayList<>(find(local));
            found.addAll(find(mounts.all(Mounts.Kind.REMOTE), "-maxdepth", REMOTE_DEPTH));
            latest = Optional.of(new WritablePlaces(found, System.nanoTime() - startNanos));
        }
        return latest.get();
    }

    private static List<Place> find(List<Path> tops, String... options) throws IOException {
        if (tops.isEmpty()) {
            return List.of();
        }
        Object user = Files.getAttribute(Path.of("/proc/self"), "unix:uid");
        Object group = Files.getAttribute(Path.of("/proc/self"), "unix:gid");
        // Root's tasks have no capabilities, so for them only the permissions count.
        String writable = user.equals(0) ? "( -uid 0 -o -perm -002 -o -gid 0 -perm -020 ) -writable" : "-writable";
        String expression = "-xdev ( -type d -o -type f ) %s ( -uid %s -gid %s -printf o%%p\\0 ( -perm -002 -o -prune )"
                + " -o -printf f%%p\\0 )";
        Process find = new ProcessBuilder(Stream.of(
                                Stream.of("find"),
                                tops.stream().map(Path::toString),
                                Stream.of(options),
                                Splitter.on(' ').splitToStream(expression.formatted(writable, user, group)))
                        .flatMap(words -> words)
                        .toList())
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        String listing = new String(find.getInputStream().readAllBytes(), UTF_8);
        // It exits with 1 for any folder that it may not read. The user's /dev/shm or /tmp is always among the results.
        if (find.onExit().join().exitValue() > 1 || (options.length == 0 && listing.isEmpty())) {
            throw new IOException("GNU find did not list the folders that this machine's user may write");
        }
        return Splitter.on('\0')
                .omitEmptyStrings()
                .splitToStream(listing)
                .flatMap(entry ->
                        Mounts.pathOf(entry.substring(1)).stream().map(path -> new Place(path, entry.startsWith("o"))))
                .toList();
    }

    /** Those at or below a path, other than the root, that still exist. */
    List<Place> within(Path top) {
        // In ASCII the digit follows the slash.
        return places.subMap(top + "/", top + "0").values().stream()
                .filter(place -> Files.exists(place.path()))
                .toList();
    }
}
