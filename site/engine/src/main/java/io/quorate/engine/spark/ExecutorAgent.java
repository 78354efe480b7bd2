package io.quorate.engine.spark;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Splitter;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.quorate.engine.model.DriverStatus;
import io.quorate.engine.model.MachineInfo;
import io.quorate.engine.model.ProbeResult;
import io.quorate.engine.plan.Heartbeat;
import io.quorate.engine.task.ScratchDisk;
import io.quorate.engine.task.TaskRunner;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.apache.spark.ExceptionFailure;
import org.apache.spark.FetchFailed;
import org.apache.spark.TaskContext;
import org.apache.spark.TaskFailedReason;
import org.apache.spark.api.plugin.ExecutorPlugin;
import org.apache.spark.api.plugin.PluginContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sets an executor up for running tasks, and then sends its heartbeats and runs its probes. */
final class ExecutorAgent implements ExecutorPlugin {
    private static final Logger LOG = LoggerFactory.getLogger(ExecutorAgent.class);
    private static final long STARTING_POLL_MILLIS = 20;

    /** A minute. Spark drops events when its listeners fall behind, so the driver may never learn of this executor. */
    private static final int MOST_STARTING_POLLS = 3_000;

    private static final int EXIT_CODE = 70;

    /** What the Spark tasks of one executor share. */
    record Services(
            PluginContext driver,
            MachineInfo machine,
            TaskRunner taskRunner,
            ScratchDisk scratch,
            ScratchSyncs syncs,
            FetchedGroups fetchedGroups,
            ExecutorService threads,
            AtomicBoolean taskFailed,
            AtomicInteger alarms,
            AtomicReference<List<Long>> stoppedRuns) {
        boolean isLocalMode() {
            return machine.executor().equals("driver");
        }

        Object ask(Object message) throws IOException {
            try {
                return driver.ask(message);
            } catch (Exception e) {
                throw new IOException("the driver did not answer", e);
            }
        }

        /** For news that the driver can do without. */
        void tell(Object message) {
            try {
                driver.send(message);
            } catch (IOException e) {
                LOG.debug("Cannot send {} to the driver", message, e);
            }
        }
    }

    private static final CompletableFuture<Services> SERVICES = new CompletableFuture<>();

    private final ExecutorFolders folders = new ExecutorFolders();
    private final Queue<ProbeResult> probes = new ConcurrentLinkedQueue<>();
    private final Map<Thread, Long> attemptsByThread = new ConcurrentHashMap<>();
    private final AtomicBoolean taskStarted = new AtomicBoolean();
    private final ExecutorService threads = Executors.newCachedThreadPool(
            new ThreadFactoryBuilder().setNameFormat("agent-%d").setDaemon(true).build());
    private volatile ShuffleFolders shuffleFolders = new ShuffleFolders(List.of());
    /** Null until {@link #init}, which Spark calls before it starts a task. */
    private volatile ScratchSweeper sweeper;

    private volatile boolean stopped;
    private volatile boolean siteHasWork;

    /** Waits until this executor has been admitted, since Spark may send it tasks before that. */
    static Services services() {
        return SERVICES.join();
    }

    @Override
    public void init(PluginContext driver, Map<String, String> unused) {
        // With the shuffle service, finished maps outlive their executor: none of four ran again after a kill. The time
        // that this saves was not measured. It is off since the provider must run the service.
        // Turn it on with dynamic allocation, or where executors are often killed. See journal/shuffle-service.md.
        sweeper = new ScratchSweeper(folders, driver.conf().getBoolean("spark.shuffle.service.enabled", false));
        // The embedded executor has the driver's block manager.
        if (!driver.executorID().equals("driver")) {
            SparkPorts.guardBlocks();
        }
        threads.execute(() -> {
            try {
                live(driver);
                if (stopped) {
                    return;
                }
                LOG.warn("This executor ends, because it cannot run a task or cannot stop one");
            } catch (Exception | Error e) {
                LOG.error("This executor cannot run tasks", e);
            }
            Runtime.getRuntime().halt(EXIT_CODE);
        });
    }

