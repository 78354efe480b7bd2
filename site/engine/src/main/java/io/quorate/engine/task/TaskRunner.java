package io.quorate.engine.task;

import com.google.protobuf.ByteString;
import io.quorate.engine.TaskHooks;
import io.quorate.engine.model.Assignment;
import io.quorate.engine.model.AttemptOutcome;
import io.quorate.engine.model.DriverStatus;
import io.quorate.engine.model.HashingResult;
import io.quorate.engine.model.HashingStep;
import io.quorate.engine.model.MachineInfo;
import io.quorate.engine.model.ProbeResult;
import io.quorate.engine.model.TaskBatch;
import io.quorate.engine.time.MachineClock;
import io.quorate.engine.time.RunClock;
import io.quorate.exchange.Exchange;
import io.quorate.protocol.wire.Attempt;
import io.quorate.protocol.wire.FailureKind;
import io.quorate.sandbox.ChildSandbox;
import io.quorate.store.Store;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * All that one executor runs: tasks, hashing, probes and warm-ups. A job's code runs on a thread of its own while
 * the caller's thread watches, so a task that never returns still gets an answer and gives its core back.
 * Thread-safe.
 */
public final class TaskRunner {
    private static final Logger LOG = LoggerFactory.getLogger(TaskRunner.class);

    private static final long WATCH_MILLIS = 100;
    // Ten seconds for cancelled work to notice. After that its thread counts as a runaway.
    private static final int GRACE_HEARTBEATS = 20;
    // The kernel notices within a few records that it was stopped, so a task that needs longer is busy with one record.
    private static final long STOP_SECONDS = 2;

    // However strict an operator is with jobs, a busy machine may need this long to start a JVM or sync a file.
    private static final long LEAST_SITE_LIMIT_SECONDS = 60;

    private final MachineSettings settings;
    private final LocalJobs jobs;
    private final ChildPool children;
    private final Store store;
    private final DatasetHasher hasher;
    private final JitWarmUp warmUp;
    private final Prober prober;
    private final SetAsideStore setAside;
    private final MachineClock clock;
    private final AtomicBoolean progressed = new AtomicBoolean();
    private final ExecutorService threads = Executors.newCachedThreadPool(new TaskThreads());
    /** The serials of the open jobs that have run here, whose outputs this executor may hold. */
    private final Set<Integer> jobsWithOutput = ConcurrentHashMap.newKeySet();
    /** For how many heartbeats each abandoned batch has run on. */
    private final Map<Future<?>, Integer> abandoned = new ConcurrentHashMap<>();

    private final AtomicInteger running = new AtomicInteger();
    private volatile DriverStatus driverStatus = DriverStatus.NONE;
    private volatile int cores = 1;
    private Future<?> sweep = CompletableFuture.completedFuture(null);
    private Future<?> sharing = CompletableFuture.completedFuture(null);

    /** @param blobsAtHand gives a blob that has its digest, or nothing if it must be read from the store */
    public TaskRunner(
            MachineSettings settings,
            Function<ByteString, Optional<ByteString>> blobsAtHand,
            Path scratch,
            Exchange exchange)
            throws IOException {
        MachineSettings.pinLocaleAndTimeZone();
        this.store = settings.openStore();
        this.settings = settings;
        this.jobs = new LocalJobs(store, blobsAtHand, scratch);
        this.children = new ChildPool(jobs, scratch);
        this.setAside = new SetAsideStore(exchange);
        this.clock = new MachineClock(() -> exchange.usage());
        this.hasher = new DatasetHasher(store);
        this.warmUp = new JitWarmUp(scratch.resolve("warm-up"));
        this.prober = new Prober(store, children, scratch.resolve("probe"));
    }

    /**
     * Returns when the tasks are done, have hung, or are no longer wanted. Each reports its own end to the streams.
     *
     * @return the outcome of a task that could not report, because it hung or its thread broke down
     */
    public Optional<AttemptOutcome> run(Assignment assignment, BooleanSupplier isUnwanted, TaskStreams streams)
            throws InterruptedException {
        cores = assignment.machine().cores();
        int serial = assignment.taskBatch().job().serial();
        return new Watch(assignment, streams).run(() -> isUnwanted.getAsBoolean() || driverStatus.isClosed(serial));
    }

