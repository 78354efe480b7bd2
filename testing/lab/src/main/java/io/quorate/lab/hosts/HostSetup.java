package io.quorate.lab.hosts;

import io.quorate.faults.control.FaultFolder;
import io.quorate.faults.control.Node;
import io.quorate.lab.plan.Address;
import io.quorate.lab.process.Launch;
import io.quorate.lab.process.Role;
import io.quorate.lab.site.Checkout;
import io.quorate.lab.site.Console;
import io.quorate.lab.site.HdfsCommands;
import io.quorate.lab.site.SiteFile;
import io.quorate.lab.site.SparkCommands;
import io.quorate.lab.site.SparkSecret;
import io.quorate.store.Store;
import io.quorate.store.StoreKey;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.apache.hadoop.fs.FileSystem;

/** Turns a bundle's plan into one host's folders, configuration and command lines. Starts nothing. */
public final class HostSetup {
    /** What a release's coordinator starts with on 32 GiB. From the lab's 32 MiB a large job's start took 180 collections. */
    private static final String FIRST_HEAP_OF_A_HEAD = "-Xms512m";

    // An executor needs a base for Spark, and room to sort for each task.
    private static final int BASE_HEAP_MEBIBYTES = 512;
    private static final int HEAP_PER_CORE_MEBIBYTES = 1_024;

    private final Bundle bundle;
    private final BundlePlan plan;
    private final ListedHost host;
    private final Checkout runtime;
    private final Path data;
    private final Path scratch;
    private final Path logs;

    HostSetup(Bundle bundle, BundlePlan plan, ListedHost host) throws IOException {
        this.bundle = bundle;
        this.plan = plan;
        this.host = host;
        this.runtime = bundle.runtime();
        this.data = host.resolve(host.data());
        this.scratch = host.resolve(host.scratch());
        this.logs = host.resolve(host.logs());
    }

    public BundlePlan plan() {
        return plan;
    }

    public ListedHost host() {
        return host;
    }

    public FaultFolder faults() {
        return new FaultFolder(faultFolder());
    }

    boolean isHead() {
        return head().equals(host);
    }

    List<ListedHost> workers() {
        return plan.list().workers(host.site());
    }

    List<Path> folders() {
        return List.of(data, scratch, logs);
    }

    Path state() {
        return data.resolve("state");
    }

    Path scratch(String name) {
        return scratch.resolve(name);
    }

    Path log(String name) {
        return logs.resolve(name + ".log");
    }

    /** A folder of orders takes its site's name from its parent. */
    Path faultFolder() {
        return scratch.resolve("sites").resolve(host.site()).resolve("faults");
    }

    Address atHead(Port port) {
        return plan.address(head(), port);
    }

    Console console() {
        return new Console(new Address(host.isLoopback() ? host.name() : "127.0.0.1", plan.port(Port.CONSOLE)));
    }

    SparkCommands spark() {
        return new SparkCommands(runtime, Optional.empty());
    }

    /** The caller closes it. */
    FileSystem connect() throws IOException {
        return HdfsCommands.connect(storeUri(), clientSettings());
    }

    /** The caller closes it. It lacks the site's key, as a receiver's does. */
    Store openStore() throws IOException {
        return Store.open(storeUri().toString(), clientSettings(), StoreKey.random());
    }

    Bundle bundle() {
        return bundle;
    }

    URI storeUri() {
        return URI.create("hdfs://" + atHead(Port.NAME_NODE) + "/store");
    }

    void writeConfiguration() throws IOException {
        SiteFile file = new SiteFile();
        file.put("name", host.site());
        file.put("federation", bundle.federationFile());
        file.put("identity", bundle.keys().resolve(host.site()));
        file.put("state", state());
        file.put("listen", atHead(Port.COORDINATOR));
        file.put("console", console().address());
        file.put("store.uri", storeUri());
        hdfsSettings().forEach((key, value) -> file.put("store.hadoop." + key, value));
        file.put("engine.classpath", runtime.classpath("engine", addedJars()));
        file.put("engine.spark_home", spark().home());
        file.put("engine.heap", "1G");
        file.put("engine.master", "spark://" + atHead(Port.MASTER));
        file.put("engine.secret_file", secret().file());
        file.put("engine.scratch", scratch("driver"));
        file.put("engine.executor_heap", executorHeap());
        file.put("engine.spark.spark.driver.port", plan.port(Port.DRIVER));
        file.put("engine.spark.spark.driver.blockManager.port", plan.port(Port.DRIVER_BLOCKS));
        file.put("engine.spark.spark.blockManager.port", plan.port(Port.EXECUTOR_BLOCKS));
        ownAddress().forEach((key, value) -> file.put("engine.environment." + key, value));
        plan.settingsOf(host.site()).forEach(file::putText);
        file.write(scratch("site.toml"));
    }

