package io.quorate.engine;

import com.google.common.base.Ticker;
import com.google.protobuf.ByteString;
import io.quorate.engine.ControlServer.Connection;
import io.quorate.engine.model.Assignment;
import io.quorate.engine.model.DriverStatus;
import io.quorate.engine.model.HashingResult;
import io.quorate.engine.model.HashingStep;
import io.quorate.engine.plan.JobStages;
import io.quorate.engine.plan.Planner;
import io.quorate.engine.plan.PlannerEffects;
import io.quorate.engine.plan.PreparationJob;
import io.quorate.engine.spark.DriversStore;
import io.quorate.engine.spark.DynamicAllocation;
import io.quorate.engine.spark.SparkDriver;
import io.quorate.engine.task.DatasetHasher;
import io.quorate.protocol.model.Priority;
import io.quorate.protocol.model.Stripes;
import io.quorate.protocol.wire.ChecksumFiles;
import io.quorate.protocol.wire.Checksummed;
import io.quorate.protocol.wire.EngineCommand;
import io.quorate.protocol.wire.EngineEvent;
import io.quorate.protocol.wire.OpenJob;
import io.quorate.protocol.wire.RunTasks;
import io.quorate.protocol.wire.Specification;
import io.quorate.protocol.wire.SurveyFiles;
import io.quorate.protocol.wire.Surveyed;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.SecureRandom;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Joins the coordinator, the {@link Planner} and Spark. */
final class Engine implements ControlServer.Listener, SparkDriver.Owner {
    private static final Logger LOG = LoggerFactory.getLogger(Engine.class);

    /** A cold name node takes over 5 s to place the splits. Maps that start without knowing lose far more than that. */
    private static final long LOCATING_SECONDS = 30;

    private final EngineProperties settings;
    private final Planner planner;
    private final CrashMarkers markers;
    private final KeptListFile keptList;
    private final ExpectedPriority expected;
    private final SplitLocator locator;
    private final Preparer preparer;
    private final SmallBlobs blobs;
    private final boolean warmsUp;
    private final DriversStore driversStore = new OwnStore();
    private final Map<Long, Assignment> markedRuns = new HashMap<>();

    /** Null while Spark starts, when executors may call already. */
    private final SparkDriver spark;

    private Optional<Connection> coordinator = Optional.empty();
    private Set<String> loggedAsSilent = Set.of();
    private List<String> loggedAsSlow = List.of();
    private int coresAtLastTick;
    private int rehearsedCores;

    Engine(EngineProperties settings, WorkDirectory work) throws IOException {
        this.settings = settings;
        this.planner = new Planner(
                new DynamicAllocation(settings).demand(),
                settings.machinesPerSpeculation(),
                settings.keeping(),
                new SecureRandom().nextLong());
        planner.feeds().copy(settings.copiesEarly());
        this.keptList = new KeptListFile(
                work.keptList(), KeptListFile.contextOf(settings.machineSettings()), ForkJoinPool.commonPool());
        keptList.read().ifPresent(planner.kept()::restore);
        planner.kept().setTime(System.currentTimeMillis());
        this.markers = new CrashMarkers(work.markers());
        this.expected = new ExpectedPriority(work.highMarker());
        this.locator = new SplitLocator(settings.machineSettings());
        this.blobs = new SmallBlobs(() -> locator.store().blobs());
        this.preparer = new Preparer(this, locator, new EarlyListings(driversStore, Ticker.systemTicker()));
        this.warmsUp = settings.warmUpJobs() > 0
                && new DynamicAllocation(settings).demand().isEmpty();
        if (storeHasHosts() && settings.warmUpJobs() > 0) {
            locator.openStoreSoon();
        }
        this.spark = new SparkDriver(settings, work.scratch(), this);
    }

    /** Returns only when a new engine would do better, with the reason. */
    String run() throws InterruptedException {
        while (!spark.isStopped()) {
            Thread.sleep(DriverStatus.HEARTBEAT_MILLIS);
            act(this::tick);
            if (decide(Planner::isDeserted).orElse(false)) {
                return "Spark has long given the engine no machine, or its idle machines no task";
            }
        }
        return "Spark has stopped";
    }

    private void tick() {
        planner.kept().setTime(System.currentTimeMillis());
        Set<String> silent = spark.watchSilentExecutors(planner);
        if (!silent.equals(loggedAsSilent)) {
            loggedAsSilent = silent;
            LOG.info("Executors that are silent: {}", silent);
        }

        planner.tick();

        if (!keptList.isWriting()) {
            planner.kept().takeList().ifPresent(keptList::write);
        }
        if (!planner.slowHolders().equals(loggedAsSlow)) {
            loggedAsSlow = planner.slowHolders();
            LOG.info("Machines that get no task, since reduces wait for their outputs: {}", loggedAsSlow);
        }
        if (planner.awaitsExecutor()) {
            spark.requestExecutor(planner.cores());
        }
        if (planner.doubtsScheduler()) {
            spark.probeScheduler();
        }
        rehearseIfIdle();
    }

