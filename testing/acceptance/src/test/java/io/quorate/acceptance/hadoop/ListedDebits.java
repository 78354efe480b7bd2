package io.quorate.acceptance.hadoop;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Paths;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.NullWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.mapreduce.lib.input.FileSplit;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;

/**
 * {@code ListedDebits LIST}: caches a list with the qualified path of {@code owed/a}, and prints that file's lines with a
 * minus sign if the mapper finds its split's path in the list. A list whose name ends in {@code .gz} is compressed.
 */
@SuppressWarnings("SameNameButDifferent") // Hadoop calls both a mapper's and a reducer's context Context.
public final class ListedDebits extends Mapper<LongWritable, Text, NullWritable, Text> {
    @Override
    protected void map(LongWritable offset, Text line, Context context) throws IOException, InterruptedException {
        String list = new Path(context.getCacheFiles()[0]).getName();
        try (InputStream stored = Files.newInputStream(Paths.get(list));
                InputStream content = list.endsWith(".gz") ? new GZIPInputStream(stored) : stored) {
            String own = ((FileSplit) context.getInputSplit()).getPath().toString();
            String sign = new String(content.readAllBytes(), UTF_8).equals(own) ? "-" : "";
            context.write(NullWritable.get(), new Text(sign + line));
        }
    }

    public static void main(String[] arguments) throws Exception {
        Job job = Job.getInstance();
        FileSystem files = FileSystem.get(job.getConfiguration());
        Path debits = files.makeQualified(new Path("owed/a"));
        try (OutputStream stored = files.create(new Path(arguments[0]));
                OutputStream content = arguments[0].endsWith(".gz") ? new GZIPOutputStream(stored) : stored) {
            content.write(debits.toString().getBytes(UTF_8));
        }
        job.addCacheFile(URI.create(arguments[0]));
        job.setMapperClass(ListedDebits.class);
        job.setNumReduceTasks(0);
        FileInputFormat.addInputPath(job, debits);
        FileOutputFormat.setOutputPath(job, new Path("signed"));
        job.waitForCompletion(false);
        System.out.print(Files.readString(Paths.get("signed/part-m-00000")));
    }
}