    /** Returns when this executor should end. */
    private void live(PluginContext driver) throws Exception {
        Path scratch = scratch(driver);
        Object answer = driver.ask(new Messages.Hello(driver.executorID()));
        for (int polls = 0; answer instanceof Messages.Refused; polls++) {
            checkState(polls < MOST_STARTING_POLLS, "Spark has not told the driver of this executor");
            Thread.sleep(STARTING_POLL_MILLIS);
            answer = driver.ask(new Messages.Hello(driver.executorID()));
        }
        Messages.Welcome welcome = (Messages.Welcome) answer;
        String name = driver.conf()
                .get(SparkSettings.MACHINE_NAME, System.getenv().getOrDefault("QUORATE_MACHINE", welcome.host()));
        MachineInfo machine = new MachineInfo(driver.executorID(), name, welcome.host(), welcome.cores());
        TaskRunner taskRunner = new TaskRunner(welcome.settings(), scratch);
        Optional<ShuffleServiceProbe> shuffleService = ShuffleServiceProbe.of(driver.conf(), welcome.host());
        List<Path> outlastingTasks = Stream.concat(
                        shuffleFolders.folders().stream(), Stream.of(TaskRunner.setAsideIn(scratch)))
                .toList();
        Services services = new Services(
                driver,
                machine,
                taskRunner,
                new ScratchDisk(scratch),
                new ScratchSyncs(outlastingTasks, threads, ScratchSyncs::syncFile),
                // A reduce holds no output, so its input can have that memory.
                new FetchedGroups(machine.cores(), taskRunner.heldOutputBytes(machine)),
                threads,
                new AtomicBoolean(),
                new AtomicInteger(),
                new AtomicReference<>(List.of()));
        while (!stopped && !taskRunner.needsRestart()) {
            answer = heartbeat(services);
            checkState(!(answer instanceof Messages.GivenUp), "it was silent for too long, and has been given up");
            if (answer instanceof Messages.HeartbeatAnswer orders) {
                Heartbeat.Reply reply = orders.reply();
                if (reply.restart()) {
                    return;
                }
                taskRunner.handle(reply.driverStatus());
                services.alarms().set(reply.alarms());
                siteHasWork = reply.siteHasWork();
                services.stoppedRuns().set(reply.stoppedRuns());
                sweeper.heard(
                        orders.deletedShuffles(),
                        runs -> ((Messages.ObsoleteRuns) services.ask(new Messages.FilesFound(runs))).runs(),
                        threads);
                if (reply.probe()) {
                    threads.execute(() -> probes.add(welcome.keyProbe().before(() -> probe(services, shuffleService))));
                }
                if (reply.admitted() && SERVICES.complete(services)) {
                    threads.execute(() -> warmUp(taskRunner, machine, welcome.warmUpJobs()));
                }
            }
            Thread.sleep(DriverStatus.HEARTBEAT_MILLIS);
        }
    }

    private Object heartbeat(Services services) {
        try {
            List<ProbeResult> ended = List.copyOf(probes);
            Object reply = services.ask(new Heartbeat(
                    services.machine(),
                    taskStarted.getAndSet(false) || !attemptsByThread.isEmpty(),
                    services.taskRunner().takeProgress(),
                    services.taskFailed().getAndSet(false),
                    ended));
            ended.forEach(unused -> probes.remove());
            return reply;
        } catch (IOException | OutOfMemoryError e) {
            // Spark ends an executor whose driver is really gone.
            LOG.debug("The driver did not answer a heartbeat", e);
            return new Messages.Refused();
        }
    }

    private ProbeResult probe(Services services, Optional<ShuffleServiceProbe> shuffleService) {
        try {
            return shuffleFolders
                    .probe()
                    .or(() -> shuffleService.flatMap(ShuffleServiceProbe::probe))
                    .orElseGet(() -> services.taskRunner().probe(services.machine()));
        } catch (RuntimeException | Error e) {
            LOG.warn("A probe broke down", e);
            return new ProbeResult(ProbeResult.Finding.FAILED, "a test job broke down; see the executor's log");
        }
    }

    /** Gets the kernel compiled while the site has no work, so that a standby does not start cold. */
    private void warmUp(TaskRunner taskRunner, MachineInfo machine, int jobs) {
        BooleanSupplier mustGiveWay = () -> siteHasWork || taskRunner.isBusy();
        try {
            for (int job = 0; job < jobs; job++) {
                while (mustGiveWay.getAsBoolean()) {
                    Thread.sleep(DriverStatus.HEARTBEAT_MILLIS);
                }
                if (!taskRunner.warmUp(job, job == jobs - 1, machine, mustGiveWay)) {
                    return;
                }
            }
        } catch (InterruptedException e) {
            LOG.debug("The warm-up was interrupted", e);
        }
    }

    @Override
    public void onTaskStart() {
        long attempt = TaskContext.get().taskAttemptId();
        attemptsByThread.put(Thread.currentThread(), attempt);
        sweeper.attemptStarted(attempt);
        taskStarted.set(true);
        shuffleFolders.restore();
    }

    @Override
    public void onTaskSucceeded() {
        taskEnded(false);
    }

    private void taskEnded(boolean failed) {
        Optional.ofNullable(attemptsByThread.remove(Thread.currentThread()))
                .ifPresent(attempt -> sweeper.attemptEnded(attempt, failed));
    }

    @Override
    public void onTaskFailed(TaskFailedReason reason) {
        taskEnded(true);
        if (reason instanceof FetchFailed failure) {
            // Spark names a shuffle file after the attempt that wrote it.
            PairedRdd.runsOf(failure.mapId()).forEach(run -> services().tell(new Messages.FetchFailed(run)));
        } else if (reason instanceof ExceptionFailure) {
            services().taskFailed().set(true);
        }
    }

    /** A folder for spills and jars on Spark's own disks, which a standalone worker and YARN name in variables. */
    private Path scratch(PluginContext driver) throws IOException {
        String disks = Stream.of("SPARK_EXECUTOR_DIRS", "LOCAL_DIRS", "SPARK_LOCAL_DIRS")
                .map(System::getenv)
                .filter(Objects::nonNull)
                .findFirst()
                .orElseGet(() -> driver.conf().get("spark.local.dir"));
        List<Path> roots =
                Splitter.onPattern("[,:]").splitToStream(disks).map(Path::of).toList();
        folders.claimUnclaimed(roots, ManagementFactory.getRuntimeMXBean().getStartTime());
        List<Path> own = folders.own();
        sweeper.deleteUnservedOrphans();
        shuffleFolders = ShuffleFolders.of(own, roots);
        return own.isEmpty() ? folders.createOn(roots.get(0)) : own.get(0).resolve("quorate");
    }

    @Override
    public void shutdown() {
        stopped = true;
    }
}
