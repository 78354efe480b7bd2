package io.quorate.acceptance.hadoop;

import java.io.IOException;
import java.net.URI;
import java.time.Year;
import java.time.ZoneOffset;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapred.JobClient;
import org.apache.hadoop.mapred.JobConf;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;
import org.apache.hadoop.mapreduce.lib.output.MapFileOutputFormat;
import org.apache.hadoop.mapreduce.lib.output.MultipleOutputs;
import org.apache.hadoop.mapreduce.lib.output.TextOutputFormat;
import org.apache.hadoop.mapreduce.lib.partition.TotalOrderPartitioner;

/** Jobs that Quorate must refuse, or that do what Hadoop allows only because each task has a JVM of its own. */
public final class Misfits extends Mapper<LongWritable, Text, Text, Text> {
    private static int tasksInThisJvm;

    static Job configure(String name, Job job) throws IOException {
        job.setMapperClass(Misfits.class);
        job.getConfiguration().set("misfit", name);
        switch (name) {
            case "static" -> job.setReducerClass(ReadTwice.class);
            case "database" -> job.setInputFormatClass(Formats.OfNoFile.class);
            case "mapfile" -> job.setOutputFormatClass(MapFileOutputFormat.class);
            case "compressed" -> FileOutputFormat.setCompressOutput(job, true);
            case "archive" -> job.addCacheArchive(URI.create("tables.zip"));
            case "outputs" ->
                MultipleOutputs.addNamedOutput(job, "side", TextOutputFormat.class, Text.class, Text.class);
            case "total" -> job.setPartitionerClass(TotalOrderPartitioner.class);
            case "hdfs" -> job.addCacheFile(URI.create("hdfs://elsewhere/table"));
            case "secret" -> job.getCredentials().addSecretKey(new Text("salt"), new byte[1]);
            case "side" -> job.setMapperClass(SideOutput.class);
            case "old" -> {
                JobConf old = new JobConf();
                old.setOutputFormat(org.apache.hadoop.mapred.lib.NullOutputFormat.class);
                JobClient.runJob(old);
            }
            default -> {}
        }
        return job;
    }

    @Override
    public void run(Context context) throws IOException, InterruptedException {
        String value = switch (context.getConfiguration().get("misfit")) {
            case "static" ->
                "task " + ++tasksInThisJvm + " of " + context.getTaskAttemptID().getJobID() + " sees Guava: "
                        + sees("com.google.common.base.Joiner");
            case "library" -> ownJoiner();
            case "year" -> Year.now(ZoneOffset.UTC).toString();
            case "peek" ->
                FileSystem.get(context.getConfiguration())
                        .getFileStatus(new Path("/etc/hostname"))
                        .toString();
            default -> throw new IllegalStateException("this job fails on purpose");
        };
        context.write(new Text("key"), new Text(value));
    }

    /** Neither its configuration nor a field gives it away. */
    public static final class SideOutput extends Mapper<LongWritable, Text, Text, Text> {
        @Override
        protected void cleanup(Context context) throws IOException, InterruptedException {
            MultipleOutputs<Text, Text> outputs = new MultipleOutputs<>(context);
            outputs.write(new Text("key"), new Text("value"), "side");
            outputs.close();
        }
    }

    /** Guava's own has no such constructor. */
    private static String ownJoiner() {
        try {
            return Class.forName("com.google.common.base.Joiner")
                    .getConstructor()
                    .newInstance()
                    .toString();
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }

    private static boolean sees(String className) {
        try {
            return Class.forName(className) != null;
        } catch (ClassNotFoundException e) {
            return false;
        }
    }
}
