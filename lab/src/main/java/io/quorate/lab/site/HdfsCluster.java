package io.quorate.lab.site;

import io.quorate.lab.plan.Address;
import io.quorate.lab.process.Launch;
import io.quorate.lab.process.Role;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.SafeModeAction;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.protocol.HdfsConstants.DatanodeReportType;

/** A site's HDFS: a NameNode, and a DataNode on each machine. */
public record HdfsCluster(SiteSetup setup) {
    static final String MODULE = "lab-hdfs";

    /** For processes that have {@link #MODULE}'s jar on their classpath. */
    static final Map<String, String> MACHINE_SOCKETS =
            Map.of("hadoop.rpc.socket.factory.class.default", "io.quorate.lab.hdfs.MachineSockets");

    Address address() {
        return setup.addresses().nameNode(setup.name());
    }

    public URI storeUri() {
        return URI.create("hdfs://" + address() + "/store");
    }

    Map<String, String> clientSettings() {
        return Map.of(
                // Two copies, so that the loss of one machine costs the site no data.
                "dfs.replication",
                        Integer.toString(Math.min(2, setup.site().machines().size())),
                "dfs.client.block.write.replace-datanode-on-failure.policy", "NEVER",
                // A paused DataNode would hold a reader or writer for a minute or more.
                "dfs.client.socket-timeout", "10000",
                "dfs.datanode.socket.write.timeout", "20000");
    }

    /** The caller closes it. */
    public FileSystem connect() throws IOException {
        Configuration configuration = new Configuration();
        clientSettings().forEach(configuration::set);
        configuration.setInt("ipc.client.connect.max.retries", 1);
        configuration.setInt("ipc.client.rpc-timeout.ms", 60_000);
        return FileSystem.newInstance(storeUri(), configuration);
    }

    /** Whether files can be written, and so many DataNodes have reported. */
    boolean isServing(FileSystem fileSystem, int dataNodes) {
        DistributedFileSystem hdfs = (DistributedFileSystem) fileSystem;
        try {
            return hdfs.getDataNodeStats(DatanodeReportType.LIVE).length >= dataNodes
                    && !hdfs.setSafeMode(SafeModeAction.GET);
        } catch (IOException stillStarting) {
            return false;
        }
    }

    Launch nameNode() {
        Map<String, String> settings = new TreeMap<>();
        settings.put(
                "dfs.namenode.name.dir",
                setup.folder().store().resolve("namenode").toUri().toString());
        settings.put("dfs.namenode.http-address", address().host() + ":0");
        settings.put("dfs.namenode.datanode.registration.ip-hostname-check", "false");
        settings.put("dfs.namenode.safemode.extension", "0");
        settings.put("dfs.namenode.avoid.read.stale.datanode", "true");
        settings.put("dfs.namenode.avoid.write.stale.datanode", "true");
        settings.put("dfs.namenode.stale.datanode.interval", "5000");
        settings.put("dfs.namenode.redundancy.considerLoad", "false");
        return launch(Role.NAMENODE, setup.name(), address().host(), settings);
    }

    Launch dataNode(String machine) {
        Address address = setup.addresses().dataNode(machine);
        Map<String, String> settings = new TreeMap<>(MACHINE_SOCKETS);
        settings.put(
                "dfs.datanode.data.dir",
                setup.folder().store().resolve(machine).toUri().toString());
        settings.put("dfs.datanode.hostname", address.host());
        settings.put("dfs.datanode.address", address.toString());
        settings.put("dfs.datanode.http.address", address.host() + ":0");
        settings.put("dfs.datanode.ipc.address", address.host() + ":0");
        settings.put("ipc.client.connect.retry.interval", "200");
        settings.put("ipc.client.connect.max.retries", "100");
        return launch(Role.DATANODE, machine, address.host(), settings);
    }

    private Launch launch(Role role, String name, String host, Map<String, String> settings) {
        settings.putAll(clientSettings());
        settings.put("fs.defaultFS", "hdfs://" + address());
        settings.put("dfs.heartbeat.interval", "1");
        settings.put("hadoop.tmp.dir", setup.folder().machines().resolve("tmp").toString());
        List<String> command = Checkout.java("512m", setup.checkout().classpath(MODULE, List.of()));
        command.addAll(
                List.of("-Dlog4j.configuration=hdfs-log4j.properties", "io.quorate.lab.hdfs.Main", role.toString()));
        settings.forEach((key, value) -> command.add(key + "=" + value));
        return setup.launch(role, name, command, Map.of("SPARK_LOCAL_IP", host));
    }
}
