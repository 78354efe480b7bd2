package io.quorate.hadoop.task;

import io.quorate.api.RawSplit;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * What one task has of the file system that a cluster's tasks share with their driver: the files of its split, the cached
 * files, and those that it makes itself. On a cluster any other file may be there, and what a task leaves would stay. So
 * the task fails if it looks for a file that it has not made, or leaves one behind. Thread-safe.
 */
final class SharedFiles {
    /** A task that keeps missing files is stopped before these fill its heap. */
    private static final int MOST_MISSING = 1_000;

    private final HadoopTask task;
    private final Path root;
    private final Map<Path, Supplier<RawSplit>> input = new ConcurrentHashMap<>();
    private final Set<Path> made = new HashSet<>();
    private final Set<Path> madeFolders = new HashSet<>();
    private final Set<Path> missing = new LinkedHashSet<>();
    private final Set<Path> deletedOnExit = new HashSet<>();

    /** @param root holds the files that the task makes, each below it by its whole path */
    SharedFiles(HadoopTask task, Path root) {
        this.task = task;
        this.root = root;
    }

    void show(Path path, Supplier<RawSplit> file) {
        input.put(path, file);
    }

    /** Opening takes the task's lock, which a caller of this object may hold. So it happens outside this object's. */
    Optional<RawSplit> inputAt(Path path) {
        return Optional.ofNullable(input.get(path)).map(Supplier::get);
    }

    /** Where to look for a file that is no input. Nobody else has one that is named after this job, so the task may yet make that. */
    synchronized Path toRead(Path path) {
        Optional<Path> cached = task.folders.cachedAt(path);
        if (cached.isPresent()) {
            return cached.get();
        }
        if (isUnknown(path) && !path.toString().contains(task.id.getJobID().appendTo(new StringBuilder()))) {
            throw task.refuseUse(path);
        }
        return toChange(path);
    }

    /** Where to delete or rename it. A task may clear the place for a file, so one that is absent is judged when it ends. */
    synchronized Path toChange(Path path) {
        Path own = own(path);
        if (isUnknown(path) && missing.add(path) && missing.size() > MOST_MISSING) {
            refuseMissing();
        }
        return own;
    }

    private boolean isUnknown(Path path) {
        task.folders.refuseBesideCached(path);
        return !task.folders.isOwn(path) && !made.contains(path) && !madeFolders.contains(path.getParent());
    }

    synchronized Path toMake(Path path, boolean isFolder) {
        Path own = own(path);
        if (isFolder) {
            madeFolders.add(path);
        }
        for (Path each = path; each != null; each = each.getParent()) {
            made.add(each);
            missing.remove(each);
        }
        return own;
    }

    synchronized void deleteOnExit(Path path) {
        deletedOnExit.add(own(path));
    }

    private Path own(Path path) {
        if (task.folders.isOwn(path)) {
            return path;
        }
        task.folders.refuseBesideCached(path);
        if (task.folders.cachedAt(path).isPresent()
                || task.places.workingFolder().startsWith(path)
                || task.setup.holdsInput(task.places, path)) {
            throw task.refuseUse(path);
        }
        return Path.of(root.toString(), path.toString());
    }

    synchronized void refuseMissing() {
        if (!missing.isEmpty()) {
            throw task.refuseUse(missing.iterator().next());
        }
    }

    /** Call when the task's code has returned. */
    synchronized void finish() throws IOException {
        refuseMissing();
        try (Stream<Path> all = Files.walk(root)) {
            Optional<Path> left = all.filter(file -> Files.isRegularFile(file)
                            || madeFolders.contains(Path.of("/").resolve(root.relativize(file))))
                    .filter(file -> deletedOnExit.stream().noneMatch(file::startsWith))
                    .sorted()
                    .findFirst();
            if (left.isPresent()) {
                throw task.refuse("a task left /" + root.relativize(left.get()) + " behind, where it would be lost. "
                        + HadoopTask.WRITE_ADVICE);
            }
        }
    }
}
