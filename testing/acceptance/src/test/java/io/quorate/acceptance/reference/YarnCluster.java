package io.quorate.acceptance.reference;

import io.quorate.acceptance.harness.Finished;
import io.quorate.acceptance.reference.IsolatedHosts.Host;
import java.util.List;
import java.util.stream.Collectors;

/**
 * A real Hadoop: a NameNode, a DataNode, a ResourceManager and a NodeManager, each a process, with a container for
 * every task. Each case is a user of its own, whose home in HDFS has the path of the case's folder at the submitter.
 */
final class YarnCluster {
    private static final String CLASSPATH = "/srv/hadoop/conf:/srv/quorate/testing/yarn-cluster/target/lib/*";
    private static final String OPTIONS =
            "-Xmx256m -XX:+UseSerialGC -XX:TieredStopAtLevel=1 -XX:CICompilerCount=1 -XX:-UsePerfData";
    private static final String DAEMON_OPTIONS = OPTIONS + " -Xmx512m --add-opens=java.base/java.lang=ALL-UNNAMED";
    private static final String CLIENT = "java " + OPTIONS + " -cp '" + CLASSPATH + "' org.apache.hadoop.";
    private static final int CONTAINER_MIB = 512;

    private static final String START = """
            cd /srv/hadoop
            hadoop() { java %s -cp '%s' "org.apache.hadoop.$1" "${@:2}"; }
            hadoop yarn.server.resourcemanager.ResourceManager &> resourcemanager.log &
            hadoop yarn.server.nodemanager.NodeManager &> nodemanager.log &
            hadoop hdfs.server.namenode.NameNode -format
            hadoop hdfs.server.namenode.NameNode &> namenode.log &
            hadoop hdfs.server.datanode.DataNode &> datanode.log &
            until hadoop hdfs.tools.DFSAdmin -report -live | grep '^Name:' && hadoop yarn.client.cli.NodeCLI -list | grep RUNNING; do
                [ "$(jobs -r | wc -l)" = 4 ] || { tail -n 20 ./*.log >&2; exit 1; }
            done
            """.formatted(DAEMON_OPTIONS, CLASSPATH);

    private final Host node;
    private final Host submitter;

    YarnCluster(Host node, Host submitter) {
        this.node = node;
        this.submitter = submitter;
    }

    void start(int containers) {
        for (Host host : List.of(node, submitter)) {
            configure(host, containers);
        }
        node.prepare("start", START);
    }

    /** Copies files of the submitter's into HDFS. */
    void put(String local, String target) {
        submitter.prepare("put", CLIENT + "fs.FsShell -put -d -t 8 $1 $2", local, target);
    }

    /** {@code hadoop jar}, in the case's folder. */
    Finished jar(String name, String words) {
        return submitter.run(
                "yarn-" + name,
                "cd $1/$2; HADOOP_USER_NAME=$2 " + CLIENT + "util.RunJar $3 " + words,
                Comparison.WORK,
                name,
                Comparison.JAR);
    }

    private static void configure(Host host, int containers) {
        settings(
                host,
                "core",
                "fs.defaultFS=hdfs://localhost:8020",
                "hadoop.tmp.dir=/srv/hadoop/tmp",
                "hadoop.security.group.mapping=org.apache.hadoop.security.NullGroupsMapping");
        settings(
                host,
                "hdfs",
                "dfs.replication=1",
                "dfs.permissions.enabled=false",
                "dfs.user.home.dir.prefix=" + Comparison.WORK,
                "dfs.client.block.write.locateFollowingBlock.initial.delay.ms=50",
                "dfs.client.block.write.locateFollowingBlock.retries=12");
        settings(
                host,
                "yarn",
                "yarn.resourcemanager.hostname=localhost",
                "yarn.resourcemanager.connect.retry-interval.ms=500",
                "yarn.resourcemanager.nodemanagers.heartbeat-interval-ms=200",
                "yarn.scheduler.capacity.root.queues=default",
                "yarn.scheduler.capacity.root.default.capacity=100",
                "yarn.scheduler.capacity.maximum-am-resource-percent=0.5",
                "yarn.scheduler.minimum-allocation-mb=" + CONTAINER_MIB,
                "yarn.nodemanager.hostname=localhost",
                "yarn.nodemanager.aux-services=mapreduce_shuffle",
                "yarn.nodemanager.resource.memory-mb=" + containers * CONTAINER_MIB,
                "yarn.nodemanager.container-monitor.enabled=false",
                "yarn.nodemanager.disk-health-checker.enable=false",
                "yarn.nodemanager.log-dirs=/srv/hadoop/logs");
        settings(
                host,
                "mapred",
                "mapreduce.framework.name=yarn",
                "mapreduce.application.classpath=" + CLASSPATH,
                "mapreduce.client.completion.pollinterval=200",
                "mapreduce.client.submit.file.replication=1",
                "mapreduce.map.memory.mb=" + CONTAINER_MIB,
                "mapreduce.map.java.opts=" + OPTIONS,
                // A second attempt would meet what the first has left on the node.
                "mapreduce.map.maxattempts=1",
                "mapreduce.map.speculative=false",
                "yarn.app.mapreduce.am.resource.mb=" + CONTAINER_MIB,
                "yarn.app.mapreduce.am.command-opts=" + DAEMON_OPTIONS,
                "yarn.app.mapreduce.am.scheduler.heartbeat.interval-ms=200");
        host.write("/srv/hadoop/conf/log4j.properties", """
                log4j.rootLogger=WARN,err
                log4j.appender.err=org.apache.log4j.ConsoleAppender
                log4j.appender.err.target=System.err
                log4j.appender.err.layout=org.apache.log4j.SimpleLayout
                """);
        // Maven's artifacts lack the web pages, without whose folders HDFS does not start.
        for (String pages : List.of("hdfs", "datanode", "static")) {
            host.write("/srv/hadoop/conf/webapps/" + pages + "/index.html", "");
        }
    }

    private static void settings(Host host, String file, String... settings) {
        host.write(
                "/srv/hadoop/conf/" + file + "-site.xml",
                List.of(settings).stream()
                        .map(setting -> setting.replaceFirst(
                                "(.*?)=(.*)", "<property><name>$1</name><value>$2</value></property>\n"))
                        .collect(Collectors.joining("", "<configuration>\n", "</configuration>\n")));
    }
}
