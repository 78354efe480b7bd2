package io.quorate.transport;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** Makes a site's or a client's own local files survive a power cut. */
public final class DurableFiles {
    private DurableFiles() {}

    /** Syncs a file's bytes, or the names in a folder. */
    public static void sync(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }

    /**
     * Syncs a folder and those above it, since a folder that was just made is lost with all its files unless its parent
     * is synced. It stops at a folder that is on another disk or is closed to us: we cannot have made one in that.
     */
    public static void syncWithParents(Path folder) throws IOException {
        Path each = folder.toRealPath();
        Object disk = Files.getAttribute(each, "unix:dev");
        do {
            sync(each);
            each = each.getParent();
        } while (each != null && Files.isReadable(each) && disk.equals(Files.getAttribute(each, "unix:dev")));
    }
}
