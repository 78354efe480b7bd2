package io.quorate.engine.spark;

import com.google.common.primitives.ImmutableIntArray;
import io.quorate.engine.model.ShuffleId;
import java.util.HashMap;
import java.util.Map;
import org.apache.spark.Partitioner;
import org.apache.spark.ShuffleDependency;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.rdd.RDD;
import org.apache.spark.rdd.ShuffledRDD;
import scala.Tuple2;

/** Makes and deletes all of the engine's shuffles, and so knows which of them the executors must keep. Thread-safe. */
final class ShuffleRegistry {
    private final Map<ShuffleId, Integer> numbers = new HashMap<>();
    private volatile LiveShuffles live = LiveShuffles.NONE;

    LiveShuffles live() {
        return live;
    }

    synchronized JavaRDD<Tuple2<Integer, ShuffleBlock>> create(
            ShuffleId id, RDD<Tuple2<Integer, ShuffleBlock>> blocks, Partitioner partitioner) {
        RDD<Tuple2<Integer, ShuffleBlock>> shuffle = new ShuffledRDD<Integer, ShuffleBlock, ShuffleBlock>(
                        blocks, partitioner, PlacedRdd.anyType(), PlacedRdd.anyType(), PlacedRdd.anyType())
                .setSerializer(new BlockSerializer());
        numbers.put(id, numberOf(shuffle));
        live = new LiveShuffles(numbers.get(id), ImmutableIntArray.copyOf(numbers.values()));
        return shuffle.toJavaRDD();
    }

    /** By reflection, since the method's return type differs between the versions of Scala that one build must run on. */
    private static int numberOf(RDD<?> shuffle) {
        try {
            Object dependencies = RDD.class.getMethod("dependencies").invoke(shuffle);
            return ((ShuffleDependency<?, ?, ?>) ((scala.collection.Seq<?>) dependencies).head()).shuffleId();
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("Spark does not tell a shuffle's number", e);
        }
    }

    /**
     * Has Spark forget the shuffle, and delete the files that it knows of. Each executor's {@link ScratchSweeper} deletes the rest.
     *
     * @param waits whether to return only when Spark has done so
     */
    void delete(ShuffleId id, JavaRDD<?> shuffle, boolean waits) {
        synchronized (this) {
            numbers.remove(id);
            live = new LiveShuffles(live.last(), ImmutableIntArray.copyOf(numbers.values()));
        }
        shuffle.rdd().cleanShuffleDependencies(waits);
    }
}
