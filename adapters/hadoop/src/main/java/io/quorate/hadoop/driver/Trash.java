package io.quorate.hadoop.driver;

import io.quorate.hadoop.driver.SharedDisk.Side;
import io.quorate.hadoop.launch.Program;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Keeps the files that a driver has removed and that a cluster might have kept, each under its whole path. Not thread-safe. */
final class Trash {
    private final Path folder;
    private final UndoLog log;

    /** For the side that removed them: where the files lie now, by their former paths. */
    private final Map<Side, NavigableMap<String, Path>> kept =
            Map.of(Side.LOCAL, new TreeMap<>(), Side.DEFAULT, new TreeMap<>());

    private boolean hasRemovals;

    /** @param folder is made when it is first needed */
    Trash(Path folder, UndoLog log) {
        this.log = log;
        this.folder = folder;
    }

    /** Takes these files of a file or folder that the driver removes. */
    void put(Side side, Path removed, List<Path> files) throws IOException {
        if (files.isEmpty()) {
            return;
        }
        makeFolder();
        log.note(UndoLog.Kind.REMOVED, removed);
        hasRemovals = true;
        for (Path file : files) {
            Path place = placeFor(file);
            log.note(UndoLog.Kind.MOVED, file, place);
            kept.get(side).putIfAbsent(file.toString(), Files.move(file, place));
        }
    }

    /** Call before something comes to the path, where it may take the place of what was removed. */
    void expect(UndoLog.Kind kind, Path path) throws IOException {
        if (hasRemovals) {
            log.note(kind, path);
        }
    }

    /** Notes whether the driver is reading the copy. */
    void setOpen(Path file, Path copy, boolean isOpen) throws IOException {
        log.note(isOpen ? UndoLog.Kind.OPENED : UndoLog.Kind.CLOSED, file, copy);
    }

    boolean holds(Side side) {
        return !kept.get(side).isEmpty();
    }

    /** Puts back what this side has removed at or under the path, and says whether there was anything. */
    boolean restore(Side side, Path path) throws IOException {
        List<String> names = keptUnder(side, path);
        for (String name : names) {
            putBack(kept.get(side).remove(name), Path.of(name));
        }
        return !names.isEmpty();
    }

    /** Whatever has the file's path now comes here instead. */
    void putBack(Path place, Path file) throws IOException {
        if (Files.exists(file, LinkOption.NOFOLLOW_LINKS)) {
            Files.move(file, placeFor(file));
        }
        Files.createDirectories(file.getParent());
        Files.move(place, file);
    }

    /** Returns a copy of the file, which has its name and a folder of its own. */
    Path copyIn(Path file) throws IOException {
        makeFolder();
        Path copy = Files.createTempDirectory(folder, Program.COPY_IN_TRASH).resolve(file.getFileName());
        return Files.copy(file, copy, StandardCopyOption.COPY_ATTRIBUTES);
    }

    void deleteCopy(Path copy) throws IOException {
        Files.delete(copy);
        // NFS keeps a file that is still open in its folder, under another name.
        boolean unused = copy.getParent().toFile().delete();
    }

    /** Deletes for good the files of a job's output that this side has removed from the folder. */
    void deleteOutput(Side side, Path output) throws IOException {
        for (String name : keptUnder(side, output)) {
            if (isOfAnOutput(output.relativize(Path.of(name)))) {
                Files.delete(kept.get(side).remove(name));
            }
        }
    }

    static boolean isOfAnOutput(Path name) {
        return name.toString().matches("part-[rm]-\\d+|_SUCCESS|_RECEIPT");
    }

    /** What this side has removed at or under the path stays here, and is never put back. */
    void forget(Side side, Path path) {
        keptUnder(side, path).forEach(kept.get(side)::remove);
    }

    private List<String> keptUnder(Side side, Path path) {
        // The character 0 follows the slash.
        List<String> names =
                new ArrayList<>(kept.get(side).subMap(path + "/", path + "0").keySet());
        if (kept.get(side).containsKey(path.toString())) {
            names.add(path.toString());
        }
        return names;
    }

    private void makeFolder() throws IOException {
        // The file's own folder may have kept other users from it.
        Files.createDirectories(
                folder, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    }

    private Path placeFor(Path file) throws IOException {
        makeFolder();
        Path place = folder.resolve(file.getRoot().relativize(file));
        while (Files.exists(place, LinkOption.NOFOLLOW_LINKS)) {
            place = place.resolveSibling(file.getFileName() + "." + System.nanoTime());
        }
        Files.createDirectories(place.getParent());
        return place;
    }
}
