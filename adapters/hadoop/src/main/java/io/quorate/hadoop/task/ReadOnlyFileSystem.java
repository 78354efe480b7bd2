package io.quorate.hadoop.task;

import java.io.IOException;
import java.net.URI;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.util.Progressable;

/** What the two views of {@code quorate:/} have in common: datasets never change. */
public abstract class ReadOnlyFileSystem extends FileSystem {
    public static final String SCHEME = "quorate";

    /** Hadoop's usual. It decides nothing here. */
    private static final long BLOCK_BYTES = 128 << 20;

    protected final FileStatus fileStatus(Path path, long lengthBytes) {
        return new FileStatus(lengthBytes, false, 1, BLOCK_BYTES, 0, makeQualified(path));
    }

    @Override
    public final String getScheme() {
        return SCHEME;
    }

    @Override
    public final URI getUri() {
        return URI.create(SCHEME + ":///");
    }

    @Override
    public Path getWorkingDirectory() {
        return new Path(SCHEME + ":/");
    }

    @Override
    public void setWorkingDirectory(Path directory) {
        throw new UnsupportedOperationException("paths of datasets are absolute");
    }

    @Override
    public final FSDataOutputStream create(
            Path path,
            FsPermission permission,
            boolean overwrite,
            int bufferSize,
            short replication,
            long blockSize,
            Progressable progress)
            throws IOException {
        throw unchangeable(path);
    }

    @Override
    public final FSDataOutputStream append(Path path, int bufferSize, Progressable progress) throws IOException {
        throw unchangeable(path);
    }

    @Override
    public final boolean rename(Path source, Path target) throws IOException {
        throw unchangeable(source);
    }

    @Override
    public final boolean mkdirs(Path path, FsPermission permission) throws IOException {
        throw unchangeable(path);
    }

    /** Drivers clear their output's place out of habit, and tidy up after a chain. */
    @Override
    public boolean delete(Path path, boolean recursive) {
        return false;
    }

    /** Throw what this returns when asked to write. */
    protected IOException unchangeable(Path path) {
        return new IOException("cannot write " + path + ": a dataset never changes");
    }
}
