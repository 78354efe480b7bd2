package io.quorate.check.data;

import java.io.IOException;
import java.nio.file.Files;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.hadoop.mapreduce.Reducer;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;
import org.apache.hadoop.util.GenericOptionsParser;

/** {@link TableJob} as an ordinary Hadoop program. Its arguments: {@code -files WEIGHT INPUT PARTITIONS OUTPUT}. */
@SuppressWarnings("SameNameButDifferent") // Hadoop calls both a mapper's and a reducer's context Context.
public final class HadoopTableJob {
    private HadoopTableJob() {}

    public static void main(String[] words) throws IOException, InterruptedException, ClassNotFoundException {
        Configuration configuration = new Configuration();
        String[] arguments = new GenericOptionsParser(configuration, words).getRemainingArgs();
        Job job = Job.getInstance(configuration);
        job.setJarByClass(HadoopTableJob.class);
        job.setMapperClass(Weighing.class);
        job.setCombinerClass(Adding.class);
        job.setReducerClass(Adding.class);
        job.setOutputKeyClass(Text.class);
        job.setOutputValueClass(LongWritable.class);
        job.setNumReduceTasks(Integer.parseInt(arguments[1]));
        FileInputFormat.setInputDirRecursive(job, true);
        FileInputFormat.addInputPath(job, new Path(arguments[0]));
        FileOutputFormat.setOutputPath(job, new Path(arguments[2]));
        System.exit(job.waitForCompletion(false) ? 0 : 1);
    }

    public static final class Weighing extends Mapper<LongWritable, Text, Text, LongWritable> {
        /** Added to, which is right only if every task starts with fresh statics, as it does in Hadoop. */
        private static long weight;

        private static void load() throws IOException {
            weight += Long.parseLong(
                    Files.readString(java.nio.file.Path.of(TableJob.FILE_NAME)).strip());
        }

        @Override
        protected void setup(Context context) throws IOException {
            load();
        }

        @Override
        protected void map(LongWritable offset, Text line, Context context) throws IOException, InterruptedException {
            String text = line.toString();
            context.write(
                    new Text("k" + text.substring(0, Math.min(2, text.length()))),
                    new LongWritable(text.length() + weight));
        }
    }

    public static final class Adding extends Reducer<Text, LongWritable, Text, LongWritable> {
        @Override
        protected void reduce(Text key, Iterable<LongWritable> values, Context context)
                throws IOException, InterruptedException {
            long sum = 0;
            for (LongWritable value : values) {
                sum += value.get();
            }
            context.write(key, new LongWritable(sum));
        }
    }
}
