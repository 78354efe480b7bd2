package io.quorate.engine.spark;

import com.google.common.collect.Iterators;
import com.google.common.util.concurrent.Uninterruptibles;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.apache.spark.Partition;
import org.apache.spark.TaskContext;
import org.apache.spark.rdd.RDD;
import scala.collection.JavaConverters;

/**
 * Computes its parent's last few partitions beside its first few, each on a second thread of the same Spark task. With 5
 * partitions and 2 pairs, the three Spark tasks compute (0, 3), (1, 4) and (2). Spark deals the first tasks of a stage to
 * different executors, so the pairs are spread over the machines.
 *
 * <p>Spark notices a failed fetch only on its own thread. One on the second thread is an ordinary failure to it, and
 * the retry then meets the same cause on both.
 */
@SuppressWarnings("deprecation") // Scala 2.12 has no other converters.
final class PairedRdd<T> extends RDD<T> implements PreferredLocations {
    private static final long serialVersionUID = 1;

    private final RDD<T> source;
    private final Partition[] seconds;

    PairedRdd(RDD<T> source, int pairs) {
        super(source, PlacedRdd.anyType());
        this.source = source;
        Partition[] all = source.partitions();
        this.seconds = Arrays.copyOfRange(all, all.length - pairs, all.length);
    }

    /** The IDs of the first and of the second run of any Spark task's attempt. They rise with the attempt's. */
    static List<Long> runsOf(long attempt) {
        return List.of(2 * attempt, 2 * attempt + 1);
    }

    /** The run that every attempt has. */
    static long firstRunOf(long attempt) {
        return runsOf(attempt).get(0);
    }

    @Override
    public Partition[] getPartitions() {
        return Arrays.copyOf(source.partitions(), source.partitions().length - seconds.length);
    }

    @Override
    public scala.collection.immutable.Seq<String> getPreferredLocations(Partition partition) {
        return source.preferredLocations(partition).toList();
    }

    @Override
    public scala.collection.Iterator<T> compute(Partition partition, TaskContext context) {
        if (partition.index() >= seconds.length) {
            return source.iterator(partition, context);
        }
        FutureTask<Iterator<T>> second = new FutureTask<>(() -> open(seconds[partition.index()], context));
        Thread thread = new Thread(second, Thread.currentThread().getName() + ", second run");
        thread.start();
        try {
            return JavaConverters.asScalaIterator(Iterators.concat(open(partition, context), second.get()));
        } catch (ExecutionException | InterruptedException e) {
            throw new IllegalStateException("the second run of this task could not read its input", e);
        } finally {
            // Spark frees the shuffle's buffers when the task ends, so the thread must have left them by then.
            second.cancel(true);
            Uninterruptibles.joinUninterruptibly(thread);
        }
    }

    private Iterator<T> open(Partition partition, TaskContext context) {
        return JavaConverters.asJavaIterator(source.iterator(partition, context));
    }
}
