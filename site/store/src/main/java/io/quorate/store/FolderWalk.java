package io.quorate.store;

import com.google.common.io.Closer;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.Optional;

/**
 * The open folders of a depth-first walk. Whoever delivers files chooses how deep they lie, so a walk keeps its place
 * here, and not on the thread's stack.
 */
final class FolderWalk implements Closeable {
    private record Level(Path path, OpenFolder folder, Iterator<Path> names) {}

    private final Deque<Level> levels = new ArrayDeque<>();

    /** Makes this folder the current one. The walk closes it. */
    void enter(Path path, OpenFolder folder) {
        levels.push(new Level(path, folder, folder.names().iterator()));
    }

    /** Goes back to the folder that was current before. */
    void leave() throws IOException {
        levels.pop().folder().close();
    }

    boolean isOver() {
        return levels.isEmpty();
    }

    /** The path with which the current folder was entered. */
    Path path() {
        return levels.element().path();
    }

    OpenFolder folder() {
        return levels.element().folder();
    }

    /** Empty at the end of the current folder. */
    Optional<Path> nextName() throws IOException {
        Iterator<Path> names = levels.element().names();
        try {
            return names.hasNext() ? Optional.of(names.next()) : Optional.empty();
        } catch (DirectoryIteratorException e) {
            throw e.getCause();
        }
    }

    @Override
    public void close() throws IOException {
        try (Closer folders = Closer.create()) {
            levels.forEach(level -> folders.register(level.folder()));
        }
    }
}
