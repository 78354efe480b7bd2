package io.quorate.hadoop.task;

import io.quorate.api.RawSplit;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.Optional;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.ChecksumFs;
import org.apache.hadoop.fs.DelegateToFileSystem;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.LocalFileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.RawLocalFileSystem;

/**
 * The machine's disk, for a task that asks for that. One that asks for the file system of a {@code file:} path gets only its
 * own, its split's and the cached files, since the path may be one of the submitter's disk.
 */
public final class TaskLocalFileSystem extends LocalFileSystem {
    public TaskLocalFileSystem() {
        super(new Disk());
    }

    /** The kernel checks the input, which has no checksum files. */
    @Override
    public FSDataInputStream open(Path path, int bufferSize) throws IOException {
        return inputAt(path).isPresent() ? fs.open(path, bufferSize) : super.open(path, bufferSize);
    }

    /** A file of the split that the driver has named with this scheme. */
    private static Optional<RawSplit> inputAt(Path path) {
        return "file".equals(path.toUri().getScheme())
                ? HadoopTask.current()
                        .files
                        .inputAt(java.nio.file.Path.of(path.toUri().getPath()))
                : Optional.empty();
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
        public FSDataInputStream open(Path path, int bufferSize) throws IOException {
            return inputAt(path).isPresent()
                    ? new TaskFileSystem().open(path, bufferSize)
                    : super.open(path, bufferSize);
        }

        @Override
        public FileStatus getFileStatus(Path path) throws IOException {
            return inputAt(path).isPresent() ? new TaskFileSystem().getFileStatus(path) : super.getFileStatus(path);
        }

        @Override
        public boolean exists(Path path) throws IOException {
            return inputAt(path).isPresent() || super.exists(path);
        }

        @Override
        public File pathToFile(Path path) {
            HadoopTask task = HadoopTask.current();
            java.nio.file.Path file = super.pathToFile(path).toPath().normalize();
            java.nio.file.Path found = task.folders.cachedAt(file).orElse(file);
            if (!isChecksumFile(path)) {
                task.folders.refuseBesideCached(file);
                // To make a file, Hadoop looks at the folder above its folder.
                if (isOfAPath && !task.folders.isInContainer(found)) {
                    throw task.refuseUse(file);
                }
            }
            return found.toFile();
        }
    }
}
