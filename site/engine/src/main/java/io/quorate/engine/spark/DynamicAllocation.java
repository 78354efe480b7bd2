package io.quorate.engine.spark;

import io.quorate.engine.EngineProperties;
import io.quorate.engine.model.DriverStatus;
import io.quorate.engine.plan.ExecutorDemand;
import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import java.util.Optional;
import org.apache.spark.SparkConf;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.scheduler.SparkListenerExecutorRemoved;

/** What the engine adds to Spark's dynamic allocation, which alone takes executors and gives them back. */
public final class DynamicAllocation {
    private static final String PREFIX = "spark.dynamicAllocation.";

    private final SparkConf conf = new SparkConf(false);
    private final EngineProperties settings;

    public DynamicAllocation(EngineProperties settings) {
        this.settings = settings;
        settings.spark().forEach(conf::set);
    }

    private boolean isEnabled() {
        // An idle site gives its machines back; what that saves was not measured. It is off since a job must then start
        // its executors: 12.0 s in place of 3.4 s on 2 GB, which is near the time after which a standby takes over.
        // Turn it on in a cluster that has other work by day, and raise timing.allowance with it. See
        // journal/dynamic-allocation.md.
        return !settings.isEmbedded() && conf.getBoolean(PREFIX + "enabled", false);
    }

    /** Empty if the engine keeps its executors. */
    public Optional<ExecutorDemand> demand() {
        // With Spark's idle timeout of a minute, an idle site holds one executor for a tenth of the time.
        Duration probeInterval = Duration.ofSeconds(conf.getTimeAsSeconds("spark.quorate.probeInterval", "10m"));
        Duration timeout = Duration.ofSeconds(conf.getTimeAsSeconds("spark.quorate.executorTimeout", "60s"));
        return isEnabled() ? Optional.of(new ExecutorDemand(probeInterval, timeout)) : Optional.empty();
    }

    /**
     * A new engine on a standalone cluster takes all that it may, once, and so probes every machine and learns the site's
     * size. On YARN, Spark does that with {@code spark.executor.instances}.
     */
    Map<String, String> defaults() {
        return isEnabled() && settings.master().orElseThrow().startsWith("spark://")
                ? Map.of(PREFIX + "initialExecutors", conf.get(PREFIX + "maxExecutors", "10000"))
                : Map.of();
    }

    /** Whether an idle site keeps any executor. Otherwise warming one up would be wasted. */
    boolean keepsExecutors() {
        return !isEnabled() || conf.getInt(PREFIX + "minExecutors", 0) > 0;
    }

    /** Spark tells a release from a loss only by this text. */
    boolean isRelease(SparkListenerExecutorRemoved removed) {
        return isEnabled() && removed.reason().contains("killed by driver");
    }

    /**
     * Has Spark add an executor, and returns when the planner waits for none. Spark adds executors only for tasks that
     * find no core, and overrides a direct request. So this runs more tasks than there are cores, and they only wait.
     */
    static void awaitExecutor(JavaSparkContext spark, int cores) {
        spark.parallelize(Collections.emptyList(), cores + 1).foreachPartition(nothing -> {
            while (Boolean.TRUE.equals(ExecutorAgent.services().ask(new Messages.IsExecutorAwaited()))) {
                Thread.sleep(DriverStatus.HEARTBEAT_MILLIS / 5);
            }
        });
    }
}
