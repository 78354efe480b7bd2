package io.quorate.bench.peers;

import static com.google.common.base.Preconditions.checkState;

import io.quorate.bench.data.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.FileUtil;
import org.apache.hadoop.fs.LocalFileSystem;
import org.apache.hadoop.fs.RawLocalFileSystem;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.mapreduce.lib.input.SequenceFileInputFormat;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;
import org.apache.hadoop.mapreduce.lib.output.SequenceFileOutputFormat;

/** Hadoop MapReduce in its local runner, which spares it YARN's JVM for every task. Each round is one of its jobs. */
final class HadoopPeer implements Peer {
    private final Path scratch;

    HadoopPeer(Path scratch) {
        this.scratch = scratch;
    }

    @Override
    public void run(PeerJob peerJob, Path input, Path output) throws Exception {
        HadoopTasks.current = peerJob;
        int rounds = peerJob.plan().rounds().size();
        Path from = input;
        for (int round = 0; round < rounds; round++) {
            Job job = Job.getInstance(configuration(round, peerJob));
            job.setOutputKeyClass(Text.class);
            job.setOutputValueClass(Text.class);
            if (round == 0) {
                job.setInputFormatClass(UncountedTextInput.class);
                job.setMapperClass(HadoopTasks.MapTask.class);
            } else {
                job.setInputFormatClass(SequenceFileInputFormat.class);
            }
            if (peerJob.combinesInMaps()) {
                job.setCombinerClass(HadoopTasks.CombineTask.class);
            }
            job.setPartitionerClass(HadoopTasks.Partitions.class);
            job.setReducerClass(HadoopTasks.ReduceTask.class);
            job.setNumReduceTasks(peerJob.partitionsOf(round));
            boolean last = round == rounds - 1;
            job.setOutputFormatClass(last ? HadoopTasks.PartOutput.class : SequenceFileOutputFormat.class);
            Path to = last ? output : scratch.resolve("rounds/" + round);
            FileInputFormat.addInputPath(job, new org.apache.hadoop.fs.Path(from.toUri()));
            FileOutputFormat.setOutputPath(job, new org.apache.hadoop.fs.Path(to.toUri()));
            checkState(job.waitForCompletion(false), "round %s of %s failed", round, peerJob.name());
            from = to;
        }
    }

    @Override
    public void tidy() {
        FileUtil.fullyDelete(scratch.resolve("rounds").toFile());
    }

    private Configuration configuration(int round, PeerJob job) {
        Configuration settings = new Configuration();
        settings.setInt(HadoopTasks.ROUND, round);
        settings.set("hadoop.tmp.dir", scratch.resolve("hadoop").toString());
        settings.setClass("fs.file.impl", QuickFiles.class, FileSystem.class);
        settings.setInt("io.file.buffer.size", 128 << 10);
        settings.setInt("mapreduce.client.completion.pollinterval", 20);
        settings.setInt("mapreduce.fileoutputcommitter.algorithm.version", 2);
        settings.setInt("mapreduce.local.map.tasks.maximum", PeerJob.CORES);
        settings.setInt("mapreduce.local.reduce.tasks.maximum", PeerJob.CORES);
        settings.setLong("mapreduce.input.fileinputformat.split.minsize", 128 << 20);
        // One spill for each map, and reducers that merge in memory.
        int sortMegabytes = round > 0 ? 16 : job.name().equals(Workload.SETTLEMENT) ? 64 : 256;
        settings.setInt("mapreduce.task.io.sort.mb", sortMegabytes);
        settings.setFloat("mapreduce.map.sort.spill.percent", 0.99f);
        settings.setInt("mapreduce.task.io.sort.factor", 256);
        settings.setLong(
                "mapreduce.reduce.memory.totalbytes", Runtime.getRuntime().maxMemory() / PeerJob.CORES / 2);
        settings.setFloat("mapreduce.reduce.shuffle.input.buffer.percent", 1);
        settings.setFloat("mapreduce.reduce.shuffle.merge.percent", 0.9f);
        settings.setFloat("mapreduce.reduce.input.buffer.percent", 1);
        return settings;
    }

    /** Without its native library, Hadoop starts a chmod process for every file; a real installation would not. */
    public static final class QuickFiles extends LocalFileSystem {
        public QuickFiles() {
            super(new RawLocalFileSystem() {
                @Override
                public void setPermission(org.apache.hadoop.fs.Path path, FsPermission permission) throws IOException {
                    Files.setPosixFilePermissions(
                            pathToFile(path).toPath(), PosixFilePermissions.fromString(permission.toString()));
                }
            });
            setWriteChecksum(false);
            setVerifyChecksum(false);
        }
    }
}
