package io.quorate.lab.site;

import com.google.common.base.Splitter;
import io.quorate.faults.control.FaultFolder;
import io.quorate.faults.control.Node;
import io.quorate.lab.LabException;
import io.quorate.lab.plan.Addresses;
import io.quorate.lab.plan.Host;
import io.quorate.lab.plan.LabHome;
import io.quorate.lab.plan.LabPlan;
import io.quorate.lab.plan.SiteFolder;
import io.quorate.lab.plan.SitePlan;
import io.quorate.lab.process.Launch;
import io.quorate.lab.process.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** Turns the plan into one site's configuration file and command lines. Starts nothing. */
public record SiteSetup(LabHome home, LabPlan plan, SitePlan site, Checkout checkout, Host host) {
    // A driver runs no task. It held 120 MB at 90,000 maps by 4,000 partitions.
    private static final String DRIVER_HEAP = "1G";

    public String name() {
        return site.name();
    }

    public SiteFolder folder() {
        return home.site(name());
    }

    public FaultFolder faults() {
        return new FaultFolder(folder().faults());
    }

    public Console console() {
        return new Console(addresses().console(name()));
    }

    public Addresses addresses() {
        return plan.addresses();
    }

    public boolean usesHdfs() {
        return site.store() == SitePlan.StoreKind.HDFS;
    }

    public String storeUri() {
        return usesHdfs()
                ? new HdfsCluster(this).storeUri().toString()
                : folder().store().toUri().toString();
    }

    SparkCommands spark() {
        return new SparkCommands(
                checkout,
                Optional.ofNullable(site.settings().get(SitePlan.SPARK_HOME)).map(folder().root()::resolve));
    }

    String taskHeap() {
        return (host.taskHeapBytes(plan, site) >> 20) + "M";
    }

    /** Counts the machines of all sites. */
    int ordinalOf(String machine) {
        return plan.sites().stream()
                .flatMap(each -> each.machines().stream())
                .toList()
                .indexOf(machine);
    }

    /** Tells the processes that run a machine's tasks who and where they are. */
    Map<String, String> environmentOf(String machine) {
        String address = addresses().machineHost(machine);
        return Map.of(
                Node.MACHINE_VARIABLE,
                machine,
                Node.ORDINAL_VARIABLE,
                Integer.toString(ordinalOf(machine)),
                "SPARK_LOCAL_IP",
                address,
                "SPARK_LOCAL_HOSTNAME",
                address);
    }

    void writeConfiguration() throws IOException {
        SiteFile file = new SiteFile();
        file.put("name", name());
        file.put("federation", home.federationFile());
        file.put("identity", folder().identity());
        file.put("state", folder().state());
        file.put("listen", addresses().coordinator(name()));
        file.put("console", addresses().console(name()));
        for (String peer : plan.siteNames()) {
            if (!peer.equals(name())) {
                file.put("peers." + peer, addresses().link(name(), peer));
            }
        }
        configureStore(file);
        file.put(
                "deliveries.receivers",
                site.receivers().stream()
                        .map(machine -> addresses().receiverLink(machine).toString())
                        .toList());
        configureEngine(file);
        site.settings().forEach(file::putText);
        Files.createDirectories(folder().root());
        file.write(folder().configuration());
    }

    private void configureStore(SiteFile file) {
        file.put("store.uri", storeUri());
        if (usesHdfs()) {
            new HdfsCluster(this).clientSettings().forEach((key, value) -> file.put("store.hadoop." + key, value));
            HdfsCommands.MACHINE_SOCKETS.forEach((key, value) -> file.put("store.hadoop." + key, value));
        }
    }

