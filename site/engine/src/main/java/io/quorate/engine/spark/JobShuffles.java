package io.quorate.engine.spark;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterators;
import io.quorate.engine.model.OutputSnapshot;
import io.quorate.engine.model.ShuffleId;
import io.quorate.engine.plan.TaskSet;
import java.io.Serializable;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.rdd.PartitionPruningRDD;
import org.apache.spark.rdd.RDD;
import org.apache.spark.storage.StorageLevel;
import scala.Function1;
import scala.Tuple2;

/**
 * Turns the stages of one job into RDDs, and keeps the shuffles that they write. Thread-safe.
 *
 * <pre>
 * maps:    one empty partition for each batch ─────────────► BatchRun ─► shuffle
 * reduces: the input's shuffles, zipped ─► only the wanted ─► BatchRun ─► shuffle, unless the round is the last
 * </pre>
 */
final class JobShuffles {
    private final JavaSparkContext spark;
    private final ShuffleRegistry registry;
    private final Supplier<Integer> slicesOfJob;

    private final Map<ShuffleId, JavaRDD<SlicedShuffle.Slices>> shuffles = new ConcurrentHashMap<>();

    /** The RDDs that read one shuffle and write another. */
    private final Map<ShuffleId, RDD<?>> middleRounds = new HashMap<>();

    /** The engine's shuffles that have outlived their jobs. */
    private final Map<ShuffleId, JavaRDD<SlicedShuffle.Slices>> kept;

    private boolean deleted;

    /** @param slices is asked once, when the first stage is defined. It may wait for the store */
    JobShuffles(
            JavaSparkContext spark,
            ShuffleRegistry registry,
            Supplier<Integer> slices,
            Map<ShuffleId, JavaRDD<SlicedShuffle.Slices>> kept) {
        this.kept = kept;
        this.slicesOfJob = Suppliers.memoize(slices::get);
        this.spark = spark;
        this.registry = registry;
    }

    /** How many neighbouring reduces of this stage can share a fetch. */
    int groupSizeOfInput(TaskSet stage) {
        return stage.input().shuffles().stream()
                .mapToInt(id -> ((SlicedShuffle) find(id).rdd()).groupSize())
                .max()
                .orElse(1);
    }

    private JavaRDD<SlicedShuffle.Slices> find(ShuffleId id) {
        return shuffles.getOrDefault(id, kept.get(id));
    }

    /** Returns the action that runs the stage, and waits for its end. The size is that of the groups in its output. */
    synchronized Runnable define(TaskSet stage, int groupSize, IntFunction<List<String>> locationsByBatch) {
        checkState(!deleted, "the job has been closed");
        int job = stage.job().serial();
        int number = stage.number();
        int partitions = stage.writesShuffle() ? stage.job().layout().size(stage.round() + 1) : 0;
        BlockPartitioner output = new BlockPartitioner(partitions, slicesOfJob.get(), groupSize);
        OutputSnapshot wanted = stage.input().wanted();
        int sparkTasks = stage.sparkTasks();
        RDD<Tuple2<Integer, ShuffleBlock>> tasks =
                new PlacedRdd<>(inputOf(stage), locationsByBatch, (batch, context, shuffled) -> {
                    long run = PairedRdd.runsOf(context.taskAttemptId()).get(batch < sparkTasks ? 0 : 1);
                    return BatchRun.start(job, number, batch, run, output, wanted, context, shuffled);
                });
        if (stage.pairs() > 0) {
            tasks = new PairedRdd<>(tasks, stage.pairs());
        }
        if (!stage.writesShuffle()) {
            return tasks::count;
        }
        if (stage.round() > 0) {
            middleRounds.put(new ShuffleId(job, number), tasks);
        }
        // Spark runs a shuffle's stage only for a job that reads the shuffle. So one more partition, which stays
        // empty, gives a job something to read.
        JavaRDD<Tuple2<Integer, ShuffleBlock>> shuffle = registry.create(new ShuffleId(job, number), tasks, output);
        shuffles.put(new ShuffleId(job, number), new SlicedShuffle(shuffle.rdd(), output).toJavaRDD());
        return () -> shuffle.collectPartitions(new int[] {output.numPartitions() - 1});
    }

    private JavaRDD<SlicedShuffle.Slices> inputOf(TaskSet stage) {
        if (stage.round() == 0) {
            return spark.parallelize(Collections.emptyList(), stage.batches().size());
        }
        BitSet partitions = new BitSet();
        stage.batches().forEach(batch -> partitions.set(stage.job().layout().indexOf(batch.get(0))));
        var isWanted = (Function1<Object, Object> & Serializable) partition -> partitions.get((Integer) partition);
        return PartitionPruningRDD.create(zip(stage.input().shuffles()).rdd(), isWanted)
                .toJavaRDD();
    }

    /** As a balanced tree, since Spark walks and serialises RDDs by recursion. */
    private JavaRDD<SlicedShuffle.Slices> zip(List<ShuffleId> stages) {
        int half = stages.size() / 2;
        return half == 0
                ? find(stages.get(0))
                : zip(stages.subList(0, half))
                        .zipPartitions(
                                zip(stages.subList(half, stages.size())),
                                (first, second) -> Iterators.concat(first, second));
    }

    /** Those of the job's shuffles that are among these will outlive it. */
    void keep(Set<ShuffleId> wanted) {
        wanted.stream().filter(shuffles::containsKey).forEach(id -> kept.put(id, shuffles.remove(id)));
    }

    /** Has every executor delete the job's shuffle files. */
    synchronized void delete() {
        deleted = true;
        List.copyOf(shuffles.keySet()).forEach(this::delete);
    }

    synchronized void delete(ShuffleId id) {
        // Spark also deletes the shuffles that a shuffle was made from, which may be needed. It stops at a persisted
        // RDD.
        Optional<RDD<?>> reader = Optional.ofNullable(middleRounds.remove(id));
        reader.ifPresent(tasks -> tasks.persist(StorageLevel.DISK_ONLY()));
        Optional.ofNullable(shuffles.remove(id)).ifPresent(shuffle -> registry.delete(id, shuffle, false));
        reader.ifPresent(tasks -> tasks.unpersist(false));
    }
}
