package io.quorate.engine.spark;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Splitter;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.quorate.engine.model.DriverStatus;
import io.quorate.engine.model.HashingResult;
import io.quorate.engine.model.HashingStep;
import io.quorate.engine.model.MachineInfo;
import io.quorate.engine.model.ProbeResult;
import io.quorate.engine.plan.Heartbeat;
import io.quorate.engine.task.ScratchDisk;
import io.quorate.engine.task.TaskRunner;
import io.quorate.engine.time.RunClock;
import io.quorate.engine.time.Timed;
import io.quorate.exchange.Exchange;
import io.quorate.exchange.Share;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.apache.spark.ExceptionFailure;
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

    /** A job has one for each round and scan at a time. */
    private static final int MOST_SNAPSHOTS = 64;

    /** What the Spark tasks of one executor share. */
    record Services(
            PluginContext driver,
            MachineInfo machine,
            TaskRunner taskRunner,
            ScratchDisk scratch,
            Exchange exchange,
            EarlyCopying copying,
            Cache<Long, Messages.Holders> holdersBySnapshot,
            ExecutorService threads,
            AtomicBoolean taskFailed,

            AtomicReference<List<Long>> stoppedRuns) {
        /** The executor's reduces share one answer. */
        Messages.Holders holders(long snapshot) throws IOException {
            try {
                return holdersBySnapshot.get(snapshot, () -> {
                    if (ask(new Messages.HoldersWanted(snapshot)) instanceof Messages.Holders holders) {
                        return holders;
                    }
                    throw new IOException("the driver no longer wants this run");
                });
            } catch (ExecutionException e) {
                throw new IOException(e.getCause());
            }
        }

        /** Spark returns the result, so no other message follows that could take the reading along. */
        HashingResult hash(String root, HashingStep step) {
            try (RunClock unused = taskRunner.clock().start(root, step)) {
                return taskRunner.hash(step);
            } finally {
                try {
                    if (taskRunner.clock().attachTo(null, machine) instanceof Timed reading) {
                        driver.send(reading);
                    }
                } catch (IOException e) {
                    LOG.debug("The driver has not heard how long a step took", e);
                }
            }
        }

        void tell(Object message) throws IOException {
            driver.send(taskRunner.clock().attachTo(message, machine));
        }

        Object ask(Object message) throws IOException {
            try {
                return driver.ask(taskRunner.clock().attachTo(message, machine));
            } catch (Exception e) {
                throw new IOException("the driver did not answer", e);
            }
        }
    }

    private static final CompletableFuture<Services> SERVICES = new CompletableFuture<>();

    private static final Slots SLOTS = new Slots();

    private final ExecutorFolders folders = new ExecutorFolders();
    private final Queue<ProbeResult> probes = new ConcurrentLinkedQueue<>();
    private final Set<Thread> sparkTasks = ConcurrentHashMap.newKeySet();
    private final AtomicBoolean taskStarted = new AtomicBoolean();
    private final ExecutorService threads = Executors.newCachedThreadPool(
            new ThreadFactoryBuilder().setNameFormat("agent-%d").setDaemon(true).build());

    private volatile boolean stopped;
    private volatile boolean siteHasWork;

    /** Waits until this executor has been admitted, since Spark may send it tasks before that. */
    static Services services() {
        return SERVICES.join();
    }

    static Slots slots() {
        return SLOTS;
    }

    @Override
    public void init(PluginContext driver, Map<String, String> unused) {

        // The embedded executor has the driver's block manager.
        if (!driver.executorID().equals("driver")) {
            SparkPorts.guardBlocks();
        }
        keepAlive(() -> live(driver));
    }

    private interface Loop {
        void run() throws Exception;
    }

    /** The executor cannot do without this loop, and ends with it. */
    private void keepAlive(Loop loop) {
        threads.execute(() -> {
            try {
                loop.run();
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
        List<Path> disks = disks(driver);
        disks.forEach(ExecutorFolders::pinSparksFolders);
        Path scratch = folders.createOn(disks.get(0)).resolve("tasks");
        if (!driver.executorID().equals("driver")) {
            CompilerDirectives.add(scratch.getParent());
        }
        folders.orphans().forEach(ExecutorFolders::delete);
        Object answer = driver.ask(new Messages.Hello(driver.executorID()));
        for (int polls = 0; answer instanceof Messages.Refused; polls++) {
            checkState(polls < MOST_STARTING_POLLS, "Spark has not told the driver of this executor");
            Thread.sleep(STARTING_POLL_MILLIS);
            answer = driver.ask(new Messages.Hello(driver.executorID()));
        }
        Messages.Welcome welcome = (Messages.Welcome) answer;
        ExchangeFolders exchangeFolders =
                new ExchangeFolders(disks, welcome.settings().owner());
        List<Path> ownFolders = exchangeFolders.own();
        String name = driver.conf()
                .get(SparkSettings.MACHINE_NAME, System.getenv().getOrDefault("QUORATE_MACHINE", welcome.host()));
        Exchange exchange = ExecutorExchange.start(driver, welcome, ownFolders, snapshot -> shareOf(driver, snapshot));
        MachineInfo machine =
                new MachineInfo(driver.executorID(), name, welcome.host(), welcome.cores(), exchange.holder());
        TaskRunner taskRunner = new TaskRunner(
                welcome.settings(),
                welcome.settings().hasLocalStore() ? digest -> Optional.empty() : new DriverBlobs(driver),
                scratch,
                exchange);
        Services services = new Services(
                driver,
                machine,
                taskRunner,
                new ScratchDisk(scratch),
                exchange,
                new EarlyCopying(),
                CacheBuilder.newBuilder()
                        .concurrencyLevel(1)
                        .maximumSize(MOST_SNAPSHOTS)
                        .build(),
                threads,
                new AtomicBoolean(),
                new AtomicReference<>(List.of()));
        ScratchSweeper sweeper = new ScratchSweeper(folders, exchangeFolders, services);
        if (!exchange.outputs().isEmpty()) {
            services.ask(new Messages.OutputsFound(machine, exchange.outputs()));
        }
        while (!stopped && !taskRunner.needsRestart()) {
            answer = heartbeat(services);
            checkState(!(answer instanceof Messages.GivenUp), "it was silent for too long, and has been given up");
            if (answer instanceof Heartbeat.Reply reply) {
                if (reply.restart()) {
                    return;
                }
                taskRunner.handle(reply.driverStatus());

                siteHasWork = reply.siteHasWork();
                services.stoppedRuns().set(reply.stoppedRuns());
                sweeper.heard(reply.obsolescence(), siteHasWork);
                services.copying().heard(reply.copyPlan(), reply.driverStatus(), services);
                if (reply.probe()) {
                    threads.execute(() -> probes.add(welcome.keyProbe().before(() -> probe(services, ownFolders))));
                }
                if (reply.admitted() && SERVICES.complete(services)) {
                    keepAlive(() -> SLOTS.dispatch(services));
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
                    taskStarted.getAndSet(false) || !sparkTasks.isEmpty(),
                    services.taskRunner().takeProgress(),
                    services.taskFailed().getAndSet(false),
                    ended,
                    SLOTS.takeWaits()));
            ended.forEach(unused -> probes.remove());
            return reply;
        } catch (IOException | OutOfMemoryError e) {
            // Spark ends an executor whose driver is really gone.
            LOG.debug("The driver did not answer a heartbeat", e);
            return new Messages.Refused();
        }
    }

    private static Optional<Share> shareOf(PluginContext driver, long snapshot) throws IOException {
        try {
            return driver.ask(new Messages.ShareWanted(snapshot, driver.executorID())) instanceof Share share
                    ? Optional.of(share)
                    : Optional.empty();
        } catch (Exception e) {
            throw new IOException("the driver did not answer", e);
        }
    }

    private ProbeResult probe(Services services, List<Path> ownFolders) {
        try {
            return ExecutorExchange.probe(ownFolders)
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
        sparkTasks.add(Thread.currentThread());
        taskStarted.set(true);
    }

    @Override
    public void onTaskSucceeded() {
        sparkTasks.remove(Thread.currentThread());
    }

    @Override
    public void onTaskFailed(TaskFailedReason reason) {
        sparkTasks.remove(Thread.currentThread());
        if (reason instanceof ExceptionFailure) {
            services().taskFailed().set(true);
        }
    }

    /** Spark's own disks, which a standalone worker and YARN name in variables. */
    private static List<Path> disks(PluginContext driver) {
        String disks = Stream.of("SPARK_EXECUTOR_DIRS", "LOCAL_DIRS", "SPARK_LOCAL_DIRS")
                .map(System::getenv)
                .filter(Objects::nonNull)
                .findFirst()
                .orElseGet(() -> driver.conf().get("spark.local.dir"));
        return Splitter.onPattern("[,:]").splitToStream(disks).map(Path::of).toList();
    }

    @Override
    public void shutdown() {
        stopped = true;
    }
}
