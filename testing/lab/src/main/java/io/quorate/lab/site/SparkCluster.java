package io.quorate.lab.site;

import io.quorate.lab.plan.Address;
import io.quorate.lab.process.Launch;
import io.quorate.lab.process.Role;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A site's standalone Spark cluster. */
record SparkCluster(SiteSetup setup) {

    Address address() {
        return setup.addresses().master(setup.name());
    }

    String url() {
        return "spark://" + address();
    }

    SparkSecret secret() {
        return new SparkSecret(
                setup.folder().root().resolve("spark.secret"), setup.site().settings());
    }

    Launch master() {
        Map<String, String> environment = new HashMap<>(secret().environment());
        environment.put("SPARK_LOCAL_IP", address().host());
        return setup.launch(
                Role.MASTER,
                setup.name(),
                setup.spark()
                        .master(
                                address(),
                                setup.addresses().masterPage(setup.name()).port(),
                                secret()),
                environment);
    }

    Launch worker(String machine) {
        String host = setup.addresses().machineHost(machine);
        Path scratch = setup.folder().machine(machine);
        List<String> command = setup.spark()
                .worker(
                        new Address(host, 0),
                        0,
                        setup.site().coresPerMachine(),
                        setup.taskHeap(),
                        scratch.resolve("work"),
                        address(),
                        secret());
        Map<String, String> environment = new HashMap<>(setup.environmentOf(machine));
        environment.putAll(setup.spark().workerEnvironment(scratch.resolve("local")));
        environment.putAll(secret().environment());
        if (setup.site().enables("spark.shuffle.service.enabled")) {
            // The worker's executors inherit this, and so know its service's port.
            environment.put(
                    "JAVA_TOOL_OPTIONS",
                    "-Dspark.shuffle.service.enabled=true -Dspark.shuffle.service.db.enabled=false -Dspark.shuffle.service.port="
                            + setup.addresses().shuffleServicePort(setup.ordinalOf(machine)));
        }
        return setup.launch(Role.WORKER, machine, command, environment);
    }
}