    public HashingResult hash(HashingStep step) {
        running.incrementAndGet();
        try {
            return hasher.perform(step);
        } finally {
            running.decrementAndGet();
        }
    }

    public MachineClock clock() {
        return clock;
    }

    /** Whether a job's task is running, or a dataset is being hashed. */
    public boolean isBusy() {
        return running.get() > 0;
    }

    public ProbeResult probe(MachineInfo machine) {
        ProbeResult result = prober.probe(machine);
        return ChildTaskExecutor.sandboxOfThisHost() == ChildSandbox.NONE ? result.exposingStore() : result;
    }

    /** See {@link JitWarmUp#run}. */
    public boolean warmUp(int number, boolean isLast, MachineInfo machine, BooleanSupplier mustGiveWay) {
        if (isLast) {
            try {
                store.rehearseReading(mustGiveWay);
            } catch (IOException | RuntimeException e) {
                LOG.debug("The store is not warmed up", e);
            }
        }
        return warmUp.run(number, isLast, machine, mustGiveWay);
    }

    /** A disk is full, so the set-aside records make way. */
    public void diskIsFull(String description) {
        setAside.evictAll(description);
    }

    /** Called by one thread, after each heartbeat. Never waits for a disk, lest the machine seem silent. */
    public void handle(DriverStatus latest) {
        driverStatus = latest;
        abandoned.keySet().removeIf(Future::isDone);
        abandoned.replaceAll((work, heartbeats) -> Math.min(GRACE_HEARTBEATS, heartbeats + 1));
        if (sweep.isDone()) {
            sweep = threads.submit(() -> deleteFilesOfClosedJobs(latest));
        }
        if (sharing.isDone()) {
            sharing = threads.submit(() -> Autogroups.share(children.countBusy()));
        }
    }

    private void deleteFilesOfClosedJobs(DriverStatus latest) {
        jobsWithOutput.removeIf(latest::isClosed);
        setAside.sweep(latest);
        children.forget(latest::isClosed);
        try {
            jobs.forget(latest::isClosed);
        } catch (IOException e) {
            LOG.debug("A closed job's scratch folder is still in use, and will be deleted later", e);
        }
    }

    /**
     * Java cannot stop a thread, so only a new JVM gets rid of a runaway. That
     * loses the outputs that lie here. So it waits until their jobs are closed, or until the
     * runaways could fill its cores twice.
     */
    public boolean needsRestart() {
        long runaways = abandoned.values().stream()
                .filter(heartbeats -> heartbeats >= GRACE_HEARTBEATS)
                .count();
        return runaways > 2L * cores || (runaways > 0 && jobsWithOutput.isEmpty() && !isBusy());
    }

    /** Whether any task has made progress since this was last asked. */
    public boolean takeProgress() {
        return progressed.getAndSet(false);
    }

    private final class Watch {
        private final TaskBatch taskBatch;
        private final Progress progress = new Progress();
        private final IsolatingTaskExecutor taskExecutor;
        private final DirectTaskStore taskStore;
        private final SetAsideExecutor settingAside;
        private final TaskLoop tasks;
        private final AtomicReference<Thread> worker = new AtomicReference<>();

        Watch(Assignment assignment, TaskStreams streams) {
            this.taskBatch = assignment.taskBatch();
            this.taskStore = new DirectTaskStore(store, jobs, settings.compression(), streams.samples(), progress);
            if (assignment.outranked()) {
                taskStore.syncPartsAsTheyGrow();
            }
            this.taskExecutor = new IsolatingTaskExecutor(
                    new KernelTaskExecutor(taskStore, jobs, TaskHooks.INSTALLED),
                    taskStore,
                    children,
                    jobs.of(taskBatch.job()),
                    assignment.machine().cores(),
                    taskBatch);
            this.settingAside = new SetAsideExecutor(
                    taskExecutor, setAside, taskBatch.setAside(), assignment.owner(), assignment.id());
            this.tasks = new TaskLoop(taskBatch, assignment.machine(), settingAside, progress, streams);
            progress.start(taskBatch.tasks().get(0));
        }

