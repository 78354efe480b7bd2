package io.quorate.store;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.collect.Iterables;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.SecureDirectoryStream;
import java.nio.file.attribute.BasicFileAttributeView;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/** A folder that is held open, and so stays the same whatever is renamed. Its methods take one name, and follow no link. */
final class OpenFolder implements Closeable {
    /** Each further attempt takes another writer that replaces the folder at that very moment. */
    private static final int MOST_ATTEMPTS = 32;

    private final SecureDirectoryStream<Path> stream;

    @VisibleForTesting
    OpenFolder(SecureDirectoryStream<Path> stream) {
        this.stream = stream;
    }

    @SuppressWarnings("StreamResourceLeak") // The caller closes it.
    static OpenFolder at(Path path) throws IOException {
        DirectoryStream<Path> stream = Files.newDirectoryStream(path);
        if (stream instanceof SecureDirectoryStream<Path> secure) {
            return new OpenFolder(secure);
        }
        stream.close();
        throw new IOException("this system cannot work in " + path + " without following links");
    }

    BasicFileAttributes attributes(Path name) throws IOException {
        return stream.getFileAttributeView(name, BasicFileAttributeView.class, NOFOLLOW_LINKS)
                .readAttributes();
    }

    /** Null on a file system that has none. */
    Object key() throws IOException {
        return stream.getFileAttributeView(BasicFileAttributeView.class)
                .readAttributes()
                .fileKey();
    }

    /** Can be read once. */
    Iterable<Path> names() {
        return Iterables.transform(stream, Path::getFileName);
    }

    /**
     * Opening a named pipe would wait for its writer, but a path that ends in a dot opens only a folder. Such a path does
     * follow a link, so what was opened is then compared with what has the name.
     */
    OpenFolder folder(Path name) throws IOException {
        for (int attempt = 0; attempt < MOST_ATTEMPTS && attributes(name).isDirectory(); attempt++) {
            OpenFolder inner = new OpenFolder(stream.newDirectoryStream(name.resolve(".")));
            boolean isRight = false;
            try {
                BasicFileAttributes named = attributes(name);
                isRight = named.isDirectory() && Objects.equals(named.fileKey(), inner.key());
            } finally {
                if (!isRight) {
                    inner.close();
                }
            }
            if (isRight) {
                return inner;
            }
        }
        throw new FileSystemException(name.toString(), null, "Not a directory");
    }

    /** Returns whether it is a pipe, or the like. A writer lets go of the threads that wait to open it. */
    boolean releaseReadersIfPipe(Path name) throws IOException {
        if (!attributes(name).isOther()) {
            return false;
        }
        try {
            // With both options, the open does not wait.
            file(name, Set.of(READ, WRITE)).close();
        } catch (IOException notWritable) {
            // Then they go on waiting.
        }
        return true;
    }

    FileChannel file(Path name, Set<OpenOption> options) throws IOException {
        Set<OpenOption> all = new HashSet<>(options);
        all.add(NOFOLLOW_LINKS);
        return (FileChannel) stream.newByteChannel(name, all);
    }

    /** Atomic. Replaces a file, or an empty folder. */
    void move(Path name, OpenFolder target, Path newName) throws IOException {
        stream.move(name, target.stream, newName);
    }

    /** Removes a file, a link or a whole folder, if there is one. One file that cannot be deleted does not keep the others. */
    void delete(Path name) throws IOException {
        IOException failure = null;
        try (FolderWalk walk = new FolderWalk()) {
            deleteOrEnter(name, walk);
            while (!walk.isOver()) {
                try {
                    deleteNext(walk);
                } catch (NoSuchFileException gone) {
                    // Somebody else has deleted that entry.
                } catch (IOException e) {
                    failure = Objects.requireNonNullElse(failure, e);
                }
            }
        } catch (NoSuchFileException gone) {
            // That is what was wanted.
        }
        if (failure != null) {
            throw failure;
        }
    }

    private void deleteOrEnter(Path name, FolderWalk walk) throws IOException {
        if (attributes(name).isDirectory()) {
            walk.enter(name, folder(name));
        } else {
            stream.deleteFile(name);
        }
    }

    /** Deals with the next entry of a walk that began in this folder, or deletes the folder that has none left. */
    private void deleteNext(FolderWalk walk) throws IOException {
        Optional<Path> name = walk.nextName();
        if (name.isPresent()) {
            walk.folder().deleteOrEnter(name.get(), walk);
            return;
        }
        Path emptied = walk.path();
        walk.leave();
        OpenFolder parent = walk.isOver() ? this : walk.folder();
        parent.stream.deleteDirectory(emptied);
    }

    @Override
    public void close() throws IOException {
        stream.close();
    }
}
