package io.quorate.hadoop.task;

import io.quorate.api.RawSplit;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.DelegateToFileSystem;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.RawLocalFileSystem;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.util.Progressable;

/**
 * A task's default file system, in the place of a cluster's HDFS. It has the driver's scheme and working
 * directory, so a path that a task qualifies equals its split's. It also stands for every remote scheme, to refuse it.
 */
public final class TaskFileSystem extends QuorateFileSystem {
    private final RawLocalFileSystem disk = new RawLocalFileSystem();

    /** The same for {@code FileContext}. */
    public static final class ForContext extends DelegateToFileSystem {
        public ForContext(URI uri, Configuration configuration) throws IOException, URISyntaxException {
            super(requireOwn(uri), new TaskFileSystem(), configuration, SCHEME, false);
        }
    }

    @Override
    public void initialize(URI uri, Configuration configuration) throws IOException {
        super.initialize(requireOwn(uri), configuration);
        disk.initialize(URI.create("file:///"), configuration);
    }

    /** Jobs that were written for the local runner give the default file system {@code file:} paths too. */
    private static URI requireOwn(URI uri) {
        String scheme = uri.getScheme();
        if (uri.getAuthority() != null || !(scheme == null || scheme.equals(SCHEME) || scheme.equals("file"))) {
            throw HadoopTask.current().refuseUse(uri);
        }
        return uri;
    }

    /** A driver may have made {@code file:} its default. */
    @Override
    public URI getUri() {
        return URI.create(HadoopTask.current().setup.description.defaultScheme() + ":///");
    }

    @Override
    protected void checkPath(Path path) {
        requireOwn(path.toUri());
    }

    @Override
    public Path getWorkingDirectory() {
        return HadoopTask.current().workingDirectory;
    }

    @Override
    protected Path getInitialWorkingDirectory() {
        return getWorkingDirectory();
    }

    @Override
    public void setWorkingDirectory(Path directory) {
        HadoopTask.current().workingDirectory = makeQualified(directory);
    }

    @Override
    public FSDataInputStream open(Path path, int bufferSize) throws IOException {
        Optional<RawSplit> input = files().inputAt(whole(path));
        return input.isPresent()
                ? new FSDataInputStream(new CheckedInput(HadoopTask.current(), input.get()))
                : disk.open(onDisk(files().toRead(whole(path))), bufferSize);
    }

    @Override
    public FileStatus getFileStatus(Path path) throws IOException {
        Optional<RawSplit> input = files().inputAt(whole(path));
        if (input.isPresent()) {
            return status(path, input.get().fileLengthBytes(), false);
        }
        FileStatus file = disk.getFileStatus(onDisk(files().toRead(whole(path))));
        return status(path, file.isFile() ? file.getLen() : 0, file.isDirectory());
    }

    @Override
    public FileStatus[] listStatus(Path path) throws IOException {
        FileStatus own = getFileStatus(path);
        if (own.isFile()) {
            return new FileStatus[] {own};
        }
        return Stream.of(disk.listStatus(onDisk(files().toRead(whole(path)))))
                .sorted()
                .map(file -> status(
                        new Path(path, new Path(null, null, file.getPath().getName())),
                        file.isFile() ? file.getLen() : 0,
                        file.isDirectory()))
                .toArray(FileStatus[]::new);
    }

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
        return disk.create(onDisk(files().toMake(whole(path), false)), overwrite, bufferSize);
    }

    @Override
    public boolean createNewFile(Path path) throws IOException {
        files().toMake(whole(path), false);
        return super.createNewFile(path);
    }

    @Override
    public FSDataOutputStream append(Path path, int bufferSize, Progressable progress) throws IOException {
        return disk.append(onDisk(files().toChange(whole(path))), bufferSize);
    }

    @Override
    public boolean mkdirs(Path path, FsPermission permission) throws IOException {
        return disk.mkdirs(onDisk(files().toMake(whole(path), true)));
    }

    @Override
    public boolean rename(Path source, Path target) throws IOException {
        java.nio.file.Path from = files().toChange(whole(source));
        return disk.rename(onDisk(from), onDisk(files().toMake(whole(target), Files.isDirectory(from))));
    }

    @Override
    public boolean delete(Path path, boolean recursive) throws IOException {
        return disk.delete(onDisk(files().toChange(whole(path))), recursive);
    }

    @Override
    public boolean deleteOnExit(Path path) throws IOException {
        files().deleteOnExit(whole(path));
        return exists(path);
    }

    private java.nio.file.Path whole(Path path) {
        return java.nio.file.Path.of(makeQualified(path).toUri().getPath()).normalize();
    }

    private static Path onDisk(java.nio.file.Path file) {
        return new Path("file", null, file.toString());
    }

    private static SharedFiles files() {
        return HadoopTask.current().files;
    }
}
