package io.quorate.engine.machine;

import io.quorate.engine.shuffle.BlockStore;
import io.quorate.engine.work.Assignment;
import io.quorate.engine.work.Audit;
import io.quorate.engine.work.Bundle;
import io.quorate.engine.work.Machine;
import io.quorate.engine.work.Orders;
import io.quorate.engine.work.Outcome;
import io.quorate.engine.work.Probe;
import io.quorate.engine.work.Report;
import io.quorate.engine.work.Scene;
import io.quorate.engine.work.SurveyStep;
import io.quorate.protocol.wire.Attempt;
import io.quorate.protocol.wire.FailureKind;
import io.quorate.store.Store;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * All that one executor does with its assignments. A job's code runs on a thread of its own while
 * the caller's thread watches, so a task that never returns still gets an answer and gives its core back.
 * Thread-safe.
 */
public final class Workshop {
    private static final Logger LOG = LoggerFactory.getLogger(Workshop.class);

    private static final long WATCH_MILLIS = 100;
    // Ten seconds for cancelled work to notice. After that its thread counts as a runaway.
    private static final int GRACE_PULSES = 20;

    // However strict an operator is with jobs, a busy machine may need this long to start a JVM or sync a file.
    private static final long LEAST_SITE_LIMIT_SECONDS = 60;

    // Longer than an ordinary stutter, and shorter than other sites wait for a vote.
    private static final long OVERRUN_MILLIS = 1_000;

    private final MachineSettings settings;
    private final BlockStore blocks;
    private final LocalJobs jobs;
    private final ChildPool children;
    private final Store store;
    private final Surveyor surveyor;
    private final Rehearsal rehearsal;
    private final Prober prober;
    private final AtomicInteger surveySteps = new AtomicInteger();
    private final AtomicBoolean progressed = new AtomicBoolean();
    private final ExecutorService threads = Executors.newCachedThreadPool(new TaskThreads());
    /** The serial of the job, by bundle, for every bundle that has ended here and may have a file. */
    private final Map<Long, Integer> shuffleFiles = new ConcurrentHashMap<>();
    /** For how many pulses each abandoned bundle has run on. */
    private final Map<Future<?>, Integer> abandoned = new ConcurrentHashMap<>();

    private final Map<Long, Watch> running = new ConcurrentHashMap<>();
    private volatile Orders orders = Orders.NONE;
    private volatile int cores = 1;
    private Future<?> sweep = CompletableFuture.completedFuture(null);

    public Workshop(MachineSettings settings, BlockStore blocks, Path scratch) throws IOException {
        MachineSettings.pinLocaleAndTimeZone();
        this.store = settings.openStore();
        this.settings = settings;
        this.blocks = blocks;
        this.jobs = new LocalJobs(store, scratch);
        this.children = new ChildPool(settings, jobs, scratch);
        this.surveyor = new Surveyor(store);
        this.rehearsal = new Rehearsal(blocks, scratch.resolve("rehearsal"));
        this.prober = new Prober(store, blocks, scratch.resolve("probe"));
    }

    /**
     * Returns when the work is done, has hung, or is no longer wanted.
     *
     * @param isUnwanted whether the driver has given up on the assignment
     */
    public Report perform(Assignment assignment, BooleanSupplier isUnwanted) throws InterruptedException {
        cores = assignment.machine().cores();
        if (assignment.work() instanceof SurveyStep step) {
            surveySteps.incrementAndGet();
            try {
                return surveyor.perform(step);
            } finally {
                surveySteps.decrementAndGet();
            }
        }
        if (assignment.work() instanceof Probe) {
            return prober.probe(assignment.machine());
        }
        if (assignment.work() instanceof Audit audit) {
            return Auditor.audit(blocks, audit);
        }
        if (assignment.work() instanceof Scene scene) {
            return rehearsal.play(scene, assignment.machine(), isUnwanted);
        }
        Bundle bundle = (Bundle) assignment.work();
        BooleanSupplier isCancelled =
                () -> isUnwanted.getAsBoolean() || orders.isClosed(bundle.job().serial());
        return isCancelled.getAsBoolean() ? new Report.Skipped() : new Watch(assignment, bundle).run(isCancelled);
    }

    /** As above, for a bundle whose input and output Spark shuffles. It returns only a hang or a breakdown. */
    public Report perform(Assignment assignment, BooleanSupplier isUnwanted, TaskStreams streams)
            throws InterruptedException {
        cores = assignment.machine().cores();
        Bundle bundle = (Bundle) assignment.work();
        Watch watch = new Watch(assignment, bundle);
        watch.streams = Optional.of(streams);
        return watch.run(
                () -> isUnwanted.getAsBoolean() || orders.isClosed(bundle.job().serial()));
    }

    /** How much output a run may hold in memory: an eighth of a core's share of the heap. */
    public long heldOutputBytes(Machine machine) {
        return BundleRun.shareBytes(machine) / 8;
    }

    /** Called by one thread, after each pulse. Never waits for a disk, lest the machine seem silent. */
    public void obey(Orders latest) {
        orders = latest;
        abandoned.keySet().removeIf(Future::isDone);
        abandoned.replaceAll((work, pulses) -> Math.min(GRACE_PULSES, pulses + 1));
        if (sweep.isDone()) {
            sweep = threads.submit(() -> deleteFilesOfClosedJobs(latest));
        }
    }

    private void deleteFilesOfClosedJobs(Orders latest) {
        shuffleFiles.forEach((bundle, serial) -> {
            if (latest.isClosed(serial)) {
                blocks.delete(serial, bundle);
                shuffleFiles.remove(bundle);
            }
        });
        children.forget(latest::isClosed);
        try {
            jobs.forget(latest::isClosed);
        } catch (IOException e) {
            LOG.debug("A closed job's scratch folder is still in use, and will be deleted later", e);
        }
    }

