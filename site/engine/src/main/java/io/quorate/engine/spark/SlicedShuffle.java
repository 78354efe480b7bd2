package io.quorate.engine.spark;

import com.google.common.math.LongMath;
import io.quorate.protocol.wire.Specification;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.IntFunction;
import org.apache.spark.Partition;
import org.apache.spark.TaskContext;
import org.apache.spark.rdd.RDD;
import scala.Tuple2;
import scala.collection.JavaConverters;

/**
 * A shuffle as its reduces see it. Each slice of a job's partition is a partition of Spark's, so that it can be fetched by
 * itself. This RDD has the job's partitions, and the one element of each opens its slices.
 */
@SuppressWarnings("deprecation") // Scala 2.12 has no other converters.
final class SlicedShuffle extends RDD<SlicedShuffle.Slices> {
    private static final long serialVersionUID = 1;

    /** Of a core's share of the heap. In a child JVM a slice may be about a tenth, and otherwise about a quarter. */
    private static final int SLICES_IN_SHARE = 16;

    /** Room for a partition that is larger than the mean, or an output that is larger than its input. */
    private static final int HEADROOM = 2;

    /** Every run writes every block, even if it is empty. So many take it under two milliseconds. */
    private static final int CHEAP_BLOCKS = 512;

    /** So many take a run about 0.4 s, and 4 MiB. */
    private static final int MOST_BLOCKS = 1 << 17;

    /** What one shuffle holds for one reduce. */
    record Slices(int count, IntFunction<Iterator<Tuple2<Integer, ShuffleBlock>>> opener) {}

    private record Place(int index) implements Partition {}

    private final RDD<Tuple2<Integer, ShuffleBlock>> shuffle;
    private final int partitions;
    private final int slices;

    SlicedShuffle(RDD<Tuple2<Integer, ShuffleBlock>> shuffle, int partitions, int slices) {
        super(shuffle, PlacedRdd.anyType());
        this.shuffle = shuffle;
        this.partitions = partitions;
        this.slices = slices;
    }

    /**
     * How many slices each partition of a job may have. That must be fixed before any map has run, so it is generous. A
     * task uses only those that its output needs, and a reduce fetches only those that are used.
     */
    static int countFor(Specification job, long inputBytes, long shareBytes) {
        long forAllInput = inputBytes / (shareBytes / SLICES_IN_SHARE);
        long stripes = Math.max(1, job.getStripes());
        long partitions = stripes * Collections.max(job.getPartitionsList());
        long wanted = Math.max(HEADROOM * forAllInput / partitions, Math.min(forAllInput, CHEAP_BLOCKS / partitions));
        long most = LongMath.floorPowerOfTwo(Math.max(1, MOST_BLOCKS / partitions));
        return (int) Math.min(most, LongMath.ceilingPowerOfTwo(Math.max(1, wanted)));
    }

    @Override
    public Partition[] getPartitions() {
        return Arrays.copyOf(shuffle.partitions(), partitions);
    }

    @Override
    public scala.collection.Iterator<Slices> compute(Partition partition, TaskContext context) {
        Slices opener = new Slices(
                slices,
                slice -> JavaConverters.asJavaIterator(
                        shuffle.iterator(new Place(partition.index() * slices + slice), context)));
        return JavaConverters.asScalaIterator(List.of(opener).iterator());
    }
}
