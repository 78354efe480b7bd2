package io.quorate.hadoop.task;

import java.io.IOException;
import java.net.URI;
import java.util.Set;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.RawLocalFileSystem;

/** What Hadoop's classes call inside a task, once {@link HadoopPatches} has changed them. */
public final class HadoopCalls {
    /** Hadoop gives tasks these, in both spellings. Here they are unset, and a task might skip work for that reason. */
    private static final Set<String> UNSERVED_SETTINGS = Set.of(
            "mapreduce.input.fileinputformat.inputdir",
            "mapred.input.dir",
            "mapreduce.output.fileoutputformat.outputdir",
            "mapred.output.dir",
            "mapreduce.task.output.dir",
            "mapred.work.output.dir",
            "mapreduce.job.local.dir",
            "job.local.dir",
            "mapreduce.job.name",
            "mapred.job.name",
            "mapreduce.job.user.name",
            "mapreduce.job.maps",
            "mapred.map.tasks");

    private HadoopCalls() {}

    /** Takes the place of {@code FileSystem.get}. It keeps no cache, since a file system belongs to one task. */
    public static FileSystem fileSystem(URI given, Configuration configuration) throws IOException {
        URI uri = given.getScheme() == null ? FileSystem.getDefaultUri(configuration) : given;
        checkScheme(uri);
        FileSystem system = "file".equals(uri.getScheme()) ? new TaskFileSystem() : new SplitFileSystem();
        system.setConf(configuration);
        system.initialize(uri, configuration);
        return system;
    }

    public static void checkScheme(URI uri) {
        if (!ReadOnlyFileSystem.SCHEME.equals(uri.getScheme())) {
            checkLocal(uri);
        }
    }

    public static void checkScheme(Path path) {
        checkScheme(path.toUri());
    }

    public static void checkLocal(URI uri) {
        if (uri.getAuthority() != null
                || (uri.getScheme() != null && !uri.getScheme().equals("file"))) {
            throw files().refuseUse(uri);
        }
    }

    public static void use(String operation, RawLocalFileSystem system, Path path) {
        checkLocal(path.toUri());
        files().check(system.pathToFile(path).toPath(), operation);
    }

    public static Path workingDirectory() {
        return new Path(files().workingFolder.toUri());
    }

    /** A configuration opens its resources with {@code java.io}, and says nothing if one is missing. */
    public static Path resource(Path path) {
        checkLocal(path.toUri());
        return new Path(null, null, FileCalls.use(path.toUri().getPath(), "addResource"));
    }

    public static void checkSetting(String name) {
        if (name != null && UNSERVED_SETTINGS.contains(name)) {
            throw files().refuse("a task cannot ask for " + name
                    + ", which tasks are not given. Have the driver pass what they need in a setting of your own. "
                    + TaskFiles.WRITE_ADVICE);
        }
    }

    private static TaskFiles files() {
        return HadoopTask.current().files;
    }
}
