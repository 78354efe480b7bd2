package io.quorate.acceptance.portable;

import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.hadoop.util.GenericOptionsParser;

/**
 * Prints each line of the folder {@code lines} with its answer. A line is {@code hadoop:} and a {@link HadoopProbe}, or
 * one of {@link LineAnswers}. For commands this stands in for Hadoop Streaming, whose jar the build does not have.
 */
public final class LineMapper extends Mapper<LongWritable, Text, Text, Text> {
    @Override
    protected void map(LongWritable offset, Text text, Context context) throws IOException, InterruptedException {
        String line = text.toString();
        String answer = line.startsWith("hadoop:")
                ? HadoopProbe.valueOf(line.substring("hadoop:".length())).answer(context)
                : LineAnswers.of(line);
        context.write(text, new Text(answer));
    }

    public static void main(String[] arguments) throws Exception {
        Configuration settings = new GenericOptionsParser(arguments).getConfiguration();
        Job job = Job.getInstance(settings);
        job.setMapperClass(LineMapper.class);
        job.getConfiguration().set("folder", new File("").getAbsolutePath());
        for (File file : new File("lines").listFiles()) {
            if (Files.readString(file.toPath()).contains(HadoopProbe.CACHED_AS_TYPED.name())) {
                job.getConfiguration().set("typed-probe", TypedPathProbe.class.getName());
            }
        }
        job.addCacheFile(URI.create(new File("table").getAbsolutePath() + "#link"));
        Ledger.run(job.getConfiguration(), "lines", "answers").forEach(System.out::println);
    }
}
