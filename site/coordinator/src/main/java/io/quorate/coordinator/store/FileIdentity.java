package io.quorate.coordinator.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;

/**
 * Which file or folder a path leads to. It changes when a disk is mounted at or above the path, or another is moved there.
 *
 * @param fileKey the device and the inode; empty if the path leads nowhere
 */
public record FileIdentity(Path path, String fileKey) {
    public static FileIdentity of(Path path) {
        try {
            return new FileIdentity(
                    path,
                    String.valueOf(Files.readAttributes(path, BasicFileAttributes.class)
                            .fileKey()));
        } catch (IOException missing) {
            return new FileIdentity(path, "");
        }
    }

    /** Makes the folder first if it is missing, so that the site's own first write does not pass for a replacement. */
    public static FileIdentity ofFolder(Path path) {
        // If this fails, so does the first write, which reports why.
        var unused = path.toFile().mkdirs();
        return of(path);
    }

    public boolean hasChanged() {
        return !equals(of(path));
    }
}
