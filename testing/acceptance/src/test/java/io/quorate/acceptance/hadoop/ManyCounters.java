package io.quorate.acceptance.hadoop;

import java.io.IOException;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.mapreduce.lib.output.NullOutputFormat;

/** {@code ManyCounters INPUT}: each line has 40 groups of two counters. Prints the last counter of the line {@code b}. */
public final class ManyCounters extends Mapper<Object, Text, Text, Text> {
    public static void main(String[] arguments) throws Exception {
        Job job = Job.getInstance();
        job.setMapperClass(ManyCounters.class);
        job.setNumReduceTasks(0);
        job.setOutputFormatClass(NullOutputFormat.class);
        FileInputFormat.setInputPaths(job, new Path(arguments[0]));
        job.waitForCompletion(true);
        System.out.println(job.getCounters().findCounter("b39", "1").getValue());
    }

    @Override
    protected void map(Object offset, Text line, Context context) throws IOException {
        for (int number = 0; number < 80; number++) {
            context.getCounter(line.toString() + number / 2, String.valueOf(number % 2))
                    .increment(number);
        }
    }
}
