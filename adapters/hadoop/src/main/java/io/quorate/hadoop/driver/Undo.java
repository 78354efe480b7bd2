package io.quorate.hadoop.driver;

import io.quorate.hadoop.driver.UndoLog.Entry;
import io.quorate.hadoop.driver.UndoLog.Kind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Prepares the disk for the repeat of a command that was broken off. What that run had removed comes back if the run has left
 * nothing of its own, since any such file may be the successor of a removed one. Otherwise the removals stand, as on a cluster, and
 * the repeat inherits them. It is refused if someone else has put files in their place.
 */
final class Undo {
    private final UndoLog log;
    private final Trash trash;
    private final Function<String, IOException> refusal;
    private final Set<Path> added = new HashSet<>();
    private final Set<Path> outputs = new HashSet<>();

    /** The places whose fate is known. The log is read backwards, so the last word on each holds. */
    private final Set<Path> judged = new HashSet<>();

    private final List<Entry> comingBack = new ArrayList<>();
    private final List<Entry> inherited = new ArrayList<>();

    Undo(UndoLog log, Trash trash, Function<String, IOException> refusal) {
        this.log = log;
        this.trash = trash;
        this.refusal = refusal;
    }

    /** Returns the entries that the repeat inherits. */
    List<Entry> run() throws IOException {
        List<Entry> entries = log.read();
        entries.stream()
                .filter(entry -> entry.kind() == Kind.ADDED && exists(entry.path()))
                .forEach(entry -> added.add(entry.path()));
        boolean hasEnded = false;
        Map<Path, Entry> moved = new TreeMap<>();
        for (int index = entries.size() - 1; index >= 0; index--) {
            Entry entry = entries.get(index);
            boolean isLastWord = judged.add(entry.place());
            boolean counts = isLastWord && exists(entry.place());
            switch (entry.kind()) {
                case ENDED -> hasEnded = true;
                case OPENED -> {
                    // The driver may have damaged the file, or the user corrected it.
                    if (counts && !hasEnded && !Trash.startsWith(entry.path(), entry.place())) {
                        throw refuse("had " + entry.path() + " open, which has changed or gone", entry.place());
                    }
                }
                case KEPT, INHERITED -> {
                    if (counts && (entry.kind() == Kind.KEPT || !exists(entry.path()))) {
                        inherited.add(entry);
                    }
                }
                case OUTPUT -> outputs.add(entry.path());
                case MOVED -> {
                    if (isLastWord) {
                        moved.put(entry.path(), entry);
                    }
                }
                case REMOVED -> {
                    judge(entry.path(), moved);
                    moved.clear();
                }
                case ADDED, CLOSED, RELEASED -> {}
            }
        }
        for (Entry entry : comingBack) {
            trash.putBack(entry.place(), entry.path());
        }
        log.replaceBy(inherited);
        return inherited;
    }

    private void judge(Path removed, Map<Path, Entry> moved) throws IOException {
        List<Entry> missing = moved.values().stream()
                .filter(entry -> !exists(entry.path()) && exists(entry.place()))
                .toList();
        if (missing.isEmpty()) {
            return;
        }
        if (hasStranger(removed, moved)) {
            throw refuse(
                    "removed " + missing.get(0).path()
                            + (missing.size() > 1 ? " and " + (missing.size() - 1) + " more" : "")
                            + ", and other files have come there since",
                    missing.get(0).place());
        }
        boolean stands = !added.isEmpty()
                || outputs.stream()
                        .anyMatch(
                                output -> (output.startsWith(removed) || removed.startsWith(output)) && exists(output));
        for (Entry entry : missing) {
            boolean isReplaced = outputs.contains(entry.path().getParent())
                    && Trash.isOfAnOutput(entry.path().getFileName());
            if (!stands) {
                comingBack.add(entry);
            } else if (!isReplaced) {
                inherited.add(new Entry(Kind.INHERITED, entry.side(), entry.path(), entry.place()));
            }
        }
    }

    private boolean hasStranger(Path removed, Map<Path, Entry> moved) throws IOException {
        for (Path file : SharedDisk.filesUnder(removed)) {
            Entry old = moved.get(file);
            boolean isOwn = Stream.iterate(file, Objects::nonNull, Path::getParent)
                    .anyMatch(path -> added.contains(path) || outputs.contains(path));
            // One that has left its place was put back.
            boolean isOld = old != null
                    && (!exists(old.place())
                            || (Trash.startsWith(file, old.place()) && Trash.startsWith(old.place(), file)));
            if (!isOwn && !isOld) {
                return true;
            }
        }
        return false;
    }

    private IOException refuse(String what, Path place) {
        return refusal.apply(log.advice(what, place));
    }

    private static boolean exists(Path path) {
        return Files.exists(path, LinkOption.NOFOLLOW_LINKS);
    }
}