    private void configureEngine(SiteFile file) throws IOException {
        // A JVM sizes its collector and compiler for the whole host, which here has many more JVMs to run.
        List<String> options =
                new ArrayList<>(List.of("-XX:ActiveProcessorCount=" + Math.max(2, site.coresPerMachine())));
        options.addAll(optionsIn("QUORATE_ENGINE_OPTIONS"));
        String siteHost = addresses().siteHost(name());
        file.put("engine.classpath", checkout.classpath("engine", labJars()));
        file.put(SitePlan.SPARK_HOME, spark().home());
        file.put("engine.jvm_options", withArchive("engine", options));
        if (site.settings().containsKey("engine.sandbox")) {
            file.put("engine.sandbox_writable", List.of(folder().faults().toString()));
        }
        if (plan.sites().stream().mapToInt(SitePlan::cores).sum() > host.cores()) {
            // Where sites share cores, an idle one's rehearsal would hold up another's start or work.
            file.put("engine.rehearsal_scenes", 0);
        }
        if (site.isEmbedded()) {
            String machine = site.machines().get(0);
            file.put("engine.heap", taskHeap());
            file.put("engine.cores", site.cores());
            file.put("engine.machine", machine);
            file.put("engine.scratch", folder().machine(machine));
            environmentOf(machine).forEach((key, value) -> file.put("engine.environment." + key, value));
        } else {
            file.put("engine.heap", DRIVER_HEAP);
            SparkCluster spark = new SparkCluster(this);
            spark.secret().createIfMissing();
            file.put("engine.master", spark.url());
            file.put("spark_ui", "http://" + addresses().masterPage(name()));
            file.put("engine.secret_file", spark.secret().file());
            file.put("engine.scratch", folder().machine("driver"));
            file.put("engine.environment.SPARK_LOCAL_IP", siteHost);
            file.put("engine.environment.SPARK_LOCAL_HOSTNAME", siteHost);
            file.put("engine.executor_heap", taskHeap());
            // Every process of a lab names it on its command line, so that ps tells whose it is. Spark removes the
            // quotes.
            options.add("-Dquorate.lab=\"" + home.root() + "\"");
            file.put("engine.executor_jvm_options", withArchive("executor", options));
        }
    }

    private List<String> withArchive(String process, List<String> options) {
        List<String> all = new ArrayList<>(options);
        // A sandboxed engine is not shown the archives.
        if (!site.settings().containsKey("engine.sandbox")) {
            all.addAll(ClassArchives.options(process + spark().home(), checkout.classpath("engine", labJars())));
        }
        return all;
    }

    private static List<String> optionsIn(String variable) {
        return Splitter.on(' ').omitEmptyStrings().splitToList(System.getenv().getOrDefault(variable, ""));
    }

    Launch coordinator() {
        List<String> command = Checkout.coordinatorJava(checkout.classpath("coordinator", labJars()));
        command.addAll(optionsIn("QUORATE_SITE_OPTIONS"));
        command.addAll(List.of(
                "io.quorate.coordinator.Main", "run", folder().configuration().toString()));
        return launch(Role.COORDINATOR, name(), command, Map.of());
    }

    /** Runs one of the operator's commands of {@code quorate site} to its end. */
    void operate(String verb, List<String> options) throws IOException, InterruptedException {
        List<String> command = Checkout.lightJava("256m", checkout.classpath("coordinator", List.of()));
        command.addAll(List.of(
                "io.quorate.coordinator.Main", verb, folder().configuration().toString()));
        command.addAll(options);
        Path log = home.log(verb + "-" + name());
        Process process = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
        if (process.waitFor() != 0) {
            throw LabException.failed("`site %s` has failed at %s: %s", verb, name(), Waiting.tail(log));
        }
    }

    /** Writes its file too, in the machine's own folder. */
    Launch receiver(String machine) throws IOException {
        Path own = Files.createDirectories(folder().machine(machine).resolve("receiver"));
        SiteFile file = new SiteFile();
        file.put("address", addresses().receiverLink(machine));
        file.put("listen", addresses().receiver(machine));
        file.put("federation", home.federationFile());
        file.put("identity", own.resolve("keys"));
        configureStore(file);
        site.settings().entrySet().stream()
                .filter(setting -> setting.getKey().startsWith("store."))
                .forEach(setting -> file.putText(setting.getKey(), setting.getValue()));
        file.write(own.resolve("receiver.toml"));
        List<String> command = Checkout.java("512m", checkout.classpath("coordinator", labJars()));
        command.addAll(List.of(
                "io.quorate.coordinator.Main",
                "receive",
                own.resolve("receiver.toml").toString()));
        return launch(Role.RECEIVER, machine, command, environmentOf(machine));
    }

    Launch launch(Role role, String name, List<String> command, Map<String, String> environment) {
        List<String> pinned = new ArrayList<>();
        if (plan.pin()) {
            String cpus = host.cpusOf(plan, site).stream().map(String::valueOf).collect(Collectors.joining(","));
            pinned.addAll(List.of("taskset", "--cpu-list", cpus));
        }
        pinned.addAll(command);
        Map<String, String> all = new HashMap<>(environment);
        all.put(Node.FOLDER_VARIABLE, folder().faults().toString());
        return new Launch(
                role,
                name,
                pinned,
                all,
                folder().root(),
                folder().log(name.equals(name()) ? role.toString() : role + "-" + name));
    }

    /** What a node has in the lab and nowhere else. */
    private List<String> labJars() {
        List<String> jars = new ArrayList<>(List.of(checkout.jar("faults").toString()));
        if (usesHdfs()) {
            jars.add(checkout.jar(HdfsCommands.MODULE).toString());
        }
        if (Files.isDirectory(home.addOns())) {
            jars.add(home.addOns() + "/*");
        }
        return jars;
    }
}