    Launch coordinator(String... words) {
        List<String> command = Checkout.coordinatorJava(runtime.classpath("coordinator", addedJars()));
        command.add(FIRST_HEAP_OF_A_HEAD);
        command.add("io.quorate.coordinator.Main");
        command.addAll(List.of(words));
        command.add(scratch("site.toml").toString());
        return launch(Role.COORDINATOR, command, Map.of());
    }

    Launch master() {
        return launch(
                Role.MASTER,
                spark().master(atHead(Port.MASTER), plan.port(Port.MASTER_PAGE), secret()),
                secret().environment());
    }

    Launch worker() {
        // For a minute after a silent death, the master turns away a worker that comes from the dead one's port.
        int port = plan.port(Port.WORKER) + (int) (Instant.now().getEpochSecond() % Port.WORKER_PORTS);
        List<String> command = spark().worker(
                        new Address(host.name(), port),
                        plan.port(Port.WORKER_PAGE),
                        host.cores(),
                        executorHeap(),
                        logs.resolve("executors"),
                        atHead(Port.MASTER),
                        secret());
        Map<String, String> environment = new TreeMap<>(spark().workerEnvironment(scratch("shuffle")));
        environment.putAll(secret().environment());
        environment.put(Node.MACHINE_VARIABLE, host.name());
        environment.put(
                Node.ORDINAL_VARIABLE, Integer.toString(plan.list().hosts().indexOf(host)));
        return launch(Role.WORKER, command, environment);
    }

    Launch nameNode() {
        Map<String, String> settings = HdfsCommands.nameNode(data.resolve("namenode"), atHead(Port.NAME_NODE_PAGE));
        // Waiting for blocks that are lost for good would keep the store read-only, and so keep them from being
        // restored.
        settings.put("dfs.namenode.safemode.threshold-pct", "0");
        settings.put("dfs.namenode.safemode.min.datanodes", "1");
        settings.put("dfs.namenode.safemode.extension", "5000");
        // A silent DataNode's blocks are copied again after 70 s rather than ten minutes.
        settings.put("dfs.namenode.heartbeat.recheck-interval", "30000");
        return hdfsDaemon(Role.NAMENODE, settings);
    }

    Launch dataNode() {
        Map<String, String> settings = HdfsCommands.dataNode(
                data.resolve("datanode"),
                plan.address(host, Port.DATA_NODE),
                plan.port(Port.DATA_NODE_PAGE),
                plan.port(Port.DATA_NODE_CALLS));
        // The store asks for its own syncs. This covers the copies that HDFS makes by itself, and deliveries.
        settings.put("dfs.datanode.synconclose", "true");
        return hdfsDaemon(Role.DATANODE, settings);
    }

    private Launch hdfsDaemon(Role role, Map<String, String> settings) {
        settings.putAll(hdfsSettings());
        return launch(
                role,
                HdfsCommands.daemon(runtime, role, atHead(Port.NAME_NODE), scratch("hadoop"), settings),
                Map.of());
    }

    private Map<String, String> clientSettings() {
        return HdfsCommands.clientSettings(plan.copies(), workers().size());
    }

    private Map<String, String> hdfsSettings() {
        Map<String, String> settings = new TreeMap<>(clientSettings());
        if (host.isLoopback()) {
            settings.putAll(HdfsCommands.MACHINE_SOCKETS);
        }
        return settings;
    }

    private Launch launch(Role role, List<String> command, Map<String, String> environment) {
        Map<String, String> all = new TreeMap<>(environment);
        all.putAll(ownAddress());
        if (plan.injectsFaults()) {
            all.put(Node.FOLDER_VARIABLE, faultFolder().toString());
        }
        return new Launch(role, host.name(), command, all, scratch, log(role.toString()));
    }

    private Map<String, String> ownAddress() {
        return Map.of("SPARK_LOCAL_IP", host.name(), "SPARK_LOCAL_HOSTNAME", host.name());
    }

    /** Spark gives all of a site's executors the same, so the smallest host decides. */
    private String executorHeap() {
        int cores = workers().stream().mapToInt(ListedHost::cores).min().orElseThrow();
        return plan.settingsOf(host.site())
                .getOrDefault("engine.executor_heap", (BASE_HEAP_MEBIBYTES + HEAP_PER_CORE_MEBIBYTES * cores) + "M");
    }

    private List<String> addedJars() {
        List<String> jars = new ArrayList<>();
        if (plan.injectsFaults()) {
            jars.add(runtime.jar("faults").toString());
        }
        if (host.isLoopback()) {
            jars.add(runtime.jar(HdfsCommands.MODULE).toString());
        }
        return jars;
    }

    private SparkSecret secret() {
        return bundle.sparkSecret(plan, host.site());
    }

    private ListedHost head() {
        return plan.list().head(host.site());
    }
}
