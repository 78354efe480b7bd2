package io.quorate.sandbox;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** What a sandbox shows as it was at its start: copied files, prepared folders, and the names in rebuilt folders. Thread-safe once filled. */
final class Snapshot {
    private final Map<Path, Optional<Object>> fileTimes = new TreeMap<>();
    private final Map<Path, Optional<Object>> folderTimes = new TreeMap<>();
    private final Map<Path, Optional<Object>> inodes = new TreeMap<>();

    void addFile(Path file) {
        fileTimes.put(file, changeTime(file));
        addName(file);
    }

    void addName(Path name) {
        inodes.computeIfAbsent(name, Snapshot::inode);
    }

    void addFolder(Path folder) throws IOException {
        folderTimes.put(folder, changeTime(folder));
        Overlays.entriesOf(folder).forEach(this::addName);
    }

    boolean isStale() {
        return inodes.keySet().stream().anyMatch(this::hasChanged)
                || Stream.of(fileTimes, folderTimes)
                        .flatMap(times -> times.entrySet().stream())
                        .anyMatch(seen -> !seen.getValue().equals(changeTime(seen.getKey())));
    }

    List<StandIn.Copy> copies() {
        return fileTimes.entrySet().stream()
                .map(seen -> new StandIn.Copy(seen.getKey(), seen.getValue()))
                .toList();
    }

    List<StandIn.ChangedName> changedNames() throws IOException {
        Set<Path> names = new HashSet<>(inodes.keySet());
        for (Path folder : folderTimes.keySet()) {
            names.addAll(Overlays.entriesOf(folder));
        }
        return names.stream()
                .filter(this::hasChanged)
                .map(StandIn.ChangedName::new)
                .toList();
    }

    private boolean hasChanged(Path name) {
        return !inode(name).equals(inodes.getOrDefault(name, Optional.empty()));
    }

    static Optional<Object> changeTime(Path path) {
        return attribute(path, "unix:ctime");
    }

    static Optional<Object> inode(Path path) {
        return attribute(path, "fileKey");
    }

    private static Optional<Object> attribute(Path path, String name) {
        try {
            return Optional.of(Files.getAttribute(path, name, NOFOLLOW_LINKS));
        } catch (IOException gone) {
            return Optional.empty();
        }
    }
}
