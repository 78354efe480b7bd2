package io.quorate.hadoop.task;

import io.quorate.api.AdapterContext;
import io.quorate.api.RawSplit;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.apache.hadoop.mapred.JobConf;
import org.apache.hadoop.mapreduce.Counter;
import org.apache.hadoop.mapreduce.CounterGroup;
import org.apache.hadoop.mapreduce.Counters;
import org.apache.hadoop.mapreduce.MRConfig;
import org.apache.hadoop.mapreduce.MRJobConfig;
import org.apache.hadoop.mapreduce.StatusReporter;
import org.apache.hadoop.mapreduce.TaskAttemptID;
import org.apache.hadoop.mapreduce.TaskType;
import org.apache.hadoop.util.ReflectionUtils;

/**
 * What Hadoop would give a task in a JVM of its own: classes, configuration, working directory and counters. Chained
 * mappers run on threads of their own, so whatever touches the kernel holds this object's lock, and checks that it is open.
 */
final class HadoopTask extends StatusReporter implements AutoCloseable {
    private static final InheritableThreadLocal<HadoopTask> CURRENT = new InheritableThreadLocal<>();

    final AdapterContext context;
    final JobSetup setup;
    final JobConf configuration;
    final TaskAttemptID id;
    final Path folder;
    final CachedFiles cachedFiles;

    private final TaskClassLoader loader;
    private final ClassLoader loaderBefore = Thread.currentThread().getContextClassLoader();
    private final Counters counters = new Counters();
    private org.apache.hadoop.fs.Path splitPath;
    private RawSplit split;
    private boolean closed;

    HadoopTask(AdapterContext context, TaskType type) throws IOException {
        this.context = context;
        setup = JobSetup.of(context);
        configuration = setup.newConfiguration();
        // Every attempt is the first, of the same job: a task may put these into its output.
        id = new TaskAttemptID("quorate", 1, type, context.index(), 0);
        try {
            folder = Files.createTempDirectory(context.folder(), "work");
        } catch (IOException e) {
            throw context.machineTrouble(e);
        }
        configuration.set(MRJobConfig.ID, id.getJobID().toString());
        configuration.set(MRJobConfig.TASK_ID, id.getTaskID().toString());
        configuration.set(MRJobConfig.TASK_ATTEMPT_ID, id.toString());
        configuration.setBoolean(MRJobConfig.TASK_ISMAP, type == TaskType.MAP);
        configuration.setInt(MRJobConfig.TASK_PARTITION, context.index());
        configuration.set(MRConfig.LOCAL_DIR, folder.resolve(".local").toString());
        Description description = setup.description;
        cachedFiles = new CachedFiles(description.cached(), context, folder, configuration);
        loader = new TaskClassLoader(
                IntStream.range(0, description.jars())
                        .mapToObj(Description::nameOfJar)
                        .map(context::pathOfFile)
                        .toList(),
                !description.cached().isEmpty());
        configuration.setClassLoader(loader);
        Thread.currentThread().setContextClassLoader(loader);
        CURRENT.set(this);
    }

    static HadoopTask current() {
        HadoopTask task = CURRENT.get();
        if (task == null) {
            throw new IllegalStateException("only a task's own threads can use files");
        }
        return task;
    }

    void show(org.apache.hadoop.fs.Path path, RawSplit newSplit) {
        splitPath = path;
        split = newSplit;
    }

    RawSplit splitAt(org.apache.hadoop.fs.Path path) throws FileNotFoundException {
        if (split == null || !path.toUri().getPath().equals(splitPath.toUri().getPath())) {
            throw new FileNotFoundException(path + ": a task can read only its own split's file, and cached files");
        }
        return split;
    }

    <T> T instantiate(Class<T> kind, Class<?> type) {
        return kind.cast(ReflectionUtils.newInstance(type, configuration));
    }

    /** Call with the lock held. */
    void requireOpen() {
        if (closed) {
            throw new IllegalStateException("this thread's task has ended");
        }
    }

    /** Call when the task has succeeded. */
    void reportCounters() {
        for (CounterGroup group : counters) {
            for (Counter counter : group) {
                context.counter(group.getName() + "::" + counter.getName()).add(counter.getValue());
            }
        }
    }

    @Override
    public Counter getCounter(Enum<?> name) {
        return counters.findCounter(name);
    }

    @Override
    public Counter getCounter(String group, String name) {
        return counters.findCounter(group, name);
    }

    @Override
    public synchronized void progress() {
        requireOpen();
        context.progress();
    }

    /** It would differ between attempts. */
    @Override
    public float getProgress() {
        return 0;
    }

    @Override
    public void setStatus(String status) {
        progress();
    }

    @Override
    public void close() throws IOException {
        synchronized (this) {
            closed = true;
        }
        CURRENT.remove();
        Thread.currentThread().setContextClassLoader(loaderBefore);
        HadoopStatics.forgetClassesOf(loader);
        loader.close();
    }
}
