package io.quorate.bench.peers;

import java.nio.file.Path;
import org.apache.spark.SparkConf;

/** What the Spark peers share. They run in local mode, which spares them all network traffic. */
final class Sparks {
    /** Spark deletes a shuffle's files in the background, once it has been collected as garbage. */
    private static final long CLEANING_MILLIS = 700;

    private Sparks() {}

    static SparkConf settings(Path scratch) {
        return new SparkConf()
                .setAppName("peer")
                .setMaster("local[" + PeerJob.CORES + "]")
                .set("spark.driver.host", "127.0.0.1")
                .set("spark.ui.enabled", "false")
                .set("spark.log.level", "WARN")
                .set("spark.local.dir", scratch.toString())
                .set("spark.shuffle.compress", "false")
                .set("spark.shuffle.file.buffer", "128k")
                .set("spark.hadoop.io.file.buffer.size", "131072")
                .set("spark.hadoop.fs.file.impl", HadoopPeer.QuickFiles.class.getName());
    }

    static void tidy() throws InterruptedException {
        System.gc();
        Thread.sleep(CLEANING_MILLIS);
    }
}
