package io.quorate.engine.spark;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.OperatingSystemMXBean;
import io.quorate.engine.model.ProbeResult;
import io.quorate.engine.task.MachineSettings;
import io.quorate.engine.task.ScratchDisk;
import io.quorate.exchange.Exchange;
import io.quorate.exchange.ExchangeSettings;
import io.quorate.exchange.Share;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.SparkConf;
import org.apache.spark.api.plugin.PluginContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Derives an executor's exchange from Spark's settings and from its machine. */
final class ExecutorExchange {
    private static final Logger LOG = LoggerFactory.getLogger(ExecutorExchange.class);

    /** The operator's {@code engine.exchange_memory}. */
    static final String MEMORY = "spark.quorate.exchange.memory";

    /** Of the direct memory, for the buffers of Spark, Hadoop and the network. */
    private static final long BUFFER_BYTES = 512 << 20;

    /** A cluster refuses a container that is too large, so by default the exchange adds only this share of the heap to it. */
    private static final int CONTAINER_SHARE_OF_HEAP = 4;

    private static final int FEWEST_THREADS = 2;
    private static final int MOST_THREADS = 8;

    private ExecutorExchange() {}

    /** For one engine's executors. They get it from the driver, once they have shown Spark's own secret. */
    static ByteString newSecret() {
        byte[] secret = new byte[32];
        new SecureRandom().nextBytes(secret);
        return ByteString.copyFrom(secret);
    }

    /** YARN and Kubernetes kill a container whose processes together hold more than the heap and the overhead. */
    static void fitIntoContainer(SparkConf conf) {
        long heapBytes = conf.getSizeAsMb("spark.executor.memory") << 20;
        long besideHeap = MachineSettings.bytesBesideHeap(heapBytes, conf.getInt("spark.executor.cores", 1));
        long usualBytes = heapBytes / CONTAINER_SHARE_OF_HEAP;
        if (conf.contains("spark.executor.memoryOverhead")) {
            usualBytes = Math.max(
                    0, Math.min(usualBytes, (conf.getSizeAsMb("spark.executor.memoryOverhead") << 20) - besideHeap));
        }
        conf.setIfMissing(MEMORY, usualBytes + "b");
        conf.setIfMissing("spark.executor.memoryOverhead", ((besideHeap + conf.getSizeAsBytes(MEMORY)) >> 20) + "m");
    }

    /** Without it, a JVM allows as much direct memory as heap. The result starts with a space, unless it is empty. */
    static String jvmOption(SparkConf conf) {
        long bytes = conf.getSizeAsBytes(MEMORY, "0") + BUFFER_BYTES;
        return conf.contains(MEMORY) && bytes > conf.getSizeAsMb("spark.executor.memory") << 20
                ? " -XX:MaxDirectMemorySize=" + bytes
                : "";
    }

    /** @param folders the executor's own, one on each disk */
    static Exchange start(PluginContext driver, Messages.Welcome welcome, List<Path> folders, Share.Resolver resolver)
            throws IOException {
        SparkConf conf = driver.conf();
        long heapBytes = Runtime.getRuntime().maxMemory();
        long directBytes = Long.parseLong(ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .getVMOption("MaxDirectMemorySize")
                .getValue());
        long machineBytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        long budgetBytes = budgetBytes(conf, heapBytes, directBytes == 0 ? heapBytes : directBytes, machineBytes);
        Exchange exchange = Exchange.start(
                new ExchangeSettings(
                        folders,
                        budgetBytes,
                        Ints.constrainToRange(welcome.cores(), FEWEST_THREADS, MOST_THREADS),
                        driver.executorID().equals("driver")
                                ? Optional.empty()
                                : Optional.of(new ExchangeSettings.Network(
                                        welcome.host(), ports(conf), welcome.exchangeSecret(), encrypts(conf)))),
                resolver);
        LOG.info("The exchange at {} holds up to {} MiB in memory", exchange.holder(), budgetBytes >> 20);
        return exchange;
    }

    /**
     * By default as much as the heap, but no more than half of what that leaves of the machine.
     *
     * @param machineBytes a container's limit, if there is one
     */
    static long budgetBytes(SparkConf conf, long heapBytes, long directBytes, long machineBytes) {
        long wanted = conf.contains(MEMORY)
                ? conf.getSizeAsBytes(MEMORY)
                : Math.max(0, Math.min(heapBytes, (machineBytes - heapBytes) / 2));
        return Math.min(wanted, Math.max(directBytes / 2, directBytes - BUFFER_BYTES));
    }

    /** Those that Spark tries for an executor's blocks, so that one rule of a firewall covers both. */
    static List<Integer> ports(SparkConf conf) {
        int first = conf.getInt("spark.blockManager.port", 0);
        return IntStream.rangeClosed(
                        first, first == 0 ? 0 : Math.min(65_535, first + conf.getInt("spark.port.maxRetries", 16)))
                .boxed()
                .toList();
    }

    static boolean encrypts(SparkConf conf) {
        return Stream.of(
                        "spark.network.crypto.enabled",
                        "spark.authenticate.enableSaslEncryption",
                        "spark.ssl.rpc.enabled",
                        "spark.io.encryption.enabled")
                .anyMatch(key -> conf.getBoolean(key, false));
    }

    /** Empty if the exchange could spill to each of its folders. */
    static Optional<ProbeResult> probe(List<Path> folders) {
        for (Path folder : folders) {
            ScratchDisk disk = new ScratchDisk(folder);
            try {
                disk.check();
            } catch (IOException e) {
                return Optional.of(disk.unwritable(e));
            }
        }
        return Optional.empty();
    }
}
