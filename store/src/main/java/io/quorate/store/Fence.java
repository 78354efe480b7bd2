package io.quorate.store;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.READ;

import com.google.common.annotations.VisibleForTesting;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.sun.nio.file.ExtendedOpenOption;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.SecureDirectoryStream;
import java.nio.file.attribute.BasicFileAttributeView;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Set;

/**
 * Keeps links from leading out of a local store. Whoever delivers files, or a sandboxed job, cannot open the site's keys,
 * but can leave a link to them in the store at any moment. The site would then serve the keys as a part, or hash them as input.
 */
record Fence(Path base) {
    /**
     * Java cannot ask a channel for its inode, so the key is read in the open folder just before. Only a rename or a
     * deletion of the file with that key can come between, and either moves its time of change.
     */
    record Opened(FileChannel channel, Object fileKey) {}

    /** Returns the path without links. Its end need not exist yet. What lies outside counts as missing. */
    @CanIgnoreReturnValue
    Path check(Path path) throws IOException {
        Path real = withoutLinks(path);
        if (!real.startsWith(withoutLinks(base))) {
            throw new FileNotFoundException(path + " leads out of the store; to use another disk, mount it there");
        }
        return real;
    }

    /** Goes down name by name and follows no link, so one that is swapped in after the check makes it fail. */
    Opened open(Path file) throws IOException {
        return open(file, Set.of(READ, NOFOLLOW_LINKS));
    }

    /** The same, for reads past the cache. */
    Opened openDirect(Path file) throws IOException {
        return open(file, Set.of(READ, NOFOLLOW_LINKS, ExtendedOpenOption.DIRECT));
    }

    @VisibleForTesting
    Opened open(Path file, Set<OpenOption> options) throws IOException {
        Path real = check(file);
        Path top = base.toRealPath();
        try (DirectoryStream<Path> folder = Files.newDirectoryStream(top)) {
            if (!(folder instanceof SecureDirectoryStream<Path> secure)) {
                throw new IOException("this system cannot open " + file + " without following links");
            }
            return open(secure, top.relativize(real), options);
        }
    }

    private static Opened open(SecureDirectoryStream<Path> folder, Path rest, Set<OpenOption> options)
            throws IOException {
        if (rest.getNameCount() == 1) {
            BasicFileAttributes found = folder.getFileAttributeView(rest, BasicFileAttributeView.class, NOFOLLOW_LINKS)
                    .readAttributes();
            // Opening a named pipe waits for its writer.
            if (!found.isRegularFile()) {
                throw new FileNotFoundException(rest + " is not a file");
            }
            return new Opened((FileChannel) folder.newByteChannel(rest, options), found.fileKey());
        }
        try (SecureDirectoryStream<Path> inner = folder.newDirectoryStream(rest.getName(0), NOFOLLOW_LINKS)) {
            return open(inner, rest.subpath(1, rest.getNameCount()), options);
        }
    }

    private static Path withoutLinks(Path path) throws IOException {
        try {
            return path.toRealPath();
        } catch (NoSuchFileException notYet) {
            return withoutLinks(path.getParent()).resolve(path.getFileName());
        }
    }
}
