package io.quorate.lab.site;

import io.quorate.lab.plan.Address;
import io.quorate.lab.process.Role;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.SafeModeAction;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.protocol.HdfsConstants.DatanodeReportType;

/** How HDFS is run from its jars, and reached. A port of 0 is any free one. */
public final class HdfsCommands {
    public static final String MODULE = "lab-hdfs";

    /** For processes on loopback addresses that have {@link #MODULE}'s jar on their classpath. */
    public static final Map<String, String> MACHINE_SOCKETS =
            Map.of("hadoop.rpc.socket.factory.class.default", "io.quorate.lab.hdfs.MachineSockets");

    /** Of each block, so that the loss of one machine costs the site no data. */
    public static final int USUAL_COPIES = 2;

    private HdfsCommands() {}

    public static Map<String, String> clientSettings(int copies, int dataNodes) {
        return Map.of(
                "dfs.replication", Integer.toString(Math.min(copies, dataNodes)),
                "dfs.client.block.write.replace-datanode-on-failure.policy", "NEVER",
                // A paused DataNode would hold a reader or writer for a minute or more.
                "dfs.client.socket-timeout", "10000",
                "dfs.datanode.socket.write.timeout", "20000");
    }

    /** The caller closes it. */
    public static FileSystem connect(URI store, Map<String, String> settings) throws IOException {
        Configuration configuration = new Configuration();
        settings.forEach(configuration::set);
        configuration.setInt("ipc.client.connect.max.retries", 1);
        configuration.setInt("ipc.client.rpc-timeout.ms", 60_000);
        return FileSystem.newInstance(store, configuration);
    }

    /** Whether files can be written, and so many DataNodes have reported. */
    public static boolean isServing(FileSystem fileSystem, int dataNodes) {
        DistributedFileSystem hdfs = (DistributedFileSystem) fileSystem;
        try {
            return hdfs.getDataNodeStats(DatanodeReportType.LIVE).length >= dataNodes
                    && !hdfs.setSafeMode(SafeModeAction.GET);
        } catch (IOException stillStarting) {
            return false;
        }
    }

    /** The caller may add to the settings. */
    public static Map<String, String> nameNode(Path folder, Address page) {
        Map<String, String> settings = new TreeMap<>();
        settings.put("dfs.namenode.name.dir", folder.toUri().toString());
        settings.put("dfs.namenode.http-address", page.toString());
        settings.put("dfs.namenode.datanode.registration.ip-hostname-check", "false");
        settings.put("dfs.namenode.safemode.extension", "0");
        settings.put("dfs.namenode.avoid.read.stale.datanode", "true");
        settings.put("dfs.namenode.avoid.write.stale.datanode", "true");
        settings.put("dfs.namenode.stale.datanode.interval", "5000");
        settings.put("dfs.namenode.redundancy.considerLoad", "false");
        // A copy that was ordered while its target was down is ordered again after this, by default five minutes.
        settings.put("dfs.namenode.reconstruction.pending.timeout-sec", "10");
        return settings;
    }

    /** The caller may add to the settings. */
    public static Map<String, String> dataNode(Path folder, Address address, int pagePort, int callPort) {
        Map<String, String> settings = new TreeMap<>();
        settings.put("dfs.datanode.data.dir", folder.toUri().toString());
        settings.put("dfs.datanode.hostname", address.host());
        settings.put("dfs.datanode.address", address.toString());
        settings.put("dfs.datanode.http.address", address.host() + ":" + pagePort);
        settings.put("dfs.datanode.ipc.address", address.host() + ":" + callPort);
        settings.put("ipc.client.connect.retry.interval", "200");
        settings.put("ipc.client.connect.max.retries", "100");
        return settings;
    }

    public static List<String> daemon(
            Checkout checkout, Role role, Address nameNode, Path temporary, Map<String, String> settings) {
        List<String> command = Checkout.java("512m", checkout.classpath(MODULE, List.of()));
        command.addAll(
                List.of("-Dlog4j.configuration=hdfs-log4j.properties", "io.quorate.lab.hdfs.Main", role.toString()));
        command.addAll(
                List.of("fs.defaultFS=hdfs://" + nameNode, "dfs.heartbeat.interval=1", "hadoop.tmp.dir=" + temporary));
        settings.forEach((key, value) -> command.add(key + "=" + value));
        return command;
    }
}
