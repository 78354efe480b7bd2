package io.quorate.acceptance.hadoop;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.hadoop.mapreduce.lib.input.FileSplit;
import org.apache.hadoop.mapreduce.lib.input.MultipleInputs;
import org.apache.hadoop.mapreduce.lib.input.TextInputFormat;
import org.apache.hadoop.mapreduce.lib.map.InverseMapper;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;
import org.apache.hadoop.util.GenericOptionsParser;

/** {@code Habits INPUT OUTPUT}: careless things that work on Hadoop, and so must give the same here. Prints its output. */
public final class Habits extends Mapper<LongWritable, Text, Text, Text> {
    public static void main(String[] words) {
        // A JVM ends with its last thread, so nobody need wait.
        ExecutorService background = Executors.newSingleThreadExecutor();
        background.execute(() -> {
            try {
                drive(words);
            } catch (Exception e) {
                throw new IllegalStateException(e);
            }
        });
        background.shutdown();
    }

    private static void drive(String[] words) throws Exception {
        Configuration configuration = new Configuration();
        String[] arguments = new GenericOptionsParser(configuration, words).getRemainingArgs();
        // A depth-first search, and a field separator.
        configuration.set("dfs.depth", "3");
        configuration.set("fs.char", ",");
        Job job = Job.getInstance(configuration);
        job.setJarByClass(Habits.class);
        Path input = new Path(arguments[0]);
        FileSystem.get(configuration).setWorkingDirectory(input.getParent());
        // The folder's one file is read twice, and cached twice.
        for (String path : List.of(input.getName(), input.getName() + "/*")) {
            MultipleInputs.addInputPath(job, new Path(path), TextInputFormat.class, InverseMapper.class);
            job.addCacheFile(URI.create(input.getName() + "/people.csv"));
        }
        // This overrules the mapper of those inputs.
        job.setMapperClass(Habits.class);
        job.setNumReduceTasks(0);
        Path output = new Path(arguments[1]);
        FileOutputFormat.setOutputPath(job, output);
        job.waitForCompletion(false);
        // The only file that is no part is empty.
        for (FileStatus file : FileSystem.get(configuration).listStatus(output)) {
            System.out.print(read(configuration, file.getPath()));
        }
    }

    @Override
    protected void map(LongWritable offset, Text line, Context context) throws IOException, InterruptedException {
        Configuration configuration = context.getConfiguration();
        context.write(line, new Text(configuration.get("dfs.depth") + configuration.get("fs.char")));
    }

    @Override
    protected void cleanup(Context context) throws IOException, InterruptedException {
        Configuration configuration = context.getConfiguration();
        // Hadoop wraps the splits of MultipleInputs in a class that it hides.
        Path own = context.getInputSplit() instanceof FileSplit split
                ? split.getPath()
                : new Path(context.getInputSplit().toString().replaceFirst(":\\d+\\+\\d+$", ""));
        context.write(
                new Text("length"),
                new Text(String.valueOf(read(configuration, own).length())));
        for (URI cached : context.getCacheFiles()) {
            context.write(
                    new Text("cached in"), new Text(new Path(cached).getParent().getName()));
        }
    }

    private static String read(Configuration configuration, Path file) throws IOException {
        FileSystem files = FileSystem.get(configuration);
        try (InputStream content = files.open(file)) {
            return new String(content.readNBytes((int) files.getFileStatus(file).getLen()), UTF_8);
        }
    }
}
