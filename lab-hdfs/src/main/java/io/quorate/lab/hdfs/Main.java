package io.quorate.lab.hdfs;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.DFSConfigKeys;
import org.apache.hadoop.hdfs.HdfsConfiguration;
import org.apache.hadoop.hdfs.server.common.HdfsServerConstants.StartupOption;
import org.apache.hadoop.hdfs.server.datanode.DataNode;
import org.apache.hadoop.hdfs.server.namenode.NameNode;
import org.apache.hadoop.metrics2.lib.DefaultMetricsSystem;

/** Runs {@code namenode} or {@code datanode}, with the rest of the arguments as its {@code key=value} settings. */
public final class Main {
    private Main() {}

    public static void main(String[] arguments) {
        Configuration configuration = new HdfsConfiguration();
        for (int i = 1; i < arguments.length; i++) {
            String[] setting = arguments[i].split("=", 2);
            configuration.set(setting[0], setting[1]);
        }
        try {
            if (arguments[0].equals("namenode")) {
                runNameNode(configuration);
            } else {
                DataNode.createDataNode(new String[0], configuration);
            }
        } catch (IOException | RuntimeException e) {
            // Threads that have started would keep a broken daemon alive.
            e.printStackTrace();
            System.exit(1);
        }
    }

    /** Formatting here saves the start of a second JVM. */
    private static void runNameNode(Configuration configuration) throws IOException {
        Path folder = Path.of(URI.create(configuration.get(DFSConfigKeys.DFS_NAMENODE_NAME_DIR_KEY)));
        if (!Files.exists(folder.resolve("current/VERSION"))) {
            // DataNodes that outlive their NameNode's disk refuse a cluster of another name.
            StartupOption.FORMAT.setClusterId("quorate");
            NameNode.format(configuration);
            // Formatting has registered metrics that the daemon would find taken.
            DefaultMetricsSystem.shutdown();
        }
        NameNode.createNameNode(new String[0], configuration).join();
    }
}
