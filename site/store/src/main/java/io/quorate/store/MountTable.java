package io.quorate.store;

import java.io.IOException;
import java.net.URI;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.viewfs.ViewFileSystem;

/** Looks through a view, such as {@code viewfs://}, which hides what the file system beneath knows of its files. */
final class MountTable {
    private MountTable() {}

    /** Where the folder really is. Only a view's folder is looked up, and made if it is missing. */
    static URI resolve(URI folder, Configuration configuration) throws IOException {
        try (FileSystem fileSystem = FileSystem.newInstance(folder, configuration)) {
            if (!(fileSystem instanceof ViewFileSystem view)) {
                return folder;
            }
            Path path = new Path(folder);
            String inside = path.toUri().getPath().replaceFirst("/*$", "/");
            for (ViewFileSystem.MountPoint mount : view.getMountPoints()) {
                String place = mount.getMountedOnPath().toUri().getPath();
                if (place.startsWith(inside) && !place.equals(inside)) {
                    throw new IOException(
                            "the store " + folder + " must lie in one file system, but another is mounted at " + place
                                    + "; set store.uri to a folder within one mount");
                }
            }
            view.mkdirs(path);
            return view.resolvePath(path).toUri();
        }
    }
}
