package io.quorate.hadoop.task;

import java.net.URI;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;

/** What a driver's and a task's view of {@code quorate:/} have in common. */
public abstract class QuorateFileSystem extends FileSystem {
    public static final String SCHEME = "quorate";

    /** Hadoop's usual. */
    private static final long BLOCK_BYTES = 128 << 20;

    /** Without a time or an owner, which would differ between sites. */
    protected final FileStatus status(Path path, long lengthBytes, boolean isFolder) {
        return new FileStatus(lengthBytes, isFolder, 1, isFolder ? 0 : BLOCK_BYTES, 0, makeQualified(path));
    }

    @Override
    public final String getScheme() {
        return SCHEME;
    }

    @Override
    public URI getUri() {
        return URI.create(SCHEME + ":///");
    }
}
