package io.quorate.hadoop.task;

import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.ChecksumFs;
import org.apache.hadoop.fs.DelegateToFileSystem;
import org.apache.hadoop.fs.LocalFileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.RawLocalFileSystem;

/**
 * The machine's disk, for a task that asks for that. One that asks for the file system of a {@code file:} path gets only its
 * own and the cached files. The driver qualifies its paths with that scheme, so on a cluster they would lead to HDFS.
 */
public final class TaskLocalFileSystem extends LocalFileSystem {
    public TaskLocalFileSystem() {
        super(new Disk());
    }

    /** The same for {@code FileContext}. */
    public static final class ForContext extends ChecksumFs {
        public ForContext(URI uri, Configuration configuration) throws IOException, URISyntaxException {
            super(new DelegateToFileSystem(uri, new Disk(), configuration, "file", false) {
                @Override
                public boolean isValidName(String name) {
                    return true;
                }
            });
        }
    }

    private static final class Disk extends RawLocalFileSystem {
        private boolean isOfAPath;

        @Override
        public void initialize(URI uri, Configuration configuration) throws IOException {
            super.initialize(uri, configuration);
            isOfAPath = uri.getPath() != null && uri.getPath().length() > 1;
        }

        @Override
        public File pathToFile(Path path) {
            HadoopTask task = HadoopTask.current();
            java.nio.file.Path file = super.pathToFile(path).toPath().normalize();
            java.nio.file.Path found = task.folders.cachedAt(file).orElse(file);
            if (!isChecksumFile(path)) {
                task.folders.refuseBesideCached(file);
                // To make a file, Hadoop looks at the folder above its folder.
                if (isOfAPath && !found.startsWith(TaskFolders.WORKING.getParent())) {
                    throw task.refuseUse(file);
                }
            }
            return found.toFile();
        }
    }
}
