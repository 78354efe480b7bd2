package io.quorate.store;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * One listing of a folder in a local store. Names and sizes come only from folders that were opened inside the
 * {@link Fence}, so a link that is swapped in meanwhile shows nothing of what lies outside.
 */
final class LocalListing {
    private static final String NOT_A_FILE =
            "is neither a file nor a folder, nor a link to one inside the store; mend it or remove it";
    private static final String REACHED_TWICE =
            "is a folder that links lead to more than once, so its files would count twice; remove the links";
    private static final String NAME_IS_NO_TEXT =
            "has a name that is not text in this site's locale, as one in Latin-1 is not in UTF-8; rename it";

    /** Linux takes no longer path, so nothing deeper could be read. */
    private static final int MOST_PATH_CHARACTERS = 4_095;

    private static final int FILES_WORTH_THREADS = 1_000;

    private final Fence fence;
    private final LocalStamps stamps;
    private final Path top;
    private final FileListLimit limit;
    private final BiConsumer<Path, String> skipped;
    private final FolderWalk walk = new FolderWalk();

    /** Without their stamps. */
    private final List<StoredFile> found = new ArrayList<>();

    /** A hundred links among a dozen folders make a million million paths, so no folder is entered twice. */
    private final Set<Object> entered = new HashSet<>();

    /** @param skipped is told of each thing that is left out, and why */
    LocalListing(Fence fence, LocalStamps stamps, Path top, FileListLimit limit, BiConsumer<Path, String> skipped) {
        this.fence = fence;
        this.stamps = stamps;
        this.top = top;
        this.limit = limit;
        this.skipped = skipped;
    }

    List<StoredFile> files() throws IOException {
        if (Files.isDirectory(top)) {
            try (walk) {
                enter(top, fence.openFolder(top));
                while (!walk.isOver()) {
                    Optional<Path> name = walk.nextName();
                    if (name.isPresent()) {
                        add(walk.path().resolve(name.get()), walk.folder());
                    } else {
                        walk.leave();
                    }
                }
            } catch (FileNotFoundException outside) {
                skipped.accept(top, NOT_A_FILE);
            } catch (NoSuchFileException justDeleted) {
                // Then it has no files.
            }
        }
        return (found.size() < FILES_WORTH_THREADS ? found.stream() : found.parallelStream())
                .map(this::withStamp)
                .toList();
    }

    /** A stamp takes several times as long as the rest of a file's listing. */
    private StoredFile withStamp(StoredFile file) {
        String stamp = stamps.of(top.resolve(file.path())).text();
        return new StoredFile(file.path(), file.lengthBytes(), file.modifiedEpochMillis(), stamp);
    }

    private void enter(Path path, OpenFolder folder) throws IOException {
        walk.enter(path, folder);
        limit.addFolder();
        if (!entered.add(Objects.requireNonNullElse(folder.key(), path))) {
            skipped.accept(path, REACHED_TWICE);
            walk.leave();
        }
    }

    private void add(Path path, OpenFolder parent) throws IOException {
        if (path.toString().length() > MOST_PATH_CHARACTERS) {
            throw new FileSystemException(path.toString(), null, "File name too long");
        }
        if (!isText(path.getFileName())) {
            skipped.accept(path, NAME_IS_NO_TEXT);
            return;
        }
        OpenFolder folder;
        try {
            BasicFileAttributes attributes = parent.attributes(path.getFileName());
            if (attributes.isDirectory()) {
                folder = parent.folder(path.getFileName());
            } else if (attributes.isSymbolicLink() && Files.isDirectory(path)) {
                folder = fence.openFolder(path);
            } else {
                boolean leadsToAFile = attributes.isSymbolicLink() && Files.isRegularFile(path);
                addFile(path, leadsToAFile ? fence.attributes(path) : attributes);
                return;
            }
        } catch (FileNotFoundException outside) {
            skipped.accept(path, NOT_A_FILE);
            return;
        } catch (NoSuchFileException justDeleted) {
            return;
        } catch (FileSystemException e) {
            throw Fence.withWholePath(e, path);
        }
        enter(path, folder);
    }

    /** A manifest has paths as text, so a name that changes when it is decoded could never be opened again. */
    private static boolean isText(Path name) {
        try {
            return name.equals(name.getFileSystem().getPath(name.toString()));
        } catch (InvalidPathException notInThisLocale) {
            return false;
        }
    }

    private void addFile(Path file, BasicFileAttributes attributes) {
        if (!attributes.isRegularFile()) {
            skipped.accept(file, NOT_A_FILE);
            return;
        }
        String path = top.relativize(file).toString();
        limit.addFile(path.length());
        found.add(new StoredFile(
                path, attributes.size(), attributes.lastModifiedTime().toMillis(), ""));
    }
}
