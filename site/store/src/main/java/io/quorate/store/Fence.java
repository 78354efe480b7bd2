package io.quorate.store;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.annotations.VisibleForTesting;
import com.sun.nio.file.ExtendedOpenOption;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Set;
import java.util.UUID;

/**
 * Keeps links from leading out of a local store. Whoever delivers files, or a sandboxed job, cannot open the site's keys,
 * but can leave a link to them in the store at any moment. The site would then serve the keys as a part, hash them as
 * input, or delete them.
 *
 * <p>So a path's folder is reached from the store's top, name by name, following no link. If that meets one, the path's links
 * are resolved and checked first. A link that is swapped in after the check makes the way fail. Making, moving and deleting
 * do not follow a path's last name.
 */
record Fence(Path base) {
    /** Each further attempt takes another writer that makes the same folder at the same moment. */
    private static final int MOST_ATTEMPTS = 32;

    /**
     * Java cannot ask a channel for its inode, so the key is read in the open folder just before. Only a rename or a
     * deletion of the file with that key can come between, and either moves its time of change.
     */
    record Opened(FileChannel channel, Object fileKey) {}

    private interface Action<T> {
        T apply(OpenFolder folder, Path name) throws IOException;
    }

    private interface ActionOnFound<T> {
        T apply(OpenFolder folder, Path name, BasicFileAttributes found) throws IOException;
    }

    Opened open(Path file) throws IOException {
        return open(file, Set.of(READ));
    }

    /** For reads past the cache. */
    Opened openDirect(Path file) throws IOException {
        return open(file, Set.of(READ, ExtendedOpenOption.DIRECT));
    }

    @VisibleForTesting
    Opened open(Path file, Set<OpenOption> options) throws IOException {
        return Opener.USUAL.open(
                file,
                () -> atEndOf(file, (folder, name, found) -> {
                    if (!found.isRegularFile()) {
                        throw new FileNotFoundException(file + " is not a file");
                    }
                    return new Opened(folder.file(name, options), found.fileKey());
                }),
                () -> refusePipe(file));
    }

    private void refusePipe(Path file) throws IOException {
        boolean isPipe;
        try {
            isPipe = atEndOf(file, (folder, name, found) -> folder.releaseReadersIfPipe(name));
        } catch (IOException movedOrSlow) {
            // The open itself may still succeed.
            return;
        }
        if (isPipe) {
            throw new FileNotFoundException(file + " is not a file");
        }
    }

    BasicFileAttributes attributes(Path file) throws IOException {
        return atEndOf(file, (folder, name, found) -> found);
    }

    /** Follows the last name too. */
    private <T> T atEndOf(Path file, ActionOnFound<T> action) throws IOException {
        try (OpenFolder folder = folderWithoutLinksOf(file)) {
            if (folder != null) {
                BasicFileAttributes found = folder.attributes(file.getFileName());
                if (!found.isSymbolicLink()) {
                    return action.apply(folder, file.getFileName(), found);
                }
            }
        } catch (FileSystemException e) {
            throw withWholePath(e, file);
        }
        return inFolderOf(check(file), false, (folder, name) -> action.apply(folder, name, folder.attributes(name)));
    }

    /** Null if anything but folders lies on the way. Resolving a path takes several times the calls that this does. */
    private OpenFolder folderWithoutLinksOf(Path file) throws IOException {
        if (!file.startsWith(base) || file.equals(base) || !file.equals(file.normalize())) {
            return null;
        }
        OpenFolder folder = OpenFolder.at(base);
        for (int depth = base.getNameCount(); depth < file.getNameCount() - 1; depth++) {
            try (OpenFolder outer = folder) {
                folder = outer.folder(file.getName(depth));
            } catch (NoSuchFileException missing) {
                throw missing;
            } catch (FileSystemException linkOrWorse) {
                return null;
            }
        }
        return folder;
    }

    OpenFolder openFolder(Path folder) throws IOException {
        Path real = check(folder);
        return real.equals(withoutLinks(base)) ? OpenFolder.at(real) : inFolderOf(real, false, OpenFolder::folder);
    }

