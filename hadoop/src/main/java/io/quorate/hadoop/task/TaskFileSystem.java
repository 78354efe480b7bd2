package io.quorate.hadoop.task;

import java.io.File;
import org.apache.hadoop.fs.LocalFileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.RawLocalFileSystem;

/** The local file system as a task sees it: its own folder. Any other file would be the site's, and no part of the job. */
public final class TaskFileSystem extends LocalFileSystem {
    public TaskFileSystem() {
        super(new OwnFolder());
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
