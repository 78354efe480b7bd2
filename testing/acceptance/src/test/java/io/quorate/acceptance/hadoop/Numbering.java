package io.quorate.acceptance.hadoop;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.mapreduce.lib.input.FileSplit;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;
import org.apache.hadoop.util.GenericOptionsParser;

/** {@code Numbering INPUTS OUTPUT}: gives each line an ID that is made of its map's number. Prints each part. */
public final class Numbering extends Mapper<LongWritable, Text, LongWritable, Text> {
    private long lines;

    public static void main(String[] words) throws Exception {
        Configuration configuration = new Configuration();
        String[] arguments = new GenericOptionsParser(configuration, words).getRemainingArgs();
        Job job = Job.getInstance(configuration);
        job.setMapperClass(Numbering.class);
        job.setNumReduceTasks(0);
        FileInputFormat.setInputPaths(job, arguments[0]);
        FileOutputFormat.setOutputPath(job, new Path(arguments[1]));
        job.waitForCompletion(false);
        FileSystem files = FileSystem.get(configuration);
        for (FileStatus part : files.globStatus(new Path(arguments[1], "part-*"))) {
            try (InputStream content = files.open(part.getPath())) {
                System.out.print(part.getPath().getName() + "\n" + new String(content.readAllBytes(), UTF_8));
            }
        }
    }

    /** With {@code -D measure=true} it also writes the length of its split, and of its file. */
    @Override
    protected void cleanup(Context context) throws IOException, InterruptedException {
        if (context.getConfiguration().getBoolean("measure", false)) {
            FileSplit split = (FileSplit) context.getInputSplit();
            try (InputStream file =
                    split.getPath().getFileSystem(context.getConfiguration()).open(split.getPath())) {
                context.write(new LongWritable(split.getLength()), new Text("of " + file.readAllBytes().length));
            }
        }
    }

    @Override
    protected void map(LongWritable offset, Text line, Context context) throws IOException, InterruptedException {
        // Only a later line needs the number of maps, which a job with a long file is not told.
        long maps = lines == 0 ? 0 : context.getConfiguration().getInt("mapreduce.job.maps", 0);
        context.write(new LongWritable(context.getTaskAttemptID().getTaskID().getId() + maps * lines++), line);
    }
}
