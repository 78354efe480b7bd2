package io.quorate.hadoop.driver;

import io.quorate.hadoop.launch.Backend;
import io.quorate.hadoop.settings.CounterName;
import io.quorate.hadoop.task.Description;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.mapred.JobConf;
import org.apache.hadoop.mapreduce.Counter;
import org.apache.hadoop.mapreduce.CounterGroup;
import org.apache.hadoop.mapreduce.Counters;
import org.apache.hadoop.mapreduce.InputSplit;
import org.apache.hadoop.mapreduce.JobContext;
import org.apache.hadoop.mapreduce.JobID;
import org.apache.hadoop.mapreduce.JobPriority;
import org.apache.hadoop.mapreduce.JobStatus;
import org.apache.hadoop.mapreduce.MRJobConfig;
import org.apache.hadoop.mapreduce.TaskCompletionEvent;
import org.apache.hadoop.mapreduce.TaskReport;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.mapreduce.lib.input.TextInputFormat;
import org.apache.hadoop.mapreduce.lib.output.NullOutputFormat;
import org.apache.hadoop.security.Credentials;
import org.apache.hadoop.security.authorize.AccessControlList;

/**
 * The cluster as one job sees it. Before Hadoop submits a job it would list its input, refuse an output that exists, and
 * copy its files. None of that suits a job that may have been committed already, so those settings are hidden from it
 * between connecting and submitting.
 */
final class Connection implements InvocationHandler {
    private static final AtomicInteger JOBS = new AtomicInteger();
    private static final List<String> HIDDEN = List.of(
            MRJobConfig.INPUT_FORMAT_CLASS_ATTR,
            MRJobConfig.OUTPUT_FORMAT_CLASS_ATTR,
            MRJobConfig.JAR,
            MRJobConfig.CACHE_FILES,
            MRJobConfig.CACHE_ARCHIVES,
            // This one is here so that the driver sees it afterwards, as in Hadoop.
            FileInputFormat.NUM_INPUT_FILES,
            "tmpfiles",
            "tmpjars",
            "tmparchives");

    private final Session session;
    private final Configuration live;

    /** As the driver left it; or null if the driver did not come through {@code Job.submit} with the new API. */
    private final JobConf job;

    private FutureTask<Backend.Result> running;
    private JobStatus status;
    private Backend.Result result;

    Connection(Session session, Configuration configuration) {
        this.session = session;
        this.live = configuration;
        this.job = configuration instanceof JobConf given
                        && given.getUseNewMapper()
                        && (given.getNumReduceTasks() == 0 || given.getUseNewReducer())
                ? new JobConf(given)
                : null;
        if (job != null) {
            // A copy of a configuration shares its credentials, and Hadoop adds to those while the job is translated.
            job.setCredentials(new Credentials(job.getCredentials()));
            HIDDEN.forEach(live::unset);
            live.set(MRJobConfig.INPUT_FORMAT_CLASS_ATTR, NoSplits.class.getName());
            live.set(MRJobConfig.OUTPUT_FORMAT_CLASS_ATTR, NullOutputFormat.class.getName());
        }
    }

    /** Of the thirty methods of Hadoop's protocol, these are the ones that the life of a job needs. */
    @Override
    public Object invoke(Object proxy, Method method, Object[] arguments) throws IOException, InterruptedException {
        return switch (method.getName()) {
            case "getSystemDir", "getJobHistoryDir" ->
                session.program.scratch().toUri().toString();
            case "getFilesystemName" -> "file:///";
            case "getStagingAreaDir" -> start();
            case "getNewJobID" -> new JobID("quorate", JOBS.incrementAndGet());
            case "getQueueAdmins" -> new AccessControlList("*");
            case "submitJob" -> submit((JobID) arguments[0]);
            case "getJobStatus" -> status;
            case "getJobCounters" -> counters();
            case "getTaskCompletionEvents" -> TaskCompletionEvent.EMPTY_ARRAY;
            case "getTaskReports" -> new TaskReport[0];
            // By the time that a driver could ask for these, the job has ended.
            case "killJob", "setJobPriority" -> null;
            case "hashCode" -> System.identityHashCode(proxy);
            case "toString" -> "Quorate";
            default -> throw session.refuse("asking the cluster to " + method.getName());
        };
    }

    /** Hadoop goes on to write keys and files that nobody reads, which takes as long as a small job. Returns where. */
    private String start() throws IOException {
        if (job == null) {
            throw session.refuse("the old API, org.apache.hadoop.mapred (JobClient, JobConf.setMapperClass),");
        }
        running = new FutureTask<>(() -> session.run(job));
        new Thread(running, "job").start();
        return Files.createTempDirectory(session.program.scratch(), "staging")
                .resolve("area")
                .toUri()
                .toString();
    }

    /** Returns when the job has ended, which spares the driver Hadoop's polling. */
    private JobStatus submit(JobID id) throws IOException, InterruptedException {
        try {
            result = running.get();
        } catch (ExecutionException e) {
            throw new IOException(e.getCause().getMessage(), e.getCause());
        } finally {
            // Only now, since the job's own thread adds to them.
            for (String name : HIDDEN) {
                live.unset(name);
                if (job.getRaw(name) != null) {
                    live.set(name, job.getRaw(name));
                }
            }
        }
        JobStatus.State state = result.failure().isPresent() ? JobStatus.State.FAILED : JobStatus.State.SUCCEEDED;
        status = new JobStatus(id, 1, 1, 1, 1, state, JobPriority.NORMAL, "", job.getJobName(), "", "") {
            {
                result.failure().ifPresent(this::setFailureInfo);
            }
        };
        return status;
    }

    private Counters counters() {
        Map<String, Long> totals = new TreeMap<>(result.counters());
        boolean areKnown =
                totals.remove(Description.NO_MAPS_COUNTER) != null || totals.containsKey(Description.MAPS_COUNTER);
        if (result.failure().isEmpty() && !areKnown) {
            return new UnknownCounters();
        }
        totals.keySet()
                .removeIf(name ->
                        name.equals(Description.PLACE_SEEN_COUNTER) || name.startsWith(Description.BLANK_PART_COUNTER));
        Counters counters = new Counters();
        totals.forEach((name, value) -> {
            CounterName parsed = CounterName.parse(name);
            counters.findCounter(parsed.group(), parsed.name()).setValue(value);
        });
        return counters;
    }

    /** Zeroes would send a driver that loops on a counter the wrong way. One that only prints them may go on. */
    private static final class UnknownCounters extends Counters {
        @Override
        public synchronized CounterGroup getGroup(String group) {
            throw new IllegalStateException(
                    "the job is committed, but no site that knows its counters answers; repeat the command when sites are back");
        }

        @Override
        public synchronized Counter findCounter(Enum<?> name) {
            return findCounter(name.getDeclaringClass().getName(), name.name());
        }
    }

    private static final class NoSplits extends TextInputFormat {
        @Override
        public List<InputSplit> getSplits(JobContext context) {
            return List.of();
        }
    }
}
