package io.quorate.coordinator;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import io.quorate.coordinator.engine.EngineSettings;
import io.quorate.coordinator.engine.Sandbox;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.Levels;
import io.quorate.store.StoreKey;
import io.quorate.transport.Identity;
import io.quorate.transport.TomlSettings;
import io.quorate.transport.Units;
import io.quorate.transport.Versions;
import java.io.File;
import java.io.IOException;
import java.lang.module.ModuleFinder;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Reads the {@code [engine]} table of a site's file into the engine's command line and properties. */
final class EngineSection {
    private static final String MAIN_CLASS = "io.quorate.engine.Main";
    /** The launcher names the engine that came with this coordinator. */
    private static final String RELEASE_CLASSPATH = "quorate.engine.classpath";

    /** And the Spark that came with that engine. */
    private static final String RELEASE_SPARK = "quorate.spark.home";

    private static final String SPARK_SECRET = "spark.authenticate.secret";

    /** Spark's file server does not ask for the secret. */
    private static final Set<String> SERVED_TO_ANYONE =
            Set.of("spark.files", "spark.jars", "spark.archives", "spark.repl.class.outputDir");

    // Spark reaches into these packages of the JDK.
    private static final List<String> OPENED =
            List.of("java.lang", "java.lang.invoke", "java.nio", "java.util", "sun.nio.ch");

    /**
     * For a driver that runs no tasks. By default the JVM spends more on compiling its code than on running it. The launchers
     * give a coordinator the same. See journal/less-cpu-time-a-night.md.
     */
    private static final List<String> FRUGAL_COMPILER = List.of(
            "-XX:Tier4InvocationThreshold=50000",
            "-XX:Tier4MinInvocationThreshold=6000",
            "-XX:Tier4CompileThreshold=150000",
            "-XX:FreqInlineSize=50",
            "-XX:MaxInlineLevel=4",
            "-XX:InlineSmallCode=500");

    /** Of the direct memory, for the buffers of Spark and Hadoop. */
    private static final long BUFFER_BYTES = 512 << 20;

    private EngineSection() {}

    static EngineSettings read(
            TomlSettings engine,
            Path state,
            Path keys,
            URI store,
            Map<String, String> hadoop,
            StoreKey storeKey,
            ByteString federationId,
            String site) {
        Path folder = StateFolder.engineIn(state);
        Path scratch = engine.optional("scratch", engine::resolve).orElse(folder.resolve("scratch"));
        SortedMap<String, String> properties = properties(engine);
        properties.put("store", store.toString());
        properties.put("store.key", storeKey.toHex());
        properties.put("store.federation", Digests.hex(federationId));
        properties.put("store.site", site);
        properties.put("work", scratch.toString());
        hadoop.forEach((key, value) -> properties.put("hadoop." + key, value));
        SortedMap<String, String> environment =
                new TreeMap<>(engine.table("environment").passThrough());
        Optional<Sandbox> sandbox = sandbox(engine, folder, scratch, store, List.of(state, keys));
        if (properties.containsKey("master")) {
            // A cluster's executors are outside the sandbox, so each is asked whether it can read these.
            properties.put(
                    "keys.file", keys.resolve(Identity.FILE).toAbsolutePath().toString());
            properties.put(
                    "private.file",
                    EngineSettings.propertiesIn(folder).toAbsolutePath().toString());
            properties.put("sandboxed", String.valueOf(sandbox.isPresent()));
        } else {
            // Spark would look this host's name up, and not start if it has no address.
            environment.putIfAbsent("SPARK_LOCAL_IP", "127.0.0.1");
        }
        return new EngineSettings(
                folder,
                scratch,
                javaArguments(engine, properties.containsKey("master")),
                properties,
                environment,
                sandbox);
    }

    private static Optional<Sandbox> sandbox(
            TomlSettings engine, Path folder, Path scratch, URI store, List<Path> hidden) {
        List<Path> readable = new ArrayList<>(engine.list("sandbox_readable", engine::resolve));
        readable.add(Path.of(System.getProperty("java.home")));
        readable.add(EngineSettings.propertiesIn(folder));
        for (String entry : Splitter.on(File.pathSeparator).split(ownClasspath(engine))) {
            readable.add(Path.of(entry.replaceFirst("\\*$", "")).toAbsolutePath());
        }
        List<Path> writable = new ArrayList<>(engine.list("sandbox_writable", engine::resolve));
        writable.add(scratch);
        if (store.getScheme().equals("file")) {
            writable.add(Path.of(store.getPath()).normalize());
        }
        // The sandbox keeps a job from reading the site's keys and the coordinator's memory. Its cost was not measured.
        // It is off if the key is absent, since it needs bubblewrap and user namespaces, and the lab's faults reach the
        // engine through files. Turn it on at every real site, as the release's site.toml does. See
        // journal/keys-and-the-engine.md.
        return engine.optional("sandbox", EngineSection::isSandboxed).orElse(false)
                ? Optional.of(new Sandbox(readable, writable, hidden, folder.resolve("tmp")))
                : Optional.empty();
    }

