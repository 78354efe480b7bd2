package io.quorate.sandbox.keeper;

import static io.quorate.sandbox.keeper.Paths.parentOf;
import static io.quorate.sandbox.linux.FileView.MACHINE;

import io.quorate.sandbox.keeper.Encounter.Kind;
import io.quorate.sandbox.linux.FileStatus;
import io.quorate.sandbox.linux.FileStatus.FileType;
import io.quorate.sandbox.linux.FileStatus.Version;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Compares each name that a task uses with the machine's, and has the sandbox catch up where it can. */
final class UsedNames {
    private static final int LOOKS = 3;

    /** Of the executor's heap, for each task. */
    private static final long MOST_BYTES = 64 << 20;

    /** What a name costs besides its characters. */
    private static final int NAME_BYTES = 200;

    private static final int USUAL_PATH_BYTES = 64;

    /** What the machine has under a name. */
    private record Entry(FileStatus.Inode inode, FileStatus.Rights rights) {
        static final Entry NONE = new Entry(FileStatus.NONE.inode(), FileStatus.NONE.rights());

        static Entry at(String path) {
            FileStatus status = MACHINE.status(path);
            return status.exists() ? new Entry(status.inode(), status.rights()) : NONE;
        }
    }

    private final Views views;
    private final Encounters met;
    private final Set<String> rebuilt;
    /** When the sandbox was built from them. */
    private final Map<String, Entry> fixed = new HashMap<>();
    /** When the task last used them. */
    private Map<String, Entry> seen = new HashMap<>();
    /** The machine's version of a folder when it was listed. */
    private final Map<String, Version> listed = new HashMap<>();

    private long seenBytes;

    /** To be made before the sandbox is built. */
    UsedNames(Layout layout, Views views, Encounters met) {
        this.views = views;
        this.met = met;
        this.rebuilt = Paths.of(layout.rebuiltFolders());
        Paths.of(layout.fixedNames()).forEach(path -> fixed.put(path, Entry.at(path)));
    }

    void beginTask() {
        seen = new HashMap<>(fixed);
        seenBytes = 0;
        listed.clear();
        views.dropAllNames();
    }

    /** Whether the site has changed a name that the sandbox was built from. */
    boolean areStale() {
        return Stream.concat(fixed.keySet().stream(), rebuilt.stream().flatMap(this::entriesOfRebuilt))
                .anyMatch(path -> !fixed.getOrDefault(path, Entry.NONE).equals(Entry.at(path)));
    }

    private Stream<String> entriesOfRebuilt(String folder) {
        return rebuilt.contains(folder)
                ? MACHINE.entries(folder).stream().map(name -> Paths.join(folder, name))
                : Stream.empty();
    }

    void check(String path) {
        boolean isInRebuilt = rebuilt.contains(parentOf(path));
        Entry before = seen.getOrDefault(path, isInRebuilt ? Entry.NONE : null);
        Entry now = Entry.at(path);
        if (now.equals(before) || (before == null && !makeRoomFor(path))) {
            return;
        }
        // An overlay also remembers who may use a file.
        boolean hasOtherRights = before != null && before.inode().equals(now.inode());
        met.meetIf(
                hasOtherRights || isInRebuilt || fixed.containsKey(path) || !catchesUp(path, before == null),
                Kind.CHANGED,
                path);
    }

    /** A name that neither view has need not be remembered, since its next use is like a first one. */
    private boolean makeRoomFor(String path) {
        seenBytes += NAME_BYTES + path.length();
        if (seenBytes > MOST_BYTES && !met.include(Kind.TOO_MANY)) {
            seen.entrySet()
                    .removeIf(name -> name.getValue().equals(Entry.NONE)
                            && !views.task().status(name.getKey()).exists());
            seenBytes = seen.keySet().stream()
                    .mapToLong(name -> NAME_BYTES + name.length())
                    .sum();
            met.meetIf(
                    seenBytes > MOST_BYTES * 9 / 10,
                    Kind.TOO_MANY,
                    MOST_BYTES / (NAME_BYTES + USUAL_PATH_BYTES) / 1000 + ",000");
        }
        return !met.include(Kind.TOO_MANY);
    }

    /** An overlay remembers names, and cannot drop one that is in use or that the task has changed. */
    private boolean catchesUp(String path, boolean isFirstUse) {
        for (int look = 1; look <= LOOKS; look++) {
            seen.put(path, Entry.at(path));
            FileStatus shown = views.task().status(path);
            // Before its first use, a name can be the task's own only by a folder that it has moved.
            if (areOneFile(shown, MACHINE.status(path))
                    || (isFirstUse && (views.hasChanged(path) || shown.isMounted() || (look > 1 && !shown.exists())))) {
                return true;
            }
            views.dropNames(views.topOf(path));
        }
        return false;
    }

    private static boolean areOneFile(FileStatus shown, FileStatus original) {
        return shown.birthNanos() == original.birthNanos() && markOf(shown) == markOf(original);
    }

    /** An overlay keeps a file's birth, but not its device, nor the upper half of its number, nor any of a folder's. */
    private static long markOf(FileStatus file) {
        if (file.is(FileType.FOLDER)) {
            return file.birthNanos() == 0 ? file.version().changedNanos() : 0;
        }
        return (int) file.inode().number();
    }

    /** An overlay may remember a folder's entries for as long as the folder is open. */
    void checkListing(String folder) {
        fixed.keySet().stream()
                .filter(path -> !path.equals(folder) && parentOf(path).equals(folder))
                .forEach(this::check);
        entriesOfRebuilt(folder).forEach(this::check);
        FileStatus original = MACHINE.status(folder);
        if (views.hasOverlay(views.topOf(folder)) && !met.include(Kind.TOO_MANY)) {
            Version first = listed.computeIfAbsent(folder, unlisted -> original.exists() ? original.version() : null);
            met.meetIf(first != null && !first.equals(original.version()), Kind.CHANGED, folder);
        }
    }

    /** To be called as the task opens a path. */
    void forgetListing(String path) {
        if (listed.containsKey(path)
                && !listed.get(path).equals(MACHINE.status(path).version())
                && views.heldPaths().noneMatch(path::equals)) {
            listed.remove(path);
        }
    }

    /** Whether the machine had a file there when the task last used the name. */
    boolean isOfTheSite(String path) {
        return !seen.getOrDefault(path, Entry.NONE).equals(Entry.NONE);
    }
}
