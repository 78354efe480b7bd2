package io.quorate.engine;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Enums;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.quorate.engine.plan.Feeds;
import io.quorate.engine.plan.MapOutputCache;
import io.quorate.engine.plan.Planner;
import io.quorate.engine.task.KeyProbe;
import io.quorate.engine.task.MachineSettings;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The engine's properties file.
 *
 * @param master Spark's master URL; empty for the embedded engine
 * @param cores the embedded engine's; on a cluster, Spark uses all of an executor's
 * @param memory each executor's heap, in Spark's notation
 * @param machine the name of the embedded engine's one machine
 * @param warmUpJobs how many made-up jobs each new executor runs while the site is idle
 * @param spark the {@code spark.*} properties, by their whole names
 */
public record EngineProperties(
        Path work,
        Optional<String> master,
        int cores,
        String memory,
        Optional<String> machine,
        String executorClasspath,
        String executorJavaOptions,
        int warmUpJobs,
        Map<String, String> spark,
        MapOutputCache.Settings keeping,
        KeyProbe keyProbe,
        MachineSettings machineSettings) {

    private static final String SPARK = "spark.";
    private static final String HADOOP = "hadoop.";
    private static final int DEFAULT_TASK_LIMIT_SECONDS = 600;
    // Some seconds of one core, by when the compiler has nearly finished with the kernel.
    private static final int DEFAULT_WARM_UP_JOBS = 48;
    private static final Set<String> KEYS = Set.of(
            "store",
            "store.key",
            "store.federation",
            "store.site",
            "work",
            "private.file",
            "keys.file",
            "sandboxed",
            "master",
            "cores",
            "memory",
            "machine",
            "task.limit.seconds",
            "rehearsal.scenes",
            "compression",
            "keep.mib",
            "keep.seconds",
            "executor.classpath",
            "executor.java.options");

    /** @throws IllegalArgumentException with a line for the operator */
    static EngineProperties read(Path file) throws IOException {
        Properties properties = new Properties();
        try (Reader reader = Files.newBufferedReader(file)) {
            properties.load(reader);
        }
        Map<String, String> spark = new TreeMap<>();
        Map<String, String> hadoop = new TreeMap<>();
        for (String key : properties.stringPropertyNames()) {
            if (key.startsWith(SPARK)) {
                spark.put(key, properties.getProperty(key));
            } else if (key.startsWith(HADOOP)) {
                hadoop.put(key.substring(HADOOP.length()), properties.getProperty(key));
            } else {
                checkArgument(KEYS.contains(key), "there is no property '%s'", key);
            }
        }
        Optional<String> master = optional(properties, "master");
        checkArgument(
                master.filter(url -> url.startsWith("local")).isEmpty(),
                "for the embedded engine leave 'master' out, and set 'cores'");
        int allCores = master.isEmpty() ? Runtime.getRuntime().availableProcessors() : Integer.MAX_VALUE;
        return new EngineProperties(
                Path.of(required(properties, "work")).toAbsolutePath(),
                master,
                positive(properties, "cores", allCores),
                optional(properties, "memory").orElse("2g"),
                optional(properties, "machine"),
                properties.getProperty("executor.classpath", ""),
                properties.getProperty("executor.java.options", ""),
                atLeast(0, properties, "rehearsal.scenes", DEFAULT_WARM_UP_JOBS),
                spark,
                keeping(properties),
                new KeyProbe(
                        Stream.of("keys.file", "private.file")
                                .flatMap(key -> optional(properties, key).stream())
                                .toList(),
                        Boolean.parseBoolean(properties.getProperty("sandboxed"))),
                new MachineSettings(
                        absolute(required(properties, "store")),
                        hadoop,
                        required(properties, "store.key"),
                        new MachineSettings.Owner(
                                ByteString.fromHex(required(properties, "store.federation")),
                                required(properties, "store.site")),
                        positive(properties, "task.limit.seconds", DEFAULT_TASK_LIMIT_SECONDS),
                        compression(properties)));
    }

    /** An executor that holds kept output is not given back. */
    private static MapOutputCache.Settings keeping(Properties properties) {
        MapOutputCache.Settings usual = MapOutputCache.Settings.DEFAULT;

        boolean releases = Boolean.parseBoolean(properties.getProperty("spark.dynamicAllocation.enabled"));
        long mib = atLeast(0, properties, "keep.mib", releases ? 0 : (int) (usual.bytesPerMachine() >> 20));
        int seconds = positive(properties, "keep.seconds", (int) usual.age().toSeconds());
        return new MapOutputCache.Settings(mib << 20, Duration.ofSeconds(seconds));
    }

    int machinesPerSpeculation() {
        Properties properties = new Properties();
        properties.putAll(spark);
        return positive(properties, "spark.quorate.machinesPerSpeculation", Planner.MACHINES_PER_SPECULATION);
    }

    Feeds.When copiesEarly() {
        String name = spark.getOrDefault("spark.quorate.copiesEarly", "on_several_hosts");
        return Enums.getIfPresent(Feeds.When.class, name.toUpperCase(Locale.ROOT))
                .toJavaUtil()
                .orElseThrow(() -> new IllegalArgumentException(
                        "spark.quorate.copiesEarly must be on_several_hosts, always or never, not " + name));
    }

    public boolean isEmbedded() {
        return master.isEmpty();
    }

    private static MachineSettings.Compression compression(Properties properties) {
        String name = optional(properties, "compression").orElse("auto");
        checkArgument(name.matches("auto|none|lz4"), "'compression' must be auto, none or lz4, not '%s'", name);
        return MachineSettings.Compression.valueOf(name.toUpperCase(Locale.ROOT));
    }

    /** Executors have working directories of their own. */
    private static String absolute(String store) {
        return store.contains(":/") ? store : Path.of(store).toAbsolutePath().toString();
    }

    private static Optional<String> optional(Properties properties, String key) {
        return Optional.ofNullable(properties.getProperty(key))
                .map(String::strip)
                .filter(value -> !value.isEmpty());
    }

    private static String required(Properties properties, String key) {
        return optional(properties, key).orElseThrow(() -> new IllegalArgumentException("'" + key + "' is missing"));
    }

    private static int positive(Properties properties, String key, int otherwise) {
        return atLeast(1, properties, key, otherwise);
    }

    private static int atLeast(int least, Properties properties, String key, int otherwise) {
        String text = optional(properties, key).orElse(Integer.toString(otherwise));
        Integer number = Ints.tryParse(text);
        checkArgument(
                number != null && number >= least,
                "'%s' must be a whole number, %s or more, not '%s'",
                key,
                least,
                text);
        return number;
    }
}
