package io.quorate.engine.spark;

import java.io.IOException;
import java.io.Serializable;
import java.io.UncheckedIOException;
import java.util.Iterator;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.apache.spark.Partition;
import org.apache.spark.TaskContext;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.rdd.RDD;
import scala.collection.JavaConverters;
import scala.reflect.ClassTag;

/** Like {@code mapPartitions}, but says where each partition should run, and opens its parent only if asked to. */
@SuppressWarnings("deprecation") // Scala 2.12 has no other converters.
final class PlacedRdd<T, U> extends RDD<U> implements PreferredLocations {
    private static final long serialVersionUID = 1;

    interface Body<T, U> extends Serializable {
        Iterator<U> compute(int partition, TaskContext context, Supplier<Iterator<T>> parent) throws IOException;
    }

    private final RDD<T> source;
    private final Body<T, U> body;

    /** Only the driver needs it. */
    private final transient IntFunction<List<String>> locations;

    PlacedRdd(JavaRDD<T> source, IntFunction<List<String>> locations, Body<T, U> body) {
        super(source.rdd(), anyType());
        this.source = source.rdd();
        this.locations = locations;
        this.body = body;
    }

    @SuppressWarnings("unchecked") // As Spark's own Java API does.
    static <V> ClassTag<V> anyType() {
        return (ClassTag<V>) scala.reflect.ClassTag$.MODULE$.AnyRef();
    }

    @Override
    public Partition[] getPartitions() {
        return source.partitions();
    }

    @Override
    public scala.collection.immutable.Seq<String> getPreferredLocations(Partition partition) {
        return JavaConverters.asScalaBuffer(locations.apply(partition.index())).toList();
    }

    @Override
    public scala.collection.Iterator<U> compute(Partition partition, TaskContext context) {
        try {
            return JavaConverters.asScalaIterator(body.compute(
                    partition.index(),
                    context,
                    () -> JavaConverters.asJavaIterator(source.iterator(partition, context))));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
