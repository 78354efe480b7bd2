package io.quorate.engine.spark;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.quorate.engine.EngineProperties;
import io.quorate.engine.plan.Heartbeat;
import io.quorate.engine.plan.JobStages;
import io.quorate.engine.plan.Planner;
import io.quorate.engine.plan.SlotReport;
import io.quorate.engine.time.TimeRelay;
import io.quorate.exchange.Share;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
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
    private final ByteString exchangeSecret = ExecutorExchange.newSecret();
    private final EngineProperties settings;
    private final SparkDriver.Owner owner;
    private final DynamicAllocation allocation;
    private final TimeRelay times;

    DriverEndpoint(EngineProperties settings, SparkDriver.Owner owner) {
        this.settings = settings;
        this.owner = owner;
        this.allocation = new DynamicAllocation(settings);
        this.times = new TimeRelay(
                () -> executors.values().stream()
                        .mapToInt(Messages.Welcome::cores)
                        .sum(),
                owner::report);
    }

    SilentExecutors silent() {
        return silent;
    }

    @Override
    public Map<String, String> init(SparkContext starting, PluginContext unused) {

        starting.addSparkListener(this);
        SparkPorts.guardCalls();
        return Map.of();
    }

    @Override
    public void onExecutorAdded(SparkListenerExecutorAdded added) {
        String host = added.executorInfo().executorHost();
        int cores = added.executorInfo().totalCores();

        int warmUpJobs = allocation.keepsExecutors() ? settings.warmUpJobs() : 0;
        owner.tell(planner -> planner.executorAdded(added.executorId(), cores));
        silent.add(added.executorId());
        executors.put(
                added.executorId(),
                new Messages.Welcome(
                        host, cores, warmUpJobs, settings.keyProbe(), settings.machineSettings(), exchangeSecret));
    }

    /** Spark's own heartbeat, which does not queue behind the messages of runs. */
    @Override
    public void onExecutorMetricsUpdate(SparkListenerExecutorMetricsUpdate heartbeat) {
        silent.heardFrom(heartbeat.execId());
    }

    @Override
    public void onExecutorRemoved(SparkListenerExecutorRemoved removed) {
        LOG.info("Executor {} is gone: {}", removed.executorId(), removed.reason());
        executors.remove(removed.executorId());
        silent.remove(removed.executorId());
        times.executorRemoved(removed.executorId());
        if (allocation.isRelease(removed)) {
            owner.tell(planner -> planner.executorReleased(removed.executorId()));
        } else {
            owner.tell(planner -> planner.executorRemoved(removed.executorId()));
        }
    }

    @Override
    public Object receive(Object timed) {
        if (timed instanceof Messages.BlobWanted wanted) {
            CompletableFuture<Optional<ByteString>> blob = owner.blob(wanted.digest());
            return blob.isDone()
                    ? blob.join().map(Object.class::cast).orElseGet(Messages.Refused::new)
                    : new Messages.NotYet();
        }
        Object message = times.unwrap(timed);
        if (message instanceof Messages.LastTasksEnded last) {
            owner.tell(planner -> answer(planner, last.ended()));
            return null;
        }
        if (message == null) {
            return null;
        }
        return owner.decide(planner -> answer(planner, message)).orElseGet(Messages.Refused::new);
    }

    private Object answer(Planner planner, Object message) {
        if (message instanceof Messages.TasksEnded ended) {
            return planner.find(ended.job())
                    .map(job -> job.tasksEnded(ended.run(), ended.reports()))
                    .orElse(JobStages.Next.FINISH);
        }
        if (message instanceof SlotReport report) {
            SlotReport.Reply reply = planner.fill(report);
            reply.assignments().forEach(owner::runStarted);
            return reply;
        }
        if (message instanceof Messages.HoldersWanted wanted) {
            return planner.snapshot(wanted.snapshot())
                    .<Object>map(snapshot -> new Messages.Holders(
                            new LinkedHashMap<>(Maps.transformValues(snapshot.shares(), Share::fingerprint))))
                    .orElseGet(Messages.Refused::new);
        }
        if (message instanceof Messages.ShareWanted wanted) {
            return planner.shareOf(wanted.snapshot(), wanted.executor())
                    .map(Object.class::cast)
                    .orElseGet(Messages.Refused::new);
        }
        if (message instanceof Messages.CopyPlanWanted wanted) {
            return planner.feeds().planOf(wanted.executor());
        }
        if (message instanceof Messages.Copied copied) {
            planner.feeds().copied(copied.executor(), copied.outputs());
            return true;
        }
        if (message instanceof Messages.OutputsFound found) {
            planner.kept().found(found.machine(), found.outputs());
            return true;
        }
        if (message instanceof Messages.OutputsHeld held) {
            return new Messages.Verdict(
                    planner.obsoleteAmong(held.outputs()), planner.preparedAmong(held.outputs()), planner.openOwners());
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
        if (message instanceof Messages.DiskFailed failure) {
            planner.diskFailed(failure.job(), failure.run(), failure.description(), failure.isFull());
            return true;
        }
        if (message instanceof Messages.IsExecutorAwaited) {
            return planner.awaitsExecutor();
        }
        if (message instanceof Heartbeat beat) {
            silent.heardFrom(beat.machine().executor());
            if (silent.isGivenUp(beat.machine().executor())) {
                return new Messages.GivenUp();
            }
            // An executor that Spark has given up may wake once more.
            return executors.containsKey(beat.machine().executor()) ? planner.heartbeat(beat) : new Messages.Refused();
        }
        Object welcome = executors.get(((Messages.Hello) message).executor());
        return welcome != null ? welcome : new Messages.Refused();
    }
}
