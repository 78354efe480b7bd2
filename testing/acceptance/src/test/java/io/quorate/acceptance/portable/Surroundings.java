package io.quorate.acceptance.portable;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Paths;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.hadoop.mapreduce.Reducer;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.mapreduce.lib.input.NLineInputFormat;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;
import org.apache.hadoop.mapreduce.lib.output.LazyOutputFormat;
import org.apache.hadoop.mapreduce.lib.output.TextOutputFormat;
import org.apache.hadoop.util.GenericOptionsParser;

/** A Hadoop driver that prints what it can observe of its JVM, and then what two maps of one file and a reduce can of theirs. */
public final class Surroundings {
    private Surroundings() {}

    public static final class Looking extends Mapper<Object, Text, Text, Text> {
        @Override
        protected void map(Object offset, Text line, Mapper<Object, Text, Text, Text>.Context context)
                throws IOException, InterruptedException {
            context.write(line, new Text(TaskProbe.lookAndLeaveTraces(context)));
        }
    }

    public static final class LookingAgain extends Reducer<Text, Text, Text, Text> {
        @Override
        protected void setup(Reducer<Text, Text, Text, Text>.Context context) throws IOException, InterruptedException {
            // A lazy writer is made at the first record, so only the first of these separators counts.
            context.getConfiguration().set(TextOutputFormat.SEPARATOR, " sees\n");
            context.write(new Text("reduce"), new Text(TaskProbe.lookAndLeaveTraces(context)));
            context.getConfiguration().set(TextOutputFormat.SEPARATOR, " too late\n");
        }
    }

    public static void main(String[] arguments) throws Exception {
        Files.writeString(Paths.get("origin.txt"), "cached file");
        Files.writeString(Paths.get("rates.csv"), "7");
        Files.writeString(Paths.get("rate.sh"), "#!/bin/sh\necho 7\n");
        pack("library.jar", "origin.txt", "library");
        pack("plug-in.jar", "META-INF/services/java.sql.Driver", EmbeddedDriver.class.getName());
        String options = "-files origin.txt,rates.csv#eur.csv,rate.sh,plug-in.jar -libjars library.jar -D rate=7";
        Configuration settings = new GenericOptionsParser(options.split(" ", -1)).getConfiguration();
        FileSystem files = FileSystem.get(settings);
        try (OutputStream maps = files.create(new Path("maps"))) {
            maps.write("first map\nlater map\n".getBytes(UTF_8));
        }
        Job job = Job.getInstance(settings);
        job.setJarByClass(Surroundings.class);
        job.setInputFormatClass(NLineInputFormat.class);
        job.setMapperClass(Looking.class);
        job.setReducerClass(LookingAgain.class);
        job.setOutputKeyClass(Text.class);
        LazyOutputFormat.setOutputFormatClass(job, TextOutputFormat.class);
        FileInputFormat.addInputPaths(job, "maps");
        FileOutputFormat.setOutputPath(job, new Path("seen"));
        if (!job.waitForCompletion(false)) {
            throw new IOException(job.getStatus().getFailureInfo());
        }
        System.out.println("driver sees");
        System.out.println("system loader has the job: " + TaskProbe.isOnSystemClassPath());
        System.out.println("resources: " + TaskProbe.origins());
        try (InputStream seen = files.open(new Path("seen/part-r-00000"))) {
            System.out.print(new String(seen.readAllBytes(), UTF_8));
        }
    }

    private static void pack(String jar, String entry, String content) throws IOException {
        try (JarOutputStream out = new JarOutputStream(Files.newOutputStream(Paths.get(jar)))) {
            out.putNextEntry(new JarEntry(entry));
            out.write(content.getBytes(UTF_8));
        }
    }
}
