package io.quorate.engine.spark;

import com.google.common.collect.Maps;
import io.quorate.engine.model.DriverStatus;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.spark.SparkContext;
import org.apache.spark.scheduler.ExecutorLossReason;
import org.apache.spark.scheduler.cluster.CoarseGrainedSchedulerBackend;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives up the executors that have fallen silent. Silence is counted in the driver's ticks. Spark reads a clock, and so would
 * take every executor for dead after a pause of its driver. Thread-safe.
 */
final class SilentExecutors {
    private static final Logger LOG = LoggerFactory.getLogger(SilentExecutors.class);

    private final Map<String, Long> silentMillis = new TreeMap<>();

    synchronized void add(String executor) {
        silentMillis.put(executor, 0L);
    }

    synchronized void heardFrom(String executor) {
        silentMillis.replace(executor, 0L);
    }

    synchronized void remove(String executor) {
        silentMillis.remove(executor);
    }

    /** To be called every {@link DriverStatus#HEARTBEAT_MILLIS}. Returns those that pass the limit, each only once. */
    synchronized List<String> tick(long limitMillis) {
        silentMillis.replaceAll((executor, millis) -> millis + DriverStatus.HEARTBEAT_MILLIS);
        List<String> overdue = List.copyOf(
                Maps.filterValues(silentMillis, millis -> millis > limitMillis).keySet());
        overdue.forEach(silentMillis::remove);
        return overdue;
    }

    /**
     * Waits for the cluster's manager. These two calls are internal to Spark: its public one asks for no replacement, and
     * waits for the silent machine to confirm. A Spark that lacks them is left with its own, longer limit.
     */
    static void giveUp(SparkContext spark, String executor) {
        try {
            spark.killAndReplaceExecutor(executor);
            ((CoarseGrainedSchedulerBackend) spark.schedulerBackend())
                    .removeExecutor(executor, new ExecutorLossReason("it has been silent for too long"));
        } catch (Exception | LinkageError e) {
            LOG.warn("Executor {} is silent, but Spark keeps it until spark.network.timeout has passed", executor, e);
        }
    }
}
