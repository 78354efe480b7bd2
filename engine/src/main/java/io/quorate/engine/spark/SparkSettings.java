package io.quorate.engine.spark;

import io.quorate.engine.Settings;
import io.quorate.engine.machine.MachineSettings;
import java.io.File;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.spark.SparkConf;

/** Spark's configuration: our defaults, then the operator's, then what the engine cannot work without. */
public final class SparkSettings {
    private SparkSettings() {}

    /** All that concerns neither Spark's scheduler nor its shuffle. The caller has further defaults for those. */
    public static SparkConf shared(Settings settings, Path scratch, Map<String, String> defaults, Class<?> plugin) {
        SparkConf conf = new SparkConf(false).setAppName("quorate");
        setDefaults(conf, settings, scratch);
        defaults.forEach(conf::set);
        settings.spark().forEach(conf::set);
        if (settings.master().filter(url -> !url.startsWith("spark://")).isPresent()) {
            // YARN and Kubernetes kill a container whose processes together hold more than the heap and this.
            long heapBytes = conf.getSizeAsMb("spark.executor.memory") << 20;
            long besideHeap = MachineSettings.bytesBesideHeap(heapBytes, conf.getInt("spark.executor.cores", 1));
            conf.setIfMissing("spark.executor.memoryOverhead", (besideHeap >> 20) + "m");
        }
        conf.setMaster(settings.master().orElse("local[" + settings.cores() + "]"));
        conf.set("spark.serializer", "org.apache.spark.serializer.JavaSerializer");
        prepend(conf, "spark.plugins", plugin.getName(), ",");
        prepend(conf, "spark.executor.extraClassPath", executorClasspath(settings), File.pathSeparator);
        prepend(conf, "spark.executor.extraJavaOptions", executorOptions(settings), " ");
        return conf;
    }

    private static void setDefaults(SparkConf conf, Settings settings, Path scratch) {
        conf.set("spark.local.dir", scratch.toString());
        conf.set("spark.executor.memory", settings.memory());
        conf.set("spark.executorEnv.LC_ALL", "C.UTF-8");
        if (settings.isEmbedded()) {
            conf.set("spark.driver.host", "127.0.0.1");
            conf.set("spark.driver.bindAddress", "127.0.0.1");
        }
        // Whoever reaches a port of Spark's without it can run code here. Embedded and on YARN, Spark makes up
        // the secret; a standalone cluster has its own, which the coordinator passes on.
        conf.set("spark.authenticate", "true");
        if (settings.master().equals(Optional.of("yarn"))) {
            // The machines have the jars already, so there is nothing to upload at each start.
            conf.set(
                    "spark.yarn.jars",
                    classpath(settings)
                            .filter(entry -> entry.endsWith(".jar"))
                            .map(jar -> "local:" + jar)
                            .collect(Collectors.joining(",")));
        }
        conf.set("spark.network.timeout", "120s");
        conf.set("spark.shuffle.io.maxRetries", "0");
        conf.set("spark.shuffle.io.connectionCreationTimeout", "30s");
        // Connections lie idle between shuffles, and whatever is on their path should not forget them.
        conf.set("spark.shuffle.io.enableTcpKeepAlive", "true");
        conf.set("spark.ui.enabled", "false");
        conf.set("spark.ui.showConsoleProgress", "false");
        conf.set("spark.executor.metrics.fileSystemSchemes", "");
    }

    private static void prepend(SparkConf conf, String key, String value, String separator) {
        conf.set(key, conf.contains(key) ? value + separator + conf.get(key) : value);
    }

    /** Spark puts these ahead of its own jars, which a machine may keep elsewhere than the driver does. */
    private static String executorClasspath(Settings settings) {
        Optional<Path> sparkJars =
                Optional.ofNullable(settings.spark().get("spark.home")).map(home -> Path.of(home, "jars"));
        return classpath(settings)
                .filter(entry -> sparkJars.filter(Path.of(entry)::startsWith).isEmpty())
                .collect(Collectors.joining(File.pathSeparator));
    }

    /** Machines have the engine's jars at the same paths as the driver. */
    private static Stream<String> classpath(Settings settings) {
        return Stream.of(System.getProperty("java.class.path"), settings.executorClasspath())
                .flatMap(paths -> Arrays.stream(paths.split(File.pathSeparator)))
                .filter(path -> !path.isEmpty())
                .map(path -> new File(path).getAbsolutePath());
    }

    private static String executorOptions(Settings settings) {
        String own = settings.executorJavaOptions();
        // Throughput matters and pauses do not; but a JVM refuses to start with two collectors.
        String collector = own.matches(".*-XX:\\+Use\\w+GC.*") ? "" : " -XX:+UseParallelGC";
        // Sorting jumps all over the heap. The operator's options come later, and so can take this back.
        String hugePages = " -XX:+UseTransparentHugePages ";
        return String.join(" ", MachineSettings.PINNED_JVM_OPTIONS) + collector + hugePages + own;
    }
}
