package io.quorate.acceptance.hadoop;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.mapreduce.lib.input.FileSplit;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;
import org.apache.hadoop.util.GenericOptionsParser;

/**
 * {@code Documents INPUT OUTPUT}: two jobs without reducers, whose tasks ask about their job as TF-IDF does. The second job
 * and the driver find the parts before them by Hadoop's names. Prints the second job's output.
 */
public final class Documents extends Mapper<Object, Text, Text, Text> {
    public static void main(String[] words) throws Exception {
        Configuration configuration = new Configuration();
        String[] arguments = new GenericOptionsParser(configuration, words).getRemainingArgs();
        Path parts = new Path(arguments[0]);
        for (String name : new String[] {"first", "second"}) {
            Job job = Job.getInstance(configuration, name);
            job.setMapperClass(Documents.class);
            job.setNumReduceTasks(0);
            FileInputFormat.addInputPath(job, parts);
            String usual = arguments[1] + "/" + name;
            Path output = new Path(name.equals("first") ? configuration.get("between", usual) : usual);
            FileOutputFormat.setOutputPath(job, output);
            job.waitForCompletion(false);
            System.out.println(job.getConfiguration().get(FileInputFormat.NUM_INPUT_FILES));
            parts = new Path(output, "part-m-*");
        }
        FileSystem files = FileSystem.get(configuration);
        for (FileStatus part : files.globStatus(parts)) {
            try (InputStream content = files.open(part.getPath())) {
                System.out.print(new String(content.readAllBytes(), UTF_8));
            }
        }
    }

    @Override
    protected void map(Object offset, Text line, Context context) throws IOException, InterruptedException {
        Configuration settings = context.getConfiguration();
        String about = String.join(
                " ",
                ((FileSplit) context.getInputSplit()).getPath().getName(),
                context.getJobName(),
                context.getUser(),
                settings.get(FileInputFormat.NUM_INPUT_FILES),
                settings.get("mapred.map.tasks"));
        context.write(line, new Text(about));
    }
}
