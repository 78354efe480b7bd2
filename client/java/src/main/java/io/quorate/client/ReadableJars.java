package io.quorate.client;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** In a sandbox's namespace root has no rights over another user's files and folders, so it is shown copies of those. */
final class ReadableJars implements Closeable {
    private Path folder;

    /** The path itself, or that of a copy which lasts until {@link #close}. */
    Path sourceOf(Path path) throws IOException {
        if (!System.getProperty("user.name").equals("root") || !Files.isRegularFile(path) || isAllRoots(path)) {
            return path;
        }
        if (folder == null) {
            folder = Files.createTempDirectory("quorate-plan-");
        }
        Path copy = Files.createTempFile(folder, "", ".jar");
        MoreFiles.asByteSource(path).copyTo(MoreFiles.asByteSink(copy));
        return copy;
    }

    private static boolean isAllRoots(Path path) throws IOException {
        return path == null || (Files.getAttribute(path, "unix:uid").equals(0) && isAllRoots(path.getParent()));
    }

    @Override
    public void close() throws IOException {
        if (folder != null) {
            MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }
}
