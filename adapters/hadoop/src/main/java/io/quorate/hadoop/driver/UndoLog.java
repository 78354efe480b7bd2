package io.quorate.hadoop.driver;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Says where the {@link Trash} has each file, so that the repeat of a command that was killed can put it back. Not thread-safe. */
record UndoLog(Path log) {
    private static final String END_OF_PATH = "\0";

    /** Call before the file is moved or copied to that place. */
    void note(Path file, Path place) throws IOException {
        Files.writeString(
                log,
                file + END_OF_PATH + place + END_OF_PATH,
                StandardOpenOption.CREATE,
                StandardOpenOption.APPEND,
                LinkOption.NOFOLLOW_LINKS);
    }

    /** Puts back each file that is missing or was cut short. One that has other bytes by now stays. */
    void undo(Trash trash) throws IOException {
        // In a shared folder, another user could have made it.
        if (!Files.exists(log)
                || !Files.getOwner(log, LinkOption.NOFOLLOW_LINKS).equals(Files.getOwner(Path.of("/proc/self")))) {
            return;
        }
        String[] paths = Files.readString(log).split(END_OF_PATH, -1);
        for (int next = 0; next + 2 < paths.length; next += 2) {
            Path file = Path.of(paths[next]);
            Path place = Path.of(paths[next + 1]);
            if (Files.exists(place, LinkOption.NOFOLLOW_LINKS)
                    && (!Files.exists(file, LinkOption.NOFOLLOW_LINKS) || isCutShort(file, place))) {
                trash.putBack(place, file);
            }
        }
        discard();
    }

    private static boolean isCutShort(Path file, Path whole) throws IOException {
        return Files.isRegularFile(file)
                && Files.isRegularFile(whole)
                && Files.mismatch(file, whole) == Files.size(file);
    }

    void discard() throws IOException {
        Files.deleteIfExists(log);
    }
}