    FileChannel create(Path file) throws IOException {
        return inMadeFolderOf(file, (folder, name) -> folder.file(name, Set.of(CREATE_NEW, WRITE)));
    }

    void move(Path from, Path to) throws IOException {
        inMadeFolderOf(
                to,
                (target, newName) -> inFolderOf(from, false, (source, name) -> {
                    source.move(name, target, newName);
                    return true;
                }));
    }

    void delete(Path path) throws IOException {
        try {
            inFolderOf(path, false, (folder, name) -> {
                folder.delete(name);
                return true;
            });
        } catch (NoSuchFileException noFolder) {
            // Then there is nothing to delete.
        }
    }

    /** A folder that is still empty may be replaced under its writer: see {@link #enterOrMake}. */
    private <T> T inMadeFolderOf(Path file, Action<T> action) throws IOException {
        for (int attempt = 1; ; attempt++) {
            try {
                return inFolderOf(file, true, action);
            } catch (FileSystemException e) {
                // NFS does not call a replaced folder missing, but stale, which has no exception of its own.
                if (attempt == MOST_ATTEMPTS) {
                    throw e;
                }
            }
        }
    }

    private <T> T inFolderOf(Path file, boolean makesFolders, Action<T> action) throws IOException {
        try (OpenFolder plain = makesFolders ? null : folderWithoutLinksOf(file)) {
            if (plain != null) {
                return action.apply(plain, file.getFileName());
            }
        } catch (FileSystemException e) {
            throw withWholePath(e, file);
        }
        Path real = check(file.getParent());
        Path top = withoutLinks(base);
        if (makesFolders && !Files.isDirectory(top)) {
            Files.createDirectories(top);
        }
        OpenFolder folder = OpenFolder.at(top);
        try {
            for (int depth = top.getNameCount(); depth < real.getNameCount(); depth++) {
                try (OpenFolder outer = folder) {
                    Path name = real.getName(depth);
                    folder = makesFolders ? enterOrMake(top, outer, name) : outer.folder(name);
                }
            }
            return action.apply(folder, file.getFileName());
        } catch (FileSystemException e) {
            throw withWholePath(e, file);
        } finally {
            folder.close();
        }
    }

    /**
     * Java makes a folder only by its path, and the one path that no writer to the store can divert is the top's. So the
     * folder is made there, and then moved.
     */
    private static OpenFolder enterOrMake(Path top, OpenFolder outer, Path name) throws IOException {
        try {
            return outer.folder(name);
        } catch (NoSuchFileException notYet) {
            Path made = Files.createDirectory(top.resolve(".new-" + UUID.randomUUID()));
            try (OpenFolder source = OpenFolder.at(top)) {
                source.move(made.getFileName(), outer, name);
            } catch (IOException notMoved) {
                Files.deleteIfExists(made);
                try {
                    return outer.folder(name);
                } catch (NoSuchFileException norMadeByAnother) {
                    throw notMoved;
                }
            }
            return outer.folder(name);
        }
    }

    /** An open folder's errors give only the last name. */
    static FileSystemException withWholePath(FileSystemException e, Path file) {
        FileSystemException whole;
        if (e instanceof NoSuchFileException) {
            whole = new NoSuchFileException(file.toString());
        } else if (e instanceof AccessDeniedException) {
            whole = new AccessDeniedException(file.toString());
        } else {
            String reason = e.getReason() != null ? e.getReason() : e.getClass().getSimpleName();
            whole = new FileSystemException(file.toString(), null, reason);
        }
        whole.addSuppressed(e);
        return whole;
    }

    /** Returns the path without links. Its end need not exist yet. What lies outside counts as missing. */
    private Path check(Path path) throws IOException {
        Path real = withoutLinks(path);
        if (!real.startsWith(withoutLinks(base))) {
            throw new FileNotFoundException(path + " leads out of the store; to use another disk, mount it there");
        }
        return real;
    }

    private static Path withoutLinks(Path path) throws IOException {
        try {
            return path.toRealPath();
        } catch (NoSuchFileException notYet) {
            return withoutLinks(path.getParent()).resolve(path.getFileName());
        }
    }
}
