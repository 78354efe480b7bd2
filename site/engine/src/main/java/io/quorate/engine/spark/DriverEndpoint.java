package io.quorate.engine.spark;

import io.quorate.engine.EngineProperties;
import io.quorate.engine.model.Assignment;
import io.quorate.engine.model.ShuffleId;
import io.quorate.engine.plan.Heartbeat;
import io.quorate.engine.plan.JobStages;
import io.quorate.engine.plan.Planner;
import io.quorate.engine.task.MachineSettings;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.apache.spark.SparkContext;
import org.apache.spark.api.plugin.DriverPlugin;
import org.apache.spark.api.plugin.PluginContext;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerExecutorAdded;
import org.apache.spark.scheduler.SparkListenerExecutorMetricsUpdate;
import org.apache.spark.scheduler.SparkListenerExecutorRemoved;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Hears from Spark of executors that come and go, and from their agents of all else. */
final class DriverEndpoint extends SparkListener implements DriverPlugin {
    private static final Logger LOG = LoggerFactory.getLogger(DriverEndpoint.class);

    private final Map<String, Messages.Welcome> executors = new ConcurrentHashMap<>();
    private final SilentExecutors silent = new SilentExecutors();
    private final EngineProperties settings;
    private final SparkDriver.Owner owner;
    private final DynamicAllocation allocation;
    private final ShuffleWarmUp warmUp;
    private final Predicate<ShuffleId> isKept;
    private final ShuffleRegistry registry;
    private volatile long executorHeapBytes;
    private volatile long expiryMillis;
    private volatile long shareBytes = 256 << 20;

    DriverEndpoint(
            EngineProperties settings,
            SparkDriver.Owner owner,
            ShuffleWarmUp warmUp,
            Predicate<ShuffleId> isKept,
            ShuffleRegistry registry) {
        this.settings = settings;
        this.owner = owner;
        this.allocation = new DynamicAllocation(settings);
        this.warmUp = warmUp;
        this.isKept = isKept;
        this.registry = registry;
    }

    /** A core's share of the heap of the executor that joined last. Until one has, the least that is advised. */
    long shareBytes() {
        return shareBytes;
    }

    SilentExecutors silent() {
        return silent;
    }

    @Override
    public Map<String, String> init(SparkContext starting, PluginContext unused) {
        executorHeapBytes = starting.getConf().getSizeAsMb("spark.executor.memory") << 20;
        expiryMillis = SparkSettings.expiryMillis(starting.getConf());
        starting.addSparkListener(this);
        SparkPorts.guardCalls();
        return Map.of();
    }

    @Override
    public void onExecutorAdded(SparkListenerExecutorAdded added) {
        String host = added.executorInfo().executorHost();
        int cores = added.executorInfo().totalCores();
        long heapBytes = settings.isEmbedded() ? Runtime.getRuntime().maxMemory() : executorHeapBytes;
        shareBytes = MachineSettings.shareBytes(heapBytes, cores);
        int warmUpJobs = allocation.keepsExecutors() ? settings.warmUpJobs() : 0;
        warmUp.executorJoined(warmUpJobs);
        silent.add(added.executorId());
        executors.put(
                added.executorId(),
                new Messages.Welcome(host, cores, warmUpJobs, settings.keyProbe(), settings.machineSettings()));
    }

    /** Spark's own heartbeat, which does not queue behind the messages of runs. */
    @Override
    public void onExecutorMetricsUpdate(SparkListenerExecutorMetricsUpdate heartbeat) {
        heardFrom(heartbeat.execId());
    }

    private void heardFrom(String executor) {
        silent.heardFrom(executor);
        silent.heardAt(executor, TimeUnit.NANOSECONDS.toMillis(System.nanoTime()), expiryMillis);
    }

    @Override
    public void onExecutorRemoved(SparkListenerExecutorRemoved removed) {
        LOG.info("Executor {} is gone: {}", removed.executorId(), removed.reason());
        executors.remove(removed.executorId());
        silent.remove(removed.executorId());
        if (allocation.isRelease(removed)) {
            owner.tell(planner -> planner.executorReleased(removed.executorId()));
        } else {
            owner.tell(planner -> planner.executorRemoved(removed.executorId()));
        }
    }