        Optional<AttemptOutcome> run(BooleanSupplier isCancelled) throws InterruptedException {
            running.incrementAndGet();
            Future<Optional<AttemptOutcome>> work = threads.submit(this::work);
            try {
                return await(work, isCancelled);
            } catch (ExecutionException e) {
                return Optional.of(brokeDown(e.getCause()));
            } finally {
                if (!work.isDone()) {
                    progress.cancel();
                    taskExecutor.killChild();
                    settingAside.close();
                    interruptWorker();
                    abandoned.put(work, 0);
                    CompletableFuture.delayedExecutor(STOP_SECONDS, TimeUnit.SECONDS, threads)
                            .execute(() -> checkStopped(work));
                }
                running.decrementAndGet();
            }
        }

        /** Only a child JVM can be stopped for sure. In this one, each pause of the job would leave more threads behind. */
        private void checkStopped(Future<?> work) {
            if (!work.isDone()
                    && !progress.isWaitingForSite()
                    && !driverStatus.isClosed(taskBatch.job().serial())) {
                LOG.warn(
                        "Job {} moves to child JVMs, since a task that was stopped runs on",
                        taskBatch.job().id());
                taskExecutor.leaveSharedJvm();
            }
        }

        private Optional<AttemptOutcome> work() throws IOException {
            worker.set(Thread.currentThread());
            try (RunClock unused = progress.measuredBy(clock.start(taskBatch));
                    taskStore;
                    settingAside) {
                tasks.run();
                return Optional.empty();
            } finally {
                synchronized (this) {
                    worker.set(null);
                }
                jobsWithOutput.add(taskBatch.job().serial());
            }
        }

        private synchronized void interruptWorker() {
            if (worker.get() != null) {
                worker.get().interrupt();
            }
        }

        /** Time is counted in waits, not read from a clock, so that a paused machine finds no task hanging. */
        private Optional<AttemptOutcome> await(Future<Optional<AttemptOutcome>> work, BooleanSupplier isCancelled)
                throws InterruptedException, ExecutionException {
            boolean wasWaiting = false;
            for (long stillMillis = 0; stillMillis < TimeUnit.SECONDS.toMillis(limitSeconds(wasWaiting)); ) {
                try {
                    return work.get(WATCH_MILLIS, TimeUnit.MILLISECONDS);
                } catch (TimeoutException stillRunning) {
                    if (isCancelled.getAsBoolean()) {
                        return Optional.empty();
                    }
                    // The time that the store took is not held against the job once it has answered.
                    boolean waiting = isWaitingForSite();
                    boolean moved = progress.hasMovedSinceLastAsked() || waiting != wasWaiting;
                    if (moved) {
                        progressed.set(true);
                    }
                    stillMillis = moved ? 0 : stillMillis + WATCH_MILLIS;
                    wasWaiting = waiting;
                }
            }
            return Optional.of(
                    wasWaiting || taskExecutor.confirmHang()
                            ? new AttemptOutcome.Failed(hang(wasWaiting))
                            : new AttemptOutcome.Unconfirmed());
        }

        private long limitSeconds(boolean waitingForSite) {
            return Math.max(settings.taskLimitSeconds(), waitingForSite ? LEAST_SITE_LIMIT_SECONDS : 0);
        }

        private boolean isWaitingForSite() {
            return progress.isWaitingForSite()
                    || taskExecutor
                            .child()
                            .filter(ChildTaskExecutor::isWaitingForSite)
                            .isPresent();
        }

        private Attempt hang(boolean waitingForSite) {
            TaskSpec spec = tasks.specFor(progress.task());
            String what = "no progress for " + limitSeconds(waitingForSite) + " s";
            if (waitingForSite) {
                return spec.trouble("the store or the machine itself made " + what);
            }
            return spec.failure(
                    FailureKind.FAILURE_KIND_HANG,
                    jobs.describeInput(spec),
                    "The task made " + what + ".\n"
                            + taskExecutor
                                    .child()
                                    .map(ChildTaskExecutor::explainHang)
                                    .orElse(""));
        }

        private AttemptOutcome brokeDown(Throwable cause) {
            if (cause instanceof OutOfMemoryError && !taskBatch.isolated()) {
                return new AttemptOutcome.Unconfirmed();
            }
            LOG.warn("A batch of job {} broke down", taskBatch.job().id(), cause);
            return tasks.specFor(progress.task()).troubleFrom(cause);
        }
    }
}
