package io.quorate.acceptance.hadoop;

import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;

/** Copies an input, and a second one if that exists. The third argument is the output. */
public final class OptionalInput {
    private OptionalInput() {}

    public static void main(String[] arguments) throws Exception {
        Job job = Job.getInstance(new Configuration());
        FileInputFormat.addInputPath(job, new Path(arguments[0]));
        Path late = new Path(arguments[1]);
        if (late.getFileSystem(job.getConfiguration()).exists(late)) {
            FileInputFormat.addInputPath(job, late);
        }
        FileOutputFormat.setOutputPath(job, new Path(arguments[2]));
        System.exit(job.waitForCompletion(false) ? 0 : 1);
    }
}
