package io.quorate.engine.stages.spark;

import io.quorate.engine.Settings;
import io.quorate.engine.spark.SparkSettings;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.apache.spark.SparkConf;

/** Spark's configuration for running stages: our defaults, then the operator's, then what the engine depends on. */
final class StageSettings {
    /** The name of the embedded engine's one machine. */
    static final String MACHINE_NAME = "spark.quorate.machine";

    /** Time for a long collection of garbage. Spark then ends the executor, and makes its outputs again. */
    private static final String SILENCE = "8s";

    private StageSettings() {}

    static SparkConf of(Settings settings, Path scratch) {
        SparkConf conf = SparkSettings.shared(settings, scratch, defaults(settings), StagePlugin.class);
        if (settings.isEmbedded()) {
            // Without the second number, Spark's local mode never retries a task.
            conf.setMaster("local[" + settings.cores() + ",4]");
            settings.machine().ifPresent(name -> conf.set(MACHINE_NAME, name));
            // In local mode Spark cannot take back an executor that it has given up, as it would after a long pause.
            conf.set("spark.storage.blockManagerHeartbeatTimeoutMs", "3650d");
        }
        // Jobs share the cores, and a task that is run again goes first.
        conf.set("spark.scheduler.mode", "FAIR");
        // A second run of a batch replaces the first, so the planner speculates itself, on single tasks.
        conf.set("spark.speculation", "false");
        // A stage that names executors may run nowhere else. One that names hosts only prefers them.
        conf.set("spark.locality.wait.process", "1d");
        conf.set("spark.shuffle.reduceLocality.enabled", "false");
        // ExecutorFolders keeps this one from being removed.
        conf.set("spark.diskStore.subDirectories", "1");
        return conf;
    }

    static boolean showsStages(SparkConf conf) {
        return conf.getBoolean("spark.ui.enabled", false) || conf.getBoolean("spark.eventLog.enabled", false);
    }

    private static Map<String, String> defaults(Settings settings) {
        Map<String, String> defaults = new HashMap<>(new DynamicAllocation(settings).defaults());
        // Reading a split across the site's network is cheaper than idling.
        defaults.put("spark.locality.wait", "0");

        // Pieces have checksums, and the kernel compresses them if the site wants that.
        defaults.put("spark.shuffle.compress", "false");
        defaults.put("spark.shuffle.checksum.enabled", "false");
        // The writer for few partitions would write a file for each, and then copy them all.
        defaults.put("spark.shuffle.sort.bypassMergeThreshold", "0");
        defaults.put("spark.shuffle.localDisk.file.output.buffer", "256k");

        defaults.put("spark.reducer.maxSizeInFlight", "16m");
        defaults.put("spark.network.maxRemoteBlockSizeFetchToMem", "16m");
        defaults.put("spark.shuffle.accurateBlockThreshold", "4m");

        // The engine lives for months, and the driver keeps these even when it shows no pages.
        defaults.put("spark.ui.retainedJobs", "100");
        defaults.put("spark.ui.retainedStages", "100");
        defaults.put("spark.ui.retainedTasks", "1000");
        // Spark's pages ask for no password, so a visitor must not be able to stop a stage or pause a JVM.
        defaults.put("spark.ui.killEnabled", "false");
        defaults.put("spark.ui.threadDumpsEnabled", "false");
        defaults.put("spark.ui.heapHistogramEnabled", "false");
        // The pages and the event log show every setting but these. Spark's default misses a store's account key.
        defaults.put("spark.redaction.regex", "(?i)secret|password|token|key|credential");
        // One file for all those months could never be pruned.
        defaults.put("spark.eventLog.rolling.enabled", "true");

        if (!settings.isEmbedded()) {
            // Otherwise Spark 3.5 leaves the files of executors that are gone until the application ends.
            defaults.put("spark.shuffle.service.removeShuffle", "true");
            defaults.put("spark.executor.heartbeatInterval", "1s");
            defaults.put("spark.executor.heartbeat.maxFailures", "600");
            defaults.put("spark.network.timeoutInterval", "1s");
            defaults.put("spark.storage.blockManagerHeartbeatTimeoutMs", SILENCE);
            defaults.put("spark.shuffle.io.connectionTimeout", SILENCE);
            defaults.put("spark.shuffle.io.connectionCreationTimeout", SILENCE);
            defaults.put("spark.shuffle.sasl.timeout", SILENCE);
        }
        return defaults;
    }
}
