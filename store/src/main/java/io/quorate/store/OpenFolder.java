package io.quorate.store;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.collect.Iterables;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryIteratorException;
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
import java.util.Set;

/** A folder that is held open, and so stays the same whatever is renamed. Its methods take one name, and follow no link. */
final class OpenFolder implements Closeable {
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

    OpenFolder folder(Path name) throws IOException {
        // Opening a named pipe would wait for its writer.
        if (!attributes(name).isDirectory()) {
            throw new FileSystemException(name.toString(), null, "Not a directory");
        }
        return new OpenFolder(stream.newDirectoryStream(name, NOFOLLOW_LINKS));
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

    /** Removes a file, a link or a whole folder, if there is one. */
    void delete(Path name) throws IOException {
        try {
            if (attributes(name).isDirectory()) {
                try (OpenFolder inner = folder(name)) {
                    inner.deleteAll();
                }
                stream.deleteDirectory(name);
            } else {
                stream.deleteFile(name);
            }
        } catch (NoSuchFileException gone) {
            // That is what was wanted.
        }
    }

    /** One file that cannot be deleted does not keep the others. */
    private void deleteAll() throws IOException {
        IOException failure = null;
        try {
            for (Path entry : stream) {
                try {
                    delete(entry.getFileName());
                } catch (IOException e) {
                    failure = e;
                }
            }
        } catch (DirectoryIteratorException e) {
            failure = e.getCause();
        }
        if (failure != null) {
            throw failure;
        }
    }

    @Override
    public void close() throws IOException {
        stream.close();
    }
}