    /** Once no further machine has joined for a tick. */
    private void rehearseIfIdle() {
        if (warmsUp && planner.cores() == coresAtLastTick && planner.cores() > rehearsedCores) {
            rehearsedCores = planner.cores();
            if (!planner.hasWork()) {
                spark.rehearse(rehearsedCores);
            }
        }
        coresAtLastTick = planner.cores();
    }

    @Override
    public synchronized <T> Optional<T> decide(Function<Planner, T> decision) {
        // The markers must stay as they are, since the task that stopped Spark may be among them.
        if (spark != null && spark.isStopped()) {
            return Optional.empty();
        }
        try {
            planner.setHashing(spark != null && spark.isHashing());
            T result = decision.apply(planner);
            PlannerEffects effects = planner.step();
            planner.openJobs().forEach(job -> lookUp(job, job.batching().takeDue()));
            if (planner.kept().takeVoid()) {
                keptList.remove();
            }
            effects.events().built().forEach(Engine::log);
            coordinator.ifPresent(connection -> connection.send(effects.events()));
            effects.slots().forEach(request -> spark.submit(request));
            effects.endedRuns()
                    .forEach(run -> Optional.ofNullable(markedRuns.remove(run)).ifPresent(markers::clear));
            return Optional.of(result);
        } catch (IOException e) {
            Main.halt("The list of prepared maps names one that is in doubt, and cannot be removed", e);
            throw new UncheckedIOException(e);
        } catch (RuntimeException | Error e) {
            Main.halt("The engine broke", e);
            throw e;
        }
    }

    void act(Runnable action) {
        decide(unused -> {
            action.run();
            return true;
        });
    }

    void send(EngineEvent event) {
        log(event);
        coordinator.ifPresent(connection -> connection.send(List.of(event)));
    }

    private static void log(EngineEvent event) {
        if (event.hasMachines()) {
            LOG.info("Machines alive: {}", event.getMachines().getNamesList());
        } else if (event.hasMended()) {
            LOG.warn(
                    "Task {} of job {} runs again: {}{}",
                    event.getMended().getTask(),
                    event.getMended().getJobId(),
                    event.getMended().getMachineWithDiskError().replaceFirst(".+", "a disk of $0 failed it: "),
                    event.getMended().getDescription());
        } else if (event.hasMachineProblems()) {
            LOG.warn(
                    "Machines that cannot run a task: {}",
                    event.getMachineProblems().getByNameMap());
        }
    }

    void run(RunTasks request) {
        planner.run(request);
        if (storeHasHosts()) {
            planner.find(request.getJobId()).ifPresent(job -> locate(job, request.getTasksList(), request.getAgain()));
        }
    }

    private boolean storeHasHosts() {
        return !settings.isEmbedded() && !settings.machineSettings().hasLocalStore();
    }

    private void locate(JobStages job, List<Integer> tasks, boolean again) {
        Stripes stripes = job.job().stripes();
        BitSet asked = new BitSet();
        for (int task : tasks) {
            if (stripes.contains(task)
                    && stripes.taskInStripe(task) < stripes.layout().maps()) {
                asked.set(stripes.taskInStripe(task));
            }
        }
        List<Integer> maps = asked.stream().boxed().toList();
        if (!again && job.reuse().mayNeedNoInput()) {
            job.batching().postponeLocating(maps);
        } else {
            lookUp(job, job.batching().startLocating(maps));
        }
    }

    private void lookUp(JobStages job, List<Integer> maps) {
        if (!maps.isEmpty()) {
            locator.locate(job.job(), maps, some -> act(() -> job.batching().located(some)));
            CompletableFuture.delayedExecutor(LOCATING_SECONDS, TimeUnit.SECONDS)
                    .execute(() -> act(() -> job.batching().stopAwaiting(maps)));
        }
    }

    @Override
    public synchronized void report(EngineEvent event) {
        send(event);
    }

    @Override
    public void runStarted(Assignment assignment) {
        if (settings.isEmbedded()) {
            markers.mark(assignment);
            markedRuns.put(assignment.id(), assignment);
        }
    }

    @Override
    public void connected(Connection connection) {
        act(() -> {
            coordinator.ifPresent(Connection::close);
            coordinator = Optional.of(connection);
            planner.connected();
            preparer.stopAll();
        });
    }

    @Override
    public void received(Connection connection, EngineCommand command) {
        locator.learn(command.getKnownFilesList());
        act(() -> {
            if (coordinator.equals(Optional.of(connection))) {
                handle(command);
            }
        });
        if (command.hasOpenJob() || command.hasKeepOutputs()) {
            readManifestIfNeeded(
                    command.hasOpenJob()
                            ? command.getOpenJob().getJobId()
                            : command.getKeepOutputs().getJobId());
        }
    }

