package io.quorate.lab.hdfs;

import java.io.IOException;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.HdfsConfiguration;
import org.apache.hadoop.hdfs.server.datanode.DataNode;
import org.apache.hadoop.hdfs.server.namenode.NameNode;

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
        NameFolder folder = new NameFolder(configuration);
        folder.prepare();
        NameNode nameNode = NameNode.createNameNode(new String[0], configuration);
        folder.sync();
        nameNode.join();
    }
}
