package io.quorate.store;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.OutputStream;
import java.util.EnumSet;
import org.apache.hadoop.fs.CreateFlag;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Options;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.util.Progressable;

/** An HDFS client without a cluster, which answers just enough to pass the {@link OpenFileTrial}. */
abstract class FitHdfs extends DistributedFileSystem {
    private static boolean isTrial(Path path) {
        return path.getName().startsWith("trial-");
    }

    @Override
    public final FSDataOutputStream create(
            Path path,
            FsPermission permission,
            EnumSet<CreateFlag> flags,
            int bufferBytes,
            short replication,
            long blockBytes,
            Progressable progress,
            Options.ChecksumOpt checksums) {
        return isTrial(path) ? new FSDataOutputStream(OutputStream.nullOutputStream(), null) : create(flags);
    }

    protected FSDataOutputStream create(EnumSet<CreateFlag> flags) {
        throw new UnsupportedOperationException();
    }

    @Override
    public FileStatus getFileStatus(Path path) throws IOException {
        if (isTrial(path)) {
            throw new FileNotFoundException();
        }
        return new FileStatus(0, true, 1, 0, 0, path);
    }

    @Override
    public final boolean delete(Path path, boolean recursive) {
        return isTrial(path);
    }
}
