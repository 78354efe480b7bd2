package io.quorate.acceptance.hadoop;

import java.io.IOException;
import org.apache.hadoop.conf.Configured;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.io.compress.CompressionCodecFactory;
import org.apache.hadoop.io.compress.GzipCodec;
import org.apache.hadoop.mapreduce.InputSplit;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.hadoop.mapreduce.RecordReader;
import org.apache.hadoop.mapreduce.TaskAttemptContext;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.mapreduce.lib.input.FileSplit;
import org.apache.hadoop.mapreduce.lib.input.KeyValueLineRecordReader;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;
import org.apache.hadoop.util.Tool;
import org.apache.hadoop.util.ToolRunner;

/** Writes each line beside the name of its file. The arguments are the inputs, with commas, and the output. */
public final class CopyLines extends Configured implements Tool {
    public static void main(String[] arguments) throws Exception {
        System.exit(ToolRunner.run(new CopyLines(), arguments));
    }

    @Override
    public int run(String[] arguments) throws Exception {
        Job job = Job.getInstance(getConf());
        job.setMapperClass(WithName.class);
        job.setOutputKeyClass(Text.class);
        job.setOutputValueClass(Text.class);
        FileInputFormat.setInputPaths(job, arguments[0]);
        FileOutputFormat.setOutputPath(job, new Path(arguments[1]));
        return job.waitForCompletion(false) ? 0 : 1;
    }

    /** A format of the job's own, whose reader wraps one of lines. */
    public static final class OwnFormat extends FileInputFormat<Text, Text> {
        @Override
        public RecordReader<Text, Text> createRecordReader(InputSplit split, TaskAttemptContext context)
                throws IOException {
            return new KeyValueLineRecordReader(context.getConfiguration());
        }
    }

    public static final class WithName extends Mapper<Object, Text, Text, Text> {
        @Override
        protected void setup(Context context) {
            if (!(new CompressionCodecFactory(context.getConfiguration()).getCodec(new Path("side.gz"))
                    instanceof GzipCodec)) {
                throw new IllegalStateException("a mapper could not decode a cached file");
            }
        }

        @Override
        protected void map(Object key, Text value, Context context) throws IOException, InterruptedException {
            String name = ((FileSplit) context.getInputSplit()).getPath().getName();
            context.write(new Text(name), key instanceof LongWritable ? value : (Text) key);
        }
    }
}
