package io.quorate.engine.spark;

import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.protobuf.ByteString;
import io.quorate.engine.EngineProperties;
import io.quorate.engine.model.Assignment;
import io.quorate.engine.model.HashingResult;
import io.quorate.engine.model.HashingStep;
import io.quorate.engine.model.MachineInfo;
import io.quorate.engine.plan.Planner;
import io.quorate.engine.plan.SlotReport;
import io.quorate.engine.plan.SlotRequest;
import io.quorate.protocol.wire.ChecksumFiles;
import io.quorate.protocol.wire.Checksummed;
import io.quorate.protocol.wire.EngineEvent;
import io.quorate.protocol.wire.SurveyFiles;
import io.quorate.protocol.wire.Surveyed;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.apache.spark.TaskContext;
import org.apache.spark.api.java.JavaSparkContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Submits slots and surveys as Spark jobs, and tells the planner what Spark and the executors say. */
public final class SparkDriver {
    private static final Logger LOG = LoggerFactory.getLogger(SparkDriver.class);

    /** Spark never forgets a pool, so surveys take turns at these. Two in one pool are served oldest first. */
    private static final int POOLS = 32;

    /** Spark hands such a property of a thread to the tasks that it submits. */
    static final String HASHED_ROOT = "quorate.hashedRoot";

    /** In the name of a stage of slots. */
    private static final int MOST_JOBS_NAMED = 3;

    /** Four of the engine's heartbeats, and two of Spark's. */
    private static final long SUSPICION_MILLIS = 2_000;

    /** Gives one thread at a time the planner, and then does what the planner has decided. */
    public interface Owner {
        /** Empty if Spark is stopping, when nothing that it says counts. */
        <T> Optional<T> decide(Function<Planner, T> decision);

        default void tell(Consumer<Planner> news) {
            decide(planner -> {
                news.accept(planner);
                return true;
            });
        }

        void runStarted(Assignment assignment);

        /** Needs no planner, and never waits. It gives nothing if the machines must read the blob from the store. */
        CompletableFuture<Optional<ByteString>> blob(ByteString digest);

        /** Tells the coordinator what the planner need not know. */
        void report(EngineEvent event);
    }

    private final EngineProperties settings;
    private final Owner owner;
    private final long silenceMillis;
    private final long longestSilenceMillis;
    private final AtomicInteger slotStages = new AtomicInteger();
    private final DriverEndpoint endpoint;
    private final AtomicBoolean awaitingExecutor = new AtomicBoolean();
    private final AtomicBoolean probingScheduler = new AtomicBoolean();

    private final AtomicInteger hashingJobs = new AtomicInteger();
    private final AtomicInteger surveys = new AtomicInteger();

    private final JavaSparkContext spark;

    /** Spark's actions block, so each unfinished stage has a thread. */
    private final ExecutorService threads = Executors.newCachedThreadPool(
            new ThreadFactoryBuilder().setNameFormat("stage-%d").setDaemon(true).build());

    public SparkDriver(EngineProperties settings, Path scratch, Owner owner) throws IOException {
        this.settings = settings;
        this.owner = owner;
        this.silenceMillis = SparkSettings.silenceMillis(settings);
        this.longestSilenceMillis = SparkSettings.longestSilenceMillis(settings);
        this.endpoint = new DriverEndpoint(settings, owner);
        EnginePlugin.setDriver(endpoint);
        this.spark = new JavaSparkContext(SparkSettings.of(settings, scratch));
        SparkPorts.guardBlocks();
        ExecutorFolders.pinSparksFolders(scratch);
    }

    public long machineHeapBytes() {
        return settings.isEmbedded()
                ? Runtime.getRuntime().maxMemory()
                : spark.getConf().getSizeAsMb("spark.executor.memory") << 20;
    }

    public boolean isStopped() {
        return spark.sc().isStopped();
    }

    /** Has Spark add an executor to those with so many cores, unless that is under way. Returns at once. */
    public void requestExecutor(int cores) {
        if (awaitingExecutor.compareAndSet(false, true)) {
            threads.execute(() -> {
                try {
                    label("executors", "Waiting for an executor", "executors");
                    DynamicAllocation.awaitExecutor(spark, cores);
                } catch (Exception e) {
                    LOG.warn("Spark has given up a request for an executor: {}", firstLineOf(e));
                } finally {
                    awaitingExecutor.set(false);
                }
            });
        }
    }

    /**
     * To be called at each tick, by the planner's owner. Tells the planner which executors are silent, and returns them. One that has been
     * silent for long is given up as soon as that loses no output. Spark could not replace the embedded executor.
     */
    public Set<String> watchSilentExecutors(Planner planner) {
        if (settings.isEmbedded()) {
            return Set.of();
        }
        for (String executor : endpoint.silent().tick(silenceMillis, longestSilenceMillis, planner::holdsOutputs)) {
            planner.executorRemoved(executor);
            threads.execute(() -> ExecutorEviction.evict(spark.sc(), executor));
        }
        Set<String> silent = endpoint.silent().silentForOver(Math.min(SUSPICION_MILLIS, silenceMillis));
        planner.setSilent(silent, endpoint.silent().silentForOver(silenceMillis));
        return silent;
    }