    /** The next command waits for this, but Spark and its executors do not. */
    private void readManifestIfNeeded(String id) {
        decide(unused -> planner.find(id).filter(job -> job.reuse().needsManifest()))
                .flatMap(job -> job)
                .ifPresent(job -> locator.fromManifest(job.job(), manifest -> manifest)
                        .ifPresent(manifest -> act(() -> job.reuse().setManifest(manifest))));
    }

    private void handle(EngineCommand command) {
        switch (command.getKindCase()) {
            case OPEN_JOB -> open(command.getOpenJob());
            case EXPECT_JOB -> planner.expect(command.getExpectJob());
            case RUN_TASKS -> run(command.getRunTasks());
            case CLOSE_JOB -> closeJobs(command.getCloseJob()::equals);
            case KEEP_JOBS ->
                closeJobs(Predicate.not(Set.copyOf(command.getKeepJobs().getIdsList())::contains));
            case PAUSE_BELOW -> planner.preemption().pauseBelow(Priority.of(command.getPauseBelow()));
            case QUARANTINE -> planner.quarantine(command.getQuarantine().getNamesList());
            case SURVEY -> survey(command.getSurvey());
            case CHECKSUM -> checksum(command.getChecksum());
            case PREPARE -> preparer.prepare(command.getPrepare());
            case CUT_STRIPES -> preparer.cut(command.getCutStripes());
            case STOP_PREPARING -> preparer.stop(command.getStopPreparing());
            case KEEP_OUTPUTS ->
                planner.find(command.getKeepOutputs().getJobId())
                        .ifPresent(job -> job.reuse().ended(command.getKeepOutputs()));
            case PING ->
                send(EngineEvent.newBuilder().setPong(command.getPing()).build());
            case KIND_NOT_SET -> LOG.warn("Ignoring a command that this version of the engine does not know");
        }
    }

    @Override
    public CompletableFuture<Optional<ByteString>> blob(ByteString digest) {
        return blobs.find(digest);
    }

    /** The job's tasks are about to start. */
    void fetchBlobs(Specification job) {
        if (storeHasHosts()) {
            blobs.fetch(job);
        }
    }

    private void open(OpenJob request) {
        fetchBlobs(request.getSpecification());
        expectMoreOf(Priority.of(request.getPriority()));
        planner.open(request, markers.suspectsIn(request));
    }

    private void expectMoreOf(Priority priority) {
        long now = System.currentTimeMillis();
        expected.saw(priority, now);
        planner.preemption().expect(expected.at(now));
    }

    private void closeJobs(Predicate<String> which) {
        planner.close(which);
        markers.clearJobs(which);
    }

    void close(PreparationJob preparation) {
        planner.close(preparation.job());
    }

    private void checksum(ChecksumFiles request) {
        Work work = beginWork("checksum:" + request.getRequest(), request.getPriority());
        checksum(request, work, answer -> work.end(EngineEvent.newBuilder().setChecksummed(answer)));
    }

    /**
     * Lower work pauses from now until this has ended.
     *
     * @param name one that no client can give a job
     */
    Work beginWork(String name, int priority) {
        act(() -> {
            expectMoreOf(Priority.of(priority));
            planner.preemption().workBegan(name, Priority.of(priority));
        });
        return new Work(name, Priority.of(priority));
    }

    /** Some hashing or preparing of input. */
    final class Work {
        private final String name;
        private final Priority priority;

        private Work(String name, Priority priority) {
            this.name = name;
            this.priority = priority;
        }

        boolean isPaused() {
            return decide(unused -> planner.pausesHashing(name, priority)).orElse(false);
        }

        void end(EngineEvent.Builder answer) {
            act(() -> {
                planner.preemption().workEnded(name, priority);
                send(answer.build());
            });
        }
    }

    void checksum(ChecksumFiles request, Work work, Consumer<Checksummed> answer) {
        planner.workArrived();
        spark.checksum(request, driversStore, work::isPaused, answer);
    }

    List<HashingResult> perform(String root, List<HashingStep> steps) {
        return spark.perform(root, steps, driversStore);
    }

    private final class OwnStore implements DriversStore {
        @Override
        public Map<Integer, List<String>> hostsOf(List<HashingStep> steps) {
            return storeHasHosts() ? locator.hostsOf(steps) : Map.of();
        }

        @Override
        public HashingResult perform(HashingStep.Bookkeeping step) {
            try {
                return new DatasetHasher(locator.store(), spark.machineHeapBytes()).perform(step);
            } catch (IOException e) {
                return new HashingResult.Failed(e.toString());
            }
        }
    }

    private void survey(SurveyFiles request) {
        Work work = beginWork("survey:" + request.getRequest(), request.getPriority());
        survey(
                request,
                work,
                driversStore,
                listed -> listed,
                answer -> work.end(EngineEvent.newBuilder().setSurveyed(answer)));
    }

    void survey(
            SurveyFiles request,
            Work work,
            DriversStore store,
            UnaryOperator<HashingResult.Listed> afterListing,
            Consumer<Surveyed> answer) {
        planner.workArrived();
        spark.survey(request, store, work::isPaused, afterListing, answer);
    }
}
