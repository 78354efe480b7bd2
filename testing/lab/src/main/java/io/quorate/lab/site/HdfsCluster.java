package io.quorate.lab.site;

import io.quorate.lab.plan.Address;
import io.quorate.lab.process.Launch;
import io.quorate.lab.process.Role;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.hadoop.fs.FileSystem;

/** A site's HDFS: a NameNode, and a DataNode on each machine. */
public record HdfsCluster(SiteSetup setup) {
    Address address() {
        return setup.addresses().nameNode(setup.name());
    }

    public URI storeUri() {
        return URI.create("hdfs://" + address() + "/store");
    }

    /** The daemons get them too, so the site's own settings of HDFS hold for all of it. */
    Map<String, String> clientSettings() {
        Map<String, String> settings = new TreeMap<>(HdfsCommands.clientSettings(
                HdfsCommands.USUAL_COPIES, setup.site().machines().size()));
        setup.site().settings().forEach((key, value) -> {
            if (key.startsWith("store.hadoop.dfs.")) {
                settings.put(key.substring("store.hadoop.".length()), value);
            }
        });
        return settings;
    }

    /** The caller closes it. */
    public FileSystem connect() throws IOException {
        return HdfsCommands.connect(storeUri(), clientSettings());
    }

    Launch nameNode() {
        Map<String, String> settings = HdfsCommands.nameNode(
                setup.folder().store().resolve("namenode"),
                new Address(address().host(), 0));
        return launch(Role.NAMENODE, setup.name(), address().host(), settings);
    }

    Launch dataNode(String machine) {
        Address address = setup.addresses().dataNode(machine);
        Map<String, String> settings =
                HdfsCommands.dataNode(setup.folder().store().resolve(machine), address, 0, 0);
        settings.putAll(HdfsCommands.MACHINE_SOCKETS);
        // As the guide says. Without it the site would sign for no delivery.
        settings.put("dfs.datanode.synconclose", "true");
        return launch(Role.DATANODE, machine, address.host(), settings);
    }

    private Launch launch(Role role, String name, String host, Map<String, String> settings) {
        settings.putAll(clientSettings());
        List<String> command = HdfsCommands.daemon(
                setup.checkout(), role, address(), setup.folder().machines().resolve("tmp"), settings);
        return setup.launch(role, name, command, Map.of("SPARK_LOCAL_IP", host));
    }
}
