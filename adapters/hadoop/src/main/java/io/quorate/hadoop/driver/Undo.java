package io.quorate.hadoop.driver;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * Puts back what a killed driver had removed, where nothing has taken its place. If a file in the trash may or may not belong
 * on the disk, the repeat is refused, and the user decides.
 */
final class Undo {
    private final UndoLog log;
    private final Trash trash;
    private final Function<String, IOException> refusal;

    // The log is read backwards, so these tell what happened after the entry at hand.
    private final Set<Path> judgedCopies = new HashSet<>();
    private final Set<Path> foldersAddedTo = new HashSet<>();
    private final Set<Path> outputs = new HashSet<>();

    Undo(UndoLog log, Trash trash, Function<String, IOException> refusal) {
        this.log = log;
        this.trash = trash;
        this.refusal = refusal;
    }

    void run() throws IOException {
        List<UndoLog.Entry> entries = log.read();
        Map<Path, Path> places = new TreeMap<>();
        for (int index = entries.size() - 1; index >= 0; index--) {
            UndoLog.Entry entry = entries.get(index);
            switch (entry.kind()) {
                case OPENED, CLOSED -> {
                    if (judgedCopies.add(entry.place()) && entry.kind() == UndoLog.Kind.OPENED) {
                        requireUnharmed(entry.path(), entry.place());
                    }
                }
                case ADDED -> foldersAddedTo.add(entry.path().getParent());
                case OUTPUT -> outputs.add(entry.path());
                case MOVED -> places.put(entry.path(), entry.place());
                case REMOVED -> {
                    putBack(entry.path(), places);
                    places.clear();
                }
            }
        }
        log.discard();
    }

    /** The driver may have damaged the file, or the user corrected it. */
    private void requireUnharmed(Path file, Path copy) throws IOException {
        if (exists(copy) && !startsWith(file, copy)) {
            throw refuse("had " + file + " open, which has changed or gone", copy);
        }
    }

    private void putBack(Path removed, Map<Path, Path> places) throws IOException {
        List<Path> written = outputs.stream()
                .filter(output -> (output.startsWith(removed) || removed.startsWith(output)) && exists(output))
                .toList();
        List<Path> missing = places.keySet().stream()
                .filter(file -> !exists(file) && exists(places.get(file)))
                // Jobs have begun to replace these.
                .filter(file -> written.stream()
                        .noneMatch(output -> file.startsWith(output) || Trash.isOfAnOutput(file.getFileName())))
                .toList();
        if (!missing.isEmpty() && isTaken(removed, places)) {
            throw refuse(
                    "removed " + missing.get(0) + (missing.size() > 1 ? " and " + (missing.size() - 1) + " more" : "")
                            + ", and other files have come there since",
                    places.get(missing.get(0)));
        }
        for (Path file : missing) {
            trash.putBack(places.get(file), file);
        }
    }

    private boolean isTaken(Path removed, Map<Path, Path> places) throws IOException {
        for (Path file : SharedDisk.filesUnder(removed)) {
            Path place = places.get(file);
            // One that has left its place was put back.
            if (place == null || (exists(place) && !(startsWith(file, place) && startsWith(place, file)))) {
                return true;
            }
        }
        return places.containsKey(removed) && foldersAddedTo.contains(removed.getParent());
    }

    private IOException refuse(String what, Path place) {
        return refusal.apply("a run of this command that was killed " + what + ". The old file is kept as " + place
                + ". Move back from that trash what belongs on the disk, delete " + log.log()
                + ", and repeat the command");
    }

    private static boolean startsWith(Path file, Path start) throws IOException {
        if (!Files.isRegularFile(file) || !Files.isRegularFile(start)) {
            return false;
        }
        long mismatch = Files.mismatch(file, start);
        return mismatch < 0 || mismatch == Files.size(start);
    }

    private static boolean exists(Path path) {
        return Files.exists(path, LinkOption.NOFOLLOW_LINKS);
    }
}
