package io.quorate.hadoop.driver;

import java.io.File;
import java.io.IOException;
import java.util.Arrays;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.LocalFileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.RawLocalFileSystem;

/**
 * The local file system as a driver sees it, where a job's output looks as it does in Hadoop. Listings leave the receipt
 * out, since many a driver reads all that an output folder holds. The parts of a job without reducers are called
 * {@code part-m-}, since a driver that looked for those would otherwise find none and go on.
 */
public final class DriverFileSystem extends LocalFileSystem {
    public DriverFileSystem() {
        super(new AsInHadoop());
    }

    /** Where the file that a driver knows by this absolute path is on the disk. */
    static java.nio.file.Path stored(java.nio.file.Path file) {
        return renamePart(file, "part-m-", "part-r-");
    }

    /** The reverse: the path by which the driver and its later jobs know a file on the disk. */
    static java.nio.file.Path shown(java.nio.file.Path file) {
        return renamePart(file, "part-r-", "part-m-");
    }

    private static java.nio.file.Path renamePart(java.nio.file.Path file, String from, String to) {
        String name = String.valueOf(file.getFileName());
        return name.matches(from + "\\d+") && Session.current().isOutputOfMaps(file.getParent())
                ? file.resolveSibling(name.replace(from, to))
                : file;
    }

    private static final class AsInHadoop extends RawLocalFileSystem {
        @Override
        public File pathToFile(Path path) {
            return stored(super.pathToFile(path).toPath()).toFile();
        }

        @Override
        public FileStatus getFileStatus(Path path) throws IOException {
            FileStatus status = super.getFileStatus(path);
            java.nio.file.Path file = pathToFile(path).toPath();
            java.nio.file.Path shown = shown(file);
            if (!shown.equals(file)) {
                // The status reads the permissions by its path, and only when asked, so that must happen first.
                status = new FileStatus(status);
                status.setPath(new Path(
                        status.getPath().getParent(), shown.getFileName().toString()));
            }
            return status;
        }

        @Override
        public FileStatus[] listStatus(Path path) throws IOException {
            return Arrays.stream(super.listStatus(path))
                    .filter(file -> !file.getPath().getName().equals("_RECEIPT"))
                    .toArray(FileStatus[]::new);
        }
    }
}
