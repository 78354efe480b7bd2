package io.quorate.acceptance.hadoop;

import org.apache.hadoop.fs.Path;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;

/** {@code TwoInputs FIRST SECOND OUTPUT}: copies the lines of both. */
public final class TwoInputs {
    private TwoInputs() {}

    public static void main(String[] arguments) throws Exception {
        Job job = Job.getInstance();
        job.setJarByClass(TwoInputs.class);
        FileInputFormat.setInputPaths(job, new Path(arguments[0]), new Path(arguments[1]));
        FileOutputFormat.setOutputPath(job, new Path(arguments[2]));
        job.waitForCompletion(false);
    }
}
