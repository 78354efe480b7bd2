package io.quorate.hadoop.driver;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;

/** What a driver has done to the disk, for the {@link Undo} of a command that was killed. Not thread-safe. */
record UndoLog(Path log) {
    private static final String END_OF_FIELD = "\0";

    enum Kind {
        /** The file or folder is removed. Its files follow. */
        REMOVED,
        /** The file is moved to its place in the trash. */
        MOVED,
        /** The driver reads the file's copy at that place, and may overwrite the file meanwhile. */
        OPENED,
        /** The driver has closed the copy, and had not harmed the file. */
        CLOSED,
        /** The driver makes a file with this path, or renames something to it. */
        ADDED,
        /** A job is about to write this folder. */
        OUTPUT
    }

    record Entry(Kind kind, Path path, Path place) {}

    void note(Kind kind, Path path) throws IOException {
        note(kind, path, Path.of(""));
    }

    /** Call before the disk is changed. */
    void note(Kind kind, Path path, Path place) throws IOException {
        Files.writeString(
                log,
                kind + END_OF_FIELD + path + END_OF_FIELD + place + END_OF_FIELD,
                StandardOpenOption.CREATE,
                StandardOpenOption.APPEND,
                LinkOption.NOFOLLOW_LINKS);
    }

    List<Entry> read() throws IOException {
        // In a shared folder, another user could have made it.
        if (!Files.exists(log)
                || !Files.getOwner(log, LinkOption.NOFOLLOW_LINKS).equals(Files.getOwner(Path.of("/proc/self")))) {
            return List.of();
        }
        String[] fields = Files.readString(log).split(END_OF_FIELD, -1);
        List<Entry> entries = new ArrayList<>();
        for (int next = 0; next + 3 < fields.length; next += 3) {
            entries.add(new Entry(Kind.valueOf(fields[next]), Path.of(fields[next + 1]), Path.of(fields[next + 2])));
        }
        return List.copyOf(entries);
    }

    void discard() throws IOException {
        Files.deleteIfExists(log);
    }
}
