package io.quorate.engine.spark;

import com.google.common.collect.Sets;
import com.google.common.primitives.ImmutableLongArray;
import io.quorate.engine.model.ShuffleId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.spark.Partitioner;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.rdd.RDD;
import org.apache.spark.rdd.ShuffledRDD;
import scala.Tuple2;

/**
 * Makes and deletes all of the engine's shuffles, and so knows which are <em>live</em>. No public call tells Spark's number of a shuffle, but
 * a file's name also tells which run wrote it. So this knows the runs of each live shuffle. Thread-safe.
 */
final class ShuffleRegistry {
    private final Map<ShuffleId, ImmutableLongArray.Builder> runsByShuffle = new HashMap<>();
    private final Set<Long> liveRuns = new HashSet<>();
    private int deletions;

    synchronized JavaRDD<Tuple2<Integer, ShuffleBlock>> create(
            ShuffleId id, RDD<Tuple2<Integer, ShuffleBlock>> blocks, Partitioner partitioner) {
        runsByShuffle.put(id, ImmutableLongArray.builder());
        return new ShuffledRDD<Integer, ShuffleBlock, ShuffleBlock>(
                        blocks, partitioner, PlacedRdd.anyType(), PlacedRdd.anyType(), PlacedRdd.anyType())
                .setSerializer(new BlockSerializer())
                .toJavaRDD();
    }

    /** Every run tells the driver that it starts, and waits for the answer, before it writes a file. */
    synchronized void runStarted(ShuffleId stage, long run) {
        if (runsByShuffle.containsKey(stage)) {
            runsByShuffle.get(stage).add(run);
            liveRuns.add(run);
        }
    }

    /** Those of these runs that wrote for no live shuffle. */
    synchronized Set<Long> obsoleteAmong(Set<Long> runs) {
        return Set.copyOf(Sets.difference(runs, liveRuns));
    }

    /** How many shuffles have been deleted so far. */
    synchronized int deletions() {
        return deletions;
    }

    /**
     * Has Spark forget the shuffle, and delete the files that it knows of. Each executor's {@link ScratchSweeper} deletes the rest.
     *
     * @param waits whether to return only when Spark has done so
     */
    void delete(ShuffleId id, JavaRDD<?> shuffle, boolean waits) {
        synchronized (this) {
            Optional.ofNullable(runsByShuffle.remove(id))
                    .ifPresent(runs -> runs.build().forEach(liveRuns::remove));
            deletions++;
        }
        shuffle.rdd().cleanShuffleDependencies(waits);
    }
}
