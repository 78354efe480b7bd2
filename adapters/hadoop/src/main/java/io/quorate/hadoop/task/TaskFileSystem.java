package io.quorate.hadoop.task;

import java.io.IOException;
import java.util.Optional;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.LocalFileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.RawLocalFileSystem;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.util.Progressable;

/** The default file system of a task: the local files that {@link TaskFiles} allows, and the file of its split. */
final class TaskFileSystem extends LocalFileSystem {
    /** On a cluster the input is on the default file system, and record readers ask that for their file. */
    @Override
    public FSDataInputStream open(Path path, int bufferSize) throws IOException {
        return isInput(path) ? path.getFileSystem(getConf()).open(path, bufferSize) : super.open(path, bufferSize);
    }

    @Override
    public FileStatus getFileStatus(Path path) throws IOException {
        return isInput(path) ? path.getFileSystem(getConf()).getFileStatus(path) : super.getFileStatus(path);
    }

    /** A path that leads to input becomes equal to a split's path, or to one of its parents, as on a cluster. */
    @Override
    public Path makeQualified(Path path) {
        HadoopTask task = HadoopTask.current();
        // The task may have put its working directory before a relative path.
        String given = path.toUri().getPath().replace(task.files.workingFolder + "/", "");
        Optional<java.nio.file.Path> place = task.inputAt(given);
        place.ifPresent(input -> task.noteQualified(java.nio.file.Path.of(given), input));
        return place.map(input -> new Path(ReadOnlyFileSystem.SCHEME, null, input.toString()))
                .orElseGet(() -> super.makeQualified(path));
    }

    /** Hadoop makes the folder first, and a refusal should name the file. */
    @Override
    public FSDataOutputStream create(
            Path path,
            FsPermission permission,
            boolean overwrite,
            int bufferSize,
            short replication,
            long blockSize,
            Progressable progress)
            throws IOException {
        HadoopCalls.use("create", (RawLocalFileSystem) getRaw(), path);
        return super.create(located(path), permission, overwrite, bufferSize, replication, blockSize, progress);
    }

    @Override
    public boolean mkdirs(Path path) throws IOException {
        return super.mkdirs(located(path));
    }

    @Override
    public boolean mkdirs(Path path, FsPermission permission) throws IOException {
        return super.mkdirs(located(path), permission);
    }

    /** Hadoop looks at the folders above what it makes, and those of a qualified path are the driver's. */
    private Path located(Path path) {
        return HadoopTask.current().isQualifiedOwn(path)
                ? HadoopCalls.locate((RawLocalFileSystem) getRaw(), path)
                : path;
    }

    private static boolean isInput(Path path) {
        return ReadOnlyFileSystem.SCHEME.equals(path.toUri().getScheme())
                && !HadoopTask.current().isQualifiedOwn(path);
    }
}
