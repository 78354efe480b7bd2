package io.quorate.hadoop.task;

import java.io.File;
import java.io.IOException;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.LocalFileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.RawLocalFileSystem;

/** The local file system as a task sees it: its own folder. Any other file would be the site's, and no part of the job. */
public final class TaskFileSystem extends LocalFileSystem {
    public TaskFileSystem() {
        super(new OwnFolder());
    }

    /** On a cluster the input is on the default file system, and record readers ask that for their file. */
    @Override
    public FSDataInputStream open(Path path, int bufferSize) throws IOException {
        return isInput(path) ? path.getFileSystem(getConf()).open(path, bufferSize) : super.open(path, bufferSize);
    }

    @Override
    public FileStatus getFileStatus(Path path) throws IOException {
        return isInput(path) ? path.getFileSystem(getConf()).getFileStatus(path) : super.getFileStatus(path);
    }

    private static boolean isInput(Path path) {
        return ReadOnlyFileSystem.SCHEME.equals(path.toUri().getScheme());
    }

    private static final class OwnFolder extends RawLocalFileSystem {
        @Override
        protected Path getInitialWorkingDirectory() {
            return new Path(HadoopTask.current().folder.toUri());
        }

        @Override
        public File pathToFile(Path path) {
            File file = super.pathToFile(path);
            if (!file.toPath().normalize().startsWith(HadoopTask.current().folder)) {
                throw new UnsupportedOperationException("a task cannot use " + path
                        + ": give it files with Job.addCacheFile or -files, and write only through its context");
            }
            return file;
        }
    }
}
