package io.quorate.lab.site;

import io.quorate.lab.plan.Address;
import io.quorate.lab.process.Launch;
import io.quorate.lab.process.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** A site's standalone Spark cluster, run from the engine's own libraries. */
record SparkCluster(SiteSetup setup) {

    /** All that Spark needs of an installation to launch executors. */
    static void install(Path sparkHome, Checkout checkout) throws IOException {
        Files.createDirectories(sparkHome);
        Files.writeString(sparkHome.resolve("RELEASE"), "");
        Files.deleteIfExists(sparkHome.resolve("jars"));
        Files.createSymbolicLink(sparkHome.resolve("jars"), checkout.libraries("engine"));
    }

    Address address() {
        return setup.addresses().master(setup.name());
    }

    String url() {
        return "spark://" + address();
    }

    Launch master() {
        List<String> command = daemon();
        command.addAll(List.of(
                "-Dspark.master.rest.enabled=false",
                // Otherwise ten injected deaths of executors would end the engine for good.
                "-Dspark.deploy.maxExecutorRetries=-1",
                "org.apache.spark.deploy.master.Master",
                "--host",
                address().host(),
                "--port",
                Integer.toString(address().port()),
                "--webui-port",
                "0"));
        return setup.launch(
                Role.MASTER,
                setup.name(),
                command,
                Map.of("SPARK_LOCAL_IP", address().host()));
    }

    Launch worker(String machine) {
        String host = setup.addresses().machineHost(machine);
        Path scratch = setup.folder().machine(machine);
        List<String> command = daemon();
        command.addAll(List.of(
                "org.apache.spark.deploy.worker.Worker",
                "--host",
                host,
                "--port",
                "0",
                "--webui-port",
                "0",
                "--cores",
                Integer.toString(setup.site().coresPerMachine()),
                "--memory",
                setup.taskHeap(),
                "--work-dir",
                scratch.resolve("work").toString(),
                url()));
        Map<String, String> environment = new HashMap<>(setup.environmentOf(machine));
        environment.put("JAVA_HOME", System.getProperty("java.home"));
        environment.put("SPARK_HOME", setup.home().sparkHome().toString());
        environment.put("SPARK_SCALA_VERSION", "2.13");
        environment.put("SPARK_LOCAL_DIRS", scratch.resolve("local").toString());
        return setup.launch(Role.WORKER, machine, command, environment);
    }

    private List<String> daemon() {
        List<String> command = Checkout.lightJava("384m", setup.checkout().classpath("engine", List.of()));
        Stream.of("java.lang", "java.lang.invoke", "java.nio", "java.util", "sun.nio.ch")
                .forEach(name -> command.add("--add-opens=java.base/" + name + "=ALL-UNNAMED"));
        return command;
    }
}
