package io.quorate.engine.spark;

import org.apache.spark.api.plugin.DriverPlugin;
import org.apache.spark.api.plugin.ExecutorPlugin;
import org.apache.spark.api.plugin.SparkPlugin;

/** Puts an {@link ExecutorAgent} in every executor, and lets it talk to the driver. Spark creates this by name. */
public final class EnginePlugin implements SparkPlugin {
    /** Spark has no way to hand an object to a plugin, and allows one driver in a JVM. */
    private static volatile DriverPlugin driver;

    static void setDriver(DriverPlugin plugin) {
        driver = plugin;
    }

    @Override
    public DriverPlugin driverPlugin() {
        return driver;
    }

    @Override
    public ExecutorPlugin executorPlugin() {
        return new ExecutorAgent();
    }
}
