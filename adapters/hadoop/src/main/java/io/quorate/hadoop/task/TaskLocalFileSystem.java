package io.quorate.hadoop.task;

import java.io.File;
import org.apache.hadoop.fs.LocalFileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.RawLocalFileSystem;

/** The machine's disk. The URIs of cached files lead here, where on a cluster they lead to the submitter's folders. */
public final class TaskLocalFileSystem extends LocalFileSystem {
    public TaskLocalFileSystem() {
        super(new RawLocalFileSystem() {
            @Override
            public File pathToFile(Path path) {
                HadoopTask task = HadoopTask.current();
                java.nio.file.Path file = super.pathToFile(path).toPath().normalize();
                if (!isChecksumFile(path)) {
                    task.folders.refuseBesideCached(file);
                }
                return task.folders.cachedAt(file).orElse(file).toFile();
            }
        });
    }
}