    /**
     * Java cannot stop a thread, so only a new JVM gets rid of a runaway. That loses this machine's
     * shuffle files, and so waits until it has none, or until the runaways could fill its cores twice.
     */
    public boolean needsRestart() {
        long runaways = abandoned.values().stream()
                .filter(pulses -> pulses >= GRACE_PULSES)
                .count();
        return runaways > 2L * cores || (runaways > 0 && shuffleFiles.isEmpty() && running.isEmpty());
    }

    /** Whether a core is held by work that may rightly take long: a task under its time limit, or a survey. */
    public boolean isBusy() {
        return !running.isEmpty() || surveySteps.get() > 0;
    }

    /** Whether any task has made progress since this was last asked. */
    public boolean takeProgress() {
        return progressed.getAndSet(false);
    }

    /** By assignment, each task that has run so far past its bundle's time box that the rest should not wait for it. */
    public Map<Long, Integer> overrunningTasks() {
        Map<Long, Integer> tasks = new HashMap<>();
        running.forEach((id, watch) -> {
            if (watch.isOverrunning()) {
                tasks.put(id, watch.progress.task());
            }
        });
        return tasks;
    }

    private boolean isSilent(Machine holder) {
        return orders.silentExecutors().contains(holder.executor());
    }

    private final class Watch {
        private final Assignment assignment;
        private final Bundle bundle;
        private final Progress progress = new Progress();
        private final long startNanos = System.nanoTime();
        private final IsolatingComputer computer;
        private final KernelComputer inThisJvm = new KernelComputer(store, jobs, settings.compress());
        private final BundleRun tasks;
        private final AtomicReference<Thread> worker = new AtomicReference<>();
        private Optional<TaskStreams> streams = Optional.empty();

        Watch(Assignment assignment, Bundle bundle) {
            this.assignment = assignment;
            this.bundle = bundle;
            this.computer = new IsolatingComputer(
                    inThisJvm,
                    children,
                    jobs.of(bundle.job()),
                    assignment.machine().cores(),
                    bundle.probation());
            this.tasks = new BundleRun(assignment, blocks, computer, progress, Workshop.this::isSilent);
            progress.start(bundle.tasks().get(0));
        }

        Report run(BooleanSupplier isCancelled) throws InterruptedException {
            running.put(assignment.id(), this);
            Future<Report> work = threads.submit(this::work);
            try {
                return await(work, isCancelled);
            } catch (ExecutionException e) {
                return brokeDown(e.getCause());
            } finally {
                if (!work.isDone()) {
                    progress.cancel();
                    computer.killChild();
                    interruptWorker();
                    abandoned.put(work, 0);
                }
                running.remove(assignment.id());
            }
        }

        boolean isOverrunning() {
            long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
            return bundle.tasks().size() > 1 && elapsedMillis > bundle.timeBoxMillis() + OVERRUN_MILLIS;
        }

        private Report work() throws IOException {
            worker.set(Thread.currentThread());
            try (inThisJvm) {
                return streams.isEmpty()
                        ? tasks.run()
                        : new StreamedRun(tasks, computer, progress, streams.get()).run(bundle.tasks());
            } finally {
                synchronized (this) {
                    worker.set(null);
                }
                shuffleFiles.put(assignment.id(), bundle.job().serial());
            }
        }

        private synchronized void interruptWorker() {
            if (worker.get() != null) {
                worker.get().interrupt();
            }
        }

        /** Time is counted in waits, not read from a clock, so that a paused machine finds no task hanging. */
        private Report await(Future<Report> work, BooleanSupplier isCancelled)
                throws InterruptedException, ExecutionException {
            boolean wasWaiting = false;
            for (long stillMillis = 0; stillMillis < TimeUnit.SECONDS.toMillis(limitSeconds(wasWaiting)); ) {
                try {
                    return work.get(WATCH_MILLIS, TimeUnit.MILLISECONDS);
                } catch (TimeoutException stillRunning) {
                    if (isCancelled.getAsBoolean()) {
                        return new Report.Skipped();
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
            return only(
                    wasWaiting || computer.confirmHang()
                            ? new Outcome.Fruitless(hang(wasWaiting))
                            : new Outcome.Suspect(progress.task()));
        }

        private long limitSeconds(boolean waitingForSite) {
            return Math.max(settings.taskLimitSeconds(), waitingForSite ? LEAST_SITE_LIMIT_SECONDS : 0);
        }

        private boolean isWaitingForSite() {
            return progress.isWaitingForSite()
                    || computer.child().filter(ChildComputer::isWaitingForSite).isPresent();
        }

        private Attempt hang(boolean waitingForSite) {
            TaskOrder order = tasks.orderFor(progress.task());
            String what = "no progress for " + limitSeconds(waitingForSite) + " s";
            if (waitingForSite) {
                return order.trouble("the store or the machine itself made " + what);
            }
            return order.failure(
                    FailureKind.FAILURE_KIND_HANG,
                    jobs.describeInput(order),
                    "The task made " + what + ".\n"
                            + computer.child().map(ChildComputer::explainHang).orElse(""));
        }

        private Report brokeDown(Throwable cause) {
            if (cause instanceof OutOfMemoryError && !bundle.probation()) {
                return only(new Outcome.Suspect(progress.task()));
            }
            LOG.warn("A bundle of job {} broke down", bundle.job().id(), cause);
            return only(new Outcome.Fruitless(tasks.orderFor(progress.task()).trouble(cause.toString())));
        }

        /** The bundle's other tasks run again, since its shuffle file was never finished. */
        private Report only(Outcome outcome) {
            return new Report.Ran(List.of(outcome), 0);
        }
    }
}