    private static boolean isSandboxed(String name) {
        checkArgument(name.equals("bubblewrap") || name.equals("none"), "write bubblewrap or none, not '%s'", name);
        return name.equals("bubblewrap");
    }

    /** Spark's jars come last, so that their versions of a library never replace the engine's. */
    private static String ownClasspath(TomlSettings engine) {
        String classpath = Stream.of(System.getProperty(RELEASE_CLASSPATH, ""), classpath(engine, "classpath"))
                .filter(entries -> !entries.isEmpty())
                .collect(Collectors.joining(File.pathSeparator));
        if (classpath.isEmpty()) {
            throw engine.refuse("classpath", "is missing; list the engine's jar and its lib/*");
        }
        return classpath
                + sparkHome(engine)
                        .map(spark -> File.pathSeparator + spark.jars().resolve("*"))
                        .orElse("");
    }

    private static Optional<SparkHome> sparkHome(TomlSettings engine) {
        return engine.optional("spark_home", path -> SparkHome.at(engine.resolve(path)))
                .or(() -> Optional.ofNullable(System.getProperty(RELEASE_SPARK))
                        .map(path -> SparkHome.at(Path.of(path))));
    }

    private static List<String> javaArguments(TomlSettings engine, boolean hasCluster) {
        List<String> options = engine.texts("jvm_options");
        // A job's failure is voted on, so its stack trace must not depend on what the JIT has compiled.
        List<String> arguments = new ArrayList<>(List.of("-Dfile.encoding=UTF-8", "-XX:-OmitStackTraceInFastThrow"));
        // Differing arguments keep a coordinator from adopting another release's engine.
        arguments.add("-Dquorate.release=" + Versions.release() + "/" + Levels.CURRENT.newest());
        // The JVM refuses to start with two collectors.
        if (options.stream().noneMatch(option -> option.matches("-XX:\\+Use\\w+GC"))) {
            arguments.add("-XX:+UseParallelGC");
        }
        // Sorting jumps all over the heap. The operator's options come later, and so can take this back.
        arguments.add("-XX:+UseTransparentHugePages");
        // The JVM would keep its counters in a mapped file, and stand still whenever that disk takes no writes.
        arguments.add("-XX:-UsePerfData");
        if (hasCluster) {
            arguments.addAll(FRUGAL_COMPILER);
        }
        // For an embedded engine's tasks, on the JDKs where it pays. Spark adds it for its executors.
        if (Runtime.version().feature() >= 25) {
            ModuleFinder.ofSystem()
                    .find("jdk.incubator.vector")
                    .ifPresent(module ->
                            arguments.add("--add-modules=" + module.descriptor().name()));
        }
        OPENED.forEach(name -> arguments.add("--add-opens=java.base/" + name + "=ALL-UNNAMED"));
        engine.optional("heap", EngineSection::heap).ifPresent(heap -> arguments.add("-Xmx" + heap));
        if (!hasCluster) {
            // Without it, a JVM allows as much direct memory as heap.
            engine.optional("exchange_memory", EngineSection::bytesOrZero)
                    .ifPresent(bytes -> arguments.add("-XX:MaxDirectMemorySize=" + (bytes + BUFFER_BYTES)));
        }
        return Stream.of(arguments, options, List.of("-cp", ownClasspath(engine), MAIN_CLASS))
                .flatMap(List::stream)
                .toList();
    }

