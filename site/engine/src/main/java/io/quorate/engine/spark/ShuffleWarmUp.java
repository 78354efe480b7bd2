package io.quorate.engine.spark;

import com.google.common.primitives.Ints;
import io.quorate.engine.model.ShuffleId;
import io.quorate.engine.plan.TaskReport;
import io.quorate.kernel.Frame;
import java.io.IOException;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.spark.HashPartitioner;
import org.apache.spark.TaskContext;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.util.TaskCompletionListener;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import scala.Tuple2;

/**
 * A Spark job that shuffles a few made-up bytes. It gets Spark's scheduler, messages and shuffle loaded and compiled, in the
 * driver and in the executors, so that a standby's first real job does not wait for that.
 */
final class ShuffleWarmUp {
    private static final Logger LOG = LoggerFactory.getLogger(ShuffleWarmUp.class);

    /** After an executor has joined. */
    private static final int MOST_JOBS = 48;

    private static final int LEAST_TASKS = 32;

    /** Spark spreads tasks over the executors, so this reaches every machine of a large site. */
    private static final int MOST_TASKS = 256;

    /** A map's pieces must fit into a pipe that nobody reads yet. */
    private static final int PIECE_BYTES = 1024;

    /** Real jobs' serials start at one, so the driver answers these messages and does nothing. */
    private static final int NO_JOB = 0;

    private static final ShuffleId SHUFFLE = new ShuffleId(NO_JOB, 0);

    private final ShuffleRegistry registry;
    private final AtomicInteger jobsLeft = new AtomicInteger();
    private final AtomicBoolean running = new AtomicBoolean();

    ShuffleWarmUp(ShuffleRegistry registry) {
        this.registry = registry;
    }

    void executorJoined(int warmUpJobs) {
        jobsLeft.set(Math.min(warmUpJobs, MOST_JOBS));
    }

    /** Whether jobs are left and none is running. If so, the caller must go on to {@link #runWhile}. */
    boolean begin() {
        return jobsLeft.get() > 0 && running.compareAndSet(false, true);
    }

    void runWhile(BooleanSupplier isIdle, JavaSparkContext spark, int cores) {
        try {
            while (isIdle.getAsBoolean() && jobsLeft.get() > 0) {
                jobsLeft.decrementAndGet();
                run(spark, cores);
            }
            LOG.info("The shuffle has warmed up, with {} jobs left", jobsLeft);
        } catch (Exception e) {
            jobsLeft.set(0);
            LOG.warn(
                    "The shuffle's warm-up ends early, so the first job will be slower: {}",
                    SparkDriver.firstLineOf(e));
        } finally {
            running.set(false);
        }
    }

    /** Returns when the job has ended. */
    private void run(JavaSparkContext spark, int cores) {
        int tasks = Ints.constrainToRange(cores, LEAST_TASKS, MOST_TASKS);
        JavaRDD<Tuple2<Integer, ShuffleBlock>> shuffle = registry.create(
                SHUFFLE,
                new PlacedRdd<>(
                        spark.parallelize(Collections.emptyList(), tasks),
                        map -> List.of(),
                        (map, context, nothing) ->
                                write(PairedRdd.firstRunOf(context.taskAttemptId()), context, tasks)),
                new HashPartitioner(tasks));
        try {
            new PlacedRdd<>(shuffle, partition -> List.of(), ShuffleWarmUp::read).count();
        } finally {
            registry.delete(SHUFFLE, shuffle, true);
        }
    }

    private static Iterator<Tuple2<Integer, ShuffleBlock>> write(long run, TaskContext context, int partitions)
            throws IOException {
        talkToDriver(run);
        context.addTaskCompletionListener((TaskCompletionListener) ended -> ShuffleOutput.close(run));
        FramePipe pipe = new FramePipe();
        ShuffleOutput output = ShuffleOutput.open(run, 0, 1, 0, pipe);
        for (int partition = 0; partition < partitions; partition++) {
            output.add(new Frame(0, partition, new byte[PIECE_BYTES], 0, PIECE_BYTES));
        }
        pipe.flush();
        pipe.end();
        ShuffleBlock block = new ShuffleBlock.Outgoing(run);
        return IntStream.range(0, partitions)
                .mapToObj(partition -> new Tuple2<>(partition, block))
                .iterator();
    }

    private static Iterator<Void> read(
            int partition, TaskContext context, Supplier<Iterator<Tuple2<Integer, ShuffleBlock>>> shuffled)
            throws IOException {
        talkToDriver(PairedRdd.firstRunOf(context.taskAttemptId()));
        BlockFormat.Reader reader = new BlockFormat.Reader(partition);
        try {
            for (var blocks = shuffled.get(); blocks.hasNext(); ) {
                if (reader.open(((ShuffleBlock.Incoming) blocks.next()._2()).bytes())) {
                    reader.next();
                }
            }
        } catch (Exception e) {
            // Nobody needs these bytes, and a failed fetch would make Spark give up its only executor for good.
            if (!ExecutorAgent.services().isLocalMode()) {
                throw e;
            }
        }
        return Collections.emptyIterator();
    }

    private static void talkToDriver(long run) throws IOException {
        ExecutorAgent.Services services = ExecutorAgent.services();
        services.ask(
                new Messages.RunStarted(NO_JOB, 0, 0, run, services.machine().executor()));
        services.ask(new Messages.TasksEnded(NO_JOB, run, List.of(new TaskReport.InputMissing(List.of(run)))));
    }
}
