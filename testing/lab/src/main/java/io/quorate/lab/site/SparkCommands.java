package io.quorate.lab.site;

import io.quorate.lab.plan.Address;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * How a standalone Spark cluster is run. A port of 0 is any free one.
 *
 * @param provided a provider's installation of Spark; if empty, the engine's own is used
 */
public record SparkCommands(Checkout checkout, Optional<Path> provided) {
    private static final String PAGE_FILTER = "org.apache.spark.ui.JWSFilter";
    private static final int PAGE_KEY_BYTES = 48;

    public Path home() {
        return provided.orElseGet(checkout::sparkHome);
    }

    public List<String> master(Address address, int pagePort, SparkSecret secret) {
        List<String> command = daemon(address, secret);
        command.add("-Dspark.master.rest.enabled=false");
        // Otherwise ten injected deaths of executors would end the engine for good.
        command.add("-Dspark.deploy.maxExecutorRetries=-1");
        command.add("org.apache.spark.deploy.master.Master");
        command.addAll(listening(address, pagePort));
        return command;
    }

    /** Offers the memory of one executor, which therefore gets all the cores. */
    public List<String> worker(
            Address address, int pagePort, int cores, String heap, Path work, Address master, SparkSecret secret) {
        List<String> command = daemon(address, secret);
        command.add("org.apache.spark.deploy.worker.Worker");
        command.addAll(listening(address, pagePort));
        command.addAll(List.of("--cores", Integer.toString(cores), "--memory", heap));
        command.addAll(List.of("--work-dir", work.toString(), "spark://" + master));
        return command;
    }

    public Map<String, String> workerEnvironment(Path shuffleFolder) {
        return Map.of(
                "JAVA_HOME", System.getProperty("java.home"),
                "SPARK_HOME", home().toString(),
                // Spark insists on a value, and uses it only in a checkout of its own source.
                "SPARK_SCALA_VERSION", "2.13",
                "SPARK_LOCAL_DIRS", shuffleFolder.toString());
    }

    private static List<String> listening(Address address, int pagePort) {
        return List.of("--host", address.host(), "--port", "" + address.port(), "--webui-port", "" + pagePort);
    }

    private List<String> daemon(Address address, SparkSecret secret) {
        List<String> jars = List.of(home() + "/jars/*");
        List<String> command =
                Checkout.lightJava("384m", provided.isPresent() ? jars : checkout.classpath("engine", jars));
        command.add(secret.javaOption());
        // Spark's pages ask for no secret, so they must not be able to end an engine or a worker.
        command.add("-Dspark.ui.killEnabled=false");
        command.add("-Dspark.master.ui.decommission.allow.mode=DENY");
        if (!address.host().startsWith("127.")) {
            // They cannot be turned off, so they ask for a token that nobody is given. The host's own users can see
            // the key, and gain what a page on loopback would show them.
            byte[] key = new byte[PAGE_KEY_BYTES];
            new SecureRandom().nextBytes(key);
            command.add("-Dspark.ui.filters=" + PAGE_FILTER);
            command.add("-Dspark." + PAGE_FILTER + ".param.secretKey="
                    + Base64.getUrlEncoder().encodeToString(key));
        }
        Stream.of("java.lang", "java.lang.invoke", "java.nio", "java.util", "sun.nio.ch")
                .forEach(name -> command.add("--add-opens=java.base/" + name + "=ALL-UNNAMED"));
        return command;
    }
}