    private static SortedMap<String, String> properties(TomlSettings engine) {
        SortedMap<String, String> properties = new TreeMap<>();
        TomlSettings spark = engine.table("spark");
        spark.passThrough().forEach((key, value) -> {
            if (!key.startsWith("spark.")) {
                throw spark.refuse(key, "must start with 'spark.'");
            }
            if (SERVED_TO_ANYONE.contains(key)) {
                throw spark.refuse(
                        key,
                        "would make Spark hand these files to anyone who reaches the driver's port."
                                + " Install them on the machines instead, and name jars in engine.executor_classpath");
            }

            properties.put(key, value);
        });
        engine.optionalNumber("cores", 1).ifPresent(cores -> properties.put("cores", cores.toString()));
        engine.optional("master", EngineSection::master).ifPresent(master -> properties.put("master", master));
        engine.optionalNumber("rehearsal_scenes", 0)
                .ifPresent(scenes -> properties.put("rehearsal.scenes", scenes.toString()));
        sparkHome(engine)
                .ifPresent(
                        home -> properties.put(SparkHome.PROPERTY, home.folder().toString()));
        addSecret(engine, properties);
        engine.optional("machine", text -> text).ifPresent(machine -> properties.put("machine", machine));
        engine.optional("executor_heap", EngineSection::heap).ifPresent(heap -> properties.put("memory", heap));
        engine.optional("exchange_memory", EngineSection::bytesOrZero)
                .ifPresent(bytes -> properties.put("spark.quorate.exchange.memory", bytes + "b"));
        engine.optional("compression", EngineSection::compression)
                .ifPresent(name -> properties.put("compression", name));
        engine.optional("task_limit", Units::positiveMillis)
                .ifPresent(millis -> properties.put("task.limit.seconds", String.valueOf((millis + 999) / 1_000)));
        if (!engine.optional("task_sandbox", "required"::equals).orElse(true)) {
            throw engine.refuse(
                    "task_sandbox",
                    "must be left out: without a sandbox, one job could delete all output. Each machine that is to run Hadoop"
                            + " or streaming jobs needs bubblewrap 0.11 or newer; see docs/operating/security.md");
        }
        engine.optional("keep_size", EngineSection::bytesOrZero)
                .ifPresent(
                        bytes -> properties.put("keep.mib", String.valueOf(Math.min(Integer.MAX_VALUE, bytes >> 20))));
        engine.optional("keep_for", Units::positiveMillis)
                .ifPresent(millis -> properties.put("keep.seconds", String.valueOf((millis + 999) / 1_000)));
        properties.put("executor.classpath", classpath(engine, "executor_classpath"));
        properties.put("executor.java.options", String.join(" ", engine.texts("executor_jvm_options")));
        properties.values().removeIf(String::isEmpty);
        return properties;
    }

    private static long bytesOrZero(String text) {
        return text.equals("0") ? 0 : Units.bytes(text);
    }

    private static String compression(String name) {
        if (!name.matches("auto|none|lz4")) {
            throw new IllegalArgumentException("write auto, none or lz4, not '" + name + "'");
        }
        return name;
    }

    /** In the form that both the JVM and Spark read. */
    private static String heap(String text) {
        long megabytes = Units.bytes(text) >> 20;
        if (megabytes == 0) {
            throw new IllegalArgumentException("write a size such as 512M or 8G, not '" + text + "'");
        }
        return megabytes % 1024 == 0 ? megabytes / 1024 + "g" : megabytes + "m";
    }

    private static String master(String text) {
        checkArgument(
                text.startsWith("spark://") || text.equals("yarn") || text.startsWith("k8s://"),
                "write spark://host:port, yarn or k8s://https://host:port, not '%s'; for the embedded engine, leave it out",
                text);
        return text;
    }

    /** A standalone master shares one secret with its workers and applications, so the engine cannot make one up. */
    private static void addSecret(TomlSettings engine, Map<String, String> properties) {
        engine.optional("secret_file", path -> readSecret(engine.resolve(path)))
                .ifPresent(secret -> properties.put(SPARK_SECRET, secret));
        if (properties.getOrDefault("master", "").startsWith("spark://")
                && !properties.containsKey(SPARK_SECRET)
                && !"false".equals(properties.get("spark.authenticate"))) {
            throw engine.refuse(
                    "secret_file",
                    "is missing; name a file that holds the master's " + SPARK_SECRET + ". If the master has none,"
                            + " and only trusted machines reach it, set \"spark.authenticate\" = false in"
                            + " [engine.spark]");
        }
    }

    private static String readSecret(Path file) {
        try {
            String secret = Files.readString(file).strip();
            checkArgument(!secret.isEmpty(), "%s is empty", file);
            return secret;
        } catch (IOException e) {
            throw new IllegalArgumentException("cannot read " + file + ": " + e, e);
        }
    }

    private static String classpath(TomlSettings engine, String key) {
        return engine.texts(key).stream()
                .map(entry -> engine.resolve(entry).toString())
                .collect(Collectors.joining(File.pathSeparator));
    }
}