    /** Gives Spark an empty task that may run anywhere, unless it has one. Returns at once. */
    public void probeScheduler() {
        if (probingScheduler.compareAndSet(false, true)) {
            threads.execute(() -> {
                try {
                    label("probe", "Probing the scheduler", "probe");
                    spark.parallelize(List.of(), 1).foreachPartition(nothing -> {});
                } catch (Exception e) {
                    LOG.warn("Spark has given up a probe of its scheduler: {}", firstLineOf(e));
                } finally {
                    probingScheduler.set(false);
                }
            });
        }
    }

    /** Gives each core an empty task, and returns at once. Spark's first takes the driver and each executor about a second. */
    public void rehearse(int cores) {
        threads.execute(() -> {
            try {
                label("warm-up", "Warming up", "probe");
                spark.parallelize(List.of(), cores).foreachPartition(nothing -> {});
            } catch (Exception e) {
                LOG.debug("Spark has given up a warm-up: {}", firstLineOf(e));
            }
        });
    }

    /** Returns at once. */
    public void submit(SlotRequest request) {
        int number = request.number();
        slotStages.incrementAndGet();
        threads.execute(() -> {
            boolean failed = false;
            try {
                label(
                        request.jobs().get(0),
                        String.join(", ", Iterables.limit(request.jobs(), MOST_JOBS_NAMED)) + ": tasks",
                        "slots");
                spark.setLocalProperty("spark.job.interruptOnCancel", "false");
                spark.parallelize(List.of(), request.slots())
                        .foreachPartition(nothing -> ExecutorAgent.slots()
                                .serve(new SlotReport.SlotId(number, TaskContext.getPartitionId())));
            } catch (Exception | Error e) {
                failed = true;
                LOG.warn("Spark has given up a stage of slots: {}", firstLineOf(e));
            }
            boolean hasFailed = failed;
            owner.tell(planner -> planner.slotsEnded(number, hasFailed));
            if (slotStages.decrementAndGet() == 0) {
                freeBroadcasts();
            }
        });
    }

    /** Spark puts whole stack traces into its messages, and logs them itself. */
    static String firstLineOf(Throwable error) {
        return error.toString().lines().findFirst().orElse("");
    }

    /** Names, in Spark's pages and event log, whatever this thread submits next. */
    private void label(String group, String name, String pool) {
        spark.setJobGroup(group, name, true);
        spark.setCallSite(name);
        spark.setLocalProperty("spark.scheduler.pool", pool);
    }

    /** In Spark's notation for a preferred location that is one executor. */
    private static List<String> locationsOf(List<MachineInfo> machines) {
        return machines.stream()
                .map(machine -> "executor_" + machine.host() + "_" + machine.executor())
                .toList();
    }

    /**
     * Spark frees what it broadcast for a stage only when the driver collects its garbage, and starts a dozen threads
     * for each. A cluster's driver seldom has to collect, and would then start 200 at once.
     */
    private void freeBroadcasts() {
        if (!settings.isEmbedded() && !owner.decide(Planner::hasWork).orElse(true)) {
            System.gc();
        }
    }

    /** Whether a survey needs cores. One whose files a preparation is mapping does not. */
    public boolean isHashing() {
        return hashingJobs.get() > 0;
    }

    public void survey(
            SurveyFiles request,
            DriversStore store,
            BooleanSupplier isPaused,
            UnaryOperator<HashingResult.Listed> afterListing,
            Consumer<Surveyed> answer) {
        HashingJob job = new HashingJob(spark, this::allowedExecutors, store, isPaused, hashingJobs);
        hash(request.getRoot(), () -> job.run(request, afterListing, answer));
    }

    public void checksum(
            ChecksumFiles request, DriversStore store, BooleanSupplier isPaused, Consumer<Checksummed> answer) {
        HashingJob job = new HashingJob(spark, this::allowedExecutors, store, isPaused, hashingJobs);
        hash(request.getRoot(), () -> answer.accept(job.checksum(request)));
    }

    /** Returns when they have ended. No higher priority pauses them. */
    public List<HashingResult> perform(String root, List<HashingStep> steps, DriversStore store) {
        HashingJob job = new HashingJob(spark, this::allowedExecutors, store, () -> false, hashingJobs);
        CompletableFuture<List<HashingResult>> results = new CompletableFuture<>();
        hash(root, () -> results.completeAsync(() -> job.perform(steps), Runnable::run));
        return results.join();
    }

    private void hash(String root, Runnable work) {

        // So that a small folder does not wait behind a large one.
        String pool = "hashing-" + Math.floorMod(surveys.incrementAndGet(), POOLS);
        threads.execute(() -> {
            label("dataset " + root, "Hashing the files under " + root, pool);
            spark.setLocalProperty(HASHED_ROOT, root);
            work.run();
        });
    }

    private List<String> allowedExecutors() {
        return locationsOf(owner.decide(Planner::restriction).orElse(List.of()));
    }
}
