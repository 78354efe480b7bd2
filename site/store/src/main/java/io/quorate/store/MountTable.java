package io.quorate.store;

import java.io.IOException;
import java.net.URI;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.viewfs.ViewFileSystem;

/** Looks through a view, such as {@code viewfs://}, which hides what the file system beneath knows of its files. */
final class MountTable {
    private MountTable() {}

    /**
     * Where the folder really is. This asks no server, since a site must start while its store is away. A folder that
     * no plain link leads to stays in the view, which the {@link OpenFileTrial} then judges.
     */
    static URI resolve(URI folder, Configuration configuration) throws IOException {
        try (FileSystem fileSystem = FileSystem.newInstance(folder, configuration)) {
            if (!(fileSystem instanceof ViewFileSystem view)) {
                return folder;
            }
            String path = asFolder(new Path(folder));
            NavigableMap<String, URI[]> above = new TreeMap<>();
            for (ViewFileSystem.MountPoint mount : view.getMountPoints()) {
                String place = asFolder(mount.getMountedOnPath());
                if (path.startsWith(place)) {
                    above.put(place, mount.getTargetFileSystemURIs());
                } else if (place.startsWith(path)) {
                    throw new IOException(
                            "the store " + folder + " must lie in one file system, but another is mounted at " + place
                                    + "; set store.uri to a folder within one mount");
                }
            }
            if (above.isEmpty() || above.lastEntry().getValue().length != 1) {
                return folder;
            }
            URI target = above.lastEntry().getValue()[0];
            String inside =
                    asFolder(new Path(target)) + path.substring(above.lastKey().length());
            return new Path(target.getScheme(), target.getAuthority(), inside).toUri();
        }
    }

    private static String asFolder(Path path) {
        return path.toUri().getPath().replaceFirst("/*$", "/");
    }
}