    @Override
    public Object receive(Object message) {
        if (message instanceof Messages.RunEnded ended) {
            owner.tell(planner -> {
                owner.runEnded(ended.run());
                planner.find(ended.job()).ifPresent(job -> {
                    ended.last().forEach(report -> job.taskEnded(ended.run(), report));
                    if (ended.fetchFailed()) {
                        job.runFailedToFetch(ended.run());
                    } else {
                        job.runEnded(ended.run(), ended.succeeded());
                    }
                });
            });
        } else if (message instanceof Messages.FetchFailed failure) {
            owner.tell(planner -> planner.fetchFailed(failure.run()));
        } else if (message instanceof Messages.FilesFound found) {
            return new Messages.ObsoleteRuns(registry.obsoleteAmong(found.runs()));
        } else {
            return owner.decide(planner -> answer(planner, message)).orElseGet(Messages.Refused::new);
        }
        // Those two may be one-way, and Spark warns of any answer to such a message.
        return null;
    }

    private Object answer(Planner planner, Object message) {
        if (message instanceof Messages.TasksEnded ended) {
            return planner.find(ended.job())
                    .map(job -> job.tasksEnded(ended.run(), ended.reports()))
                    .orElse(JobStages.Next.FAIL);
        }
        if (message instanceof Messages.RunStarted run) {
            ShuffleId stage = new ShuffleId(run.job(), run.stage());
            registry.runStarted(stage, run.run());
            if (isKept.test(stage)) {
                return new Messages.WriteNothing();
            }
            Optional<Assignment> assignment = planner.find(run.job())
                    .flatMap(job -> job.start(run.stage(), run.batch(), run.run(), run.executor()));
            assignment.ifPresent(owner::runStarted);
            return assignment.isPresent() ? assignment.get() : new Messages.Refused();
        }
        if (message instanceof Messages.OutputHeld output) {
            return planner.find(output.job())
                    .map(job -> job.leavesOutput(output.run(), output.held(), output.last()))
                    .orElse(false);
        }
        if (message instanceof Messages.BatchEnded ended) {
            return planner.furtherBatch(ended.job(), ended.run(), ended.mostMaps(), ended.last())
                    .map(Object.class::cast)
                    .orElseGet(Messages.Refused::new);
        }
        if (message instanceof Messages.SampleWanted wanted) {
            return planner.find(wanted.job())
                    .<Object>map(job -> job.samples().ask(wanted.sample(), wanted.machine()))
                    .orElseGet(Messages.Refused::new);
        }
        if (message instanceof Messages.SampleTaken taken) {
            planner.find(taken.job())
                    .ifPresent(job -> job.samples()
                            .offer(
                                    taken.sample(),
                                    taken.machine(),
                                    taken.bounds().stream().findFirst()));
            return true;
        }
        if (message instanceof Messages.WritingStarts writing) {
            return new Messages.LeftOutputs(planner.find(writing.job())
                    .map(job -> job.startsWriting(writing.run()))
                    .orElse(List.of()));
        }
        if (message instanceof Messages.StillFetching fetching) {
            return planner.find(fetching.job())
                    .map(job -> job.stopIfInputIsLost(fetching.run()))
                    .orElse(false);
        }
        if (message instanceof Messages.DiskFailed failure) {
            planner.diskFailed(failure.job(), failure.run(), failure.description(), failure.isFull());
            return true;
        }
        if (message instanceof Messages.IsExecutorAwaited) {
            return planner.awaitsExecutor();
        }
        if (message instanceof Heartbeat beat) {
            heardFrom(beat.machine().executor());
            if (silent.isGivenUp(beat.machine().executor())) {
                return new Messages.GivenUp();
            }
            // An executor that Spark has given up may wake once more.
            return executors.containsKey(beat.machine().executor())
                    ? new Messages.HeartbeatAnswer(planner.heartbeat(beat), registry.deletions())
                    : new Messages.Refused();
        }
        Object welcome = executors.get(((Messages.Hello) message).executor());
        return welcome != null ? welcome : new Messages.Refused();
    }
}
