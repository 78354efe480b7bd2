package io.quorate.acceptance.portable;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileContext;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.MRJobConfig;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;

/**
 * A Hadoop driver that prints the sum of its inputs' lines. Its arguments are {@code KEY=VALUE}:
 *
 * <ul>
 *   <li>{@code inputs}, and an {@code optional} one that is read if a {@code look} finds it;
 *   <li>{@code stage}: a folder that a first job copies the inputs to;
 *   <li>what makes a file negative: a {@code rule} of {@link PathRule}, a {@code plug-in}, a text to {@code sign} by,
 *       or a folder of {@code debits}, which the driver qualifies.
 * </ul>
 */
public final class Ledger {
    private static final String PACKAGE = Ledger.class.getPackageName() + ".";

    private Ledger() {}

    public static void main(String[] arguments) throws Exception {
        Map<String, String> options = Stream.of(arguments)
                .map(word -> word.split("=", 2))
                .collect(Collectors.toMap(pair -> pair[0], pair -> pair[1]));
        Configuration settings = new Configuration();
        settings.set(MRJobConfig.MAP_CLASS_ATTR, PACKAGE + "CopyingMapper");
        String inputs = options.get("inputs");
        if (options.containsKey("optional") && finds(options.get("look"), options.get("optional"), settings)) {
            inputs += "," + options.get("optional");
        }
        if (options.containsKey("stage")) {
            run(settings, inputs, options.get("stage"));
            inputs = options.get("stage");
        }
        if (options.containsKey("rule")) {
            boolean usesFile = options.get("rule").matches("ABSOLUTE_FILE|FILE_WITH_DOTS");
            settings.set(MRJobConfig.MAP_CLASS_ATTR, PACKAGE + (usesFile ? "FileRuleMapper" : "RuleMapper"));
            settings.set("rule", options.get("rule"));
        } else if (options.containsKey("plug-in")) {
            settings.set(MRJobConfig.MAP_CLASS_ATTR, PACKAGE + "PlugInMapper");
            settings.set("plug-in", options.get("plug-in"));
        } else if (options.containsKey("sign")) {
            settings.set(MRJobConfig.INPUT_FORMAT_CLASS_ATTR, PACKAGE + "SigningInputFormat");
            settings.set("sign", options.get("sign"));
        } else if (options.containsKey("debits")) {
            settings.set(MRJobConfig.INPUT_FORMAT_CLASS_ATTR, PACKAGE + "SigningInputFormat");
            settings.set("sign", FileSystem.get(settings).makeQualified(new Path(options.get("debits"))) + "/");
        }
        System.out.println(
                run(settings, inputs, "sum").stream().mapToLong(Long::parseLong).sum());
    }

    private static boolean finds(String look, String name, Configuration settings) throws IOException {
        Path path = new Path(name);
        FileSystem files = path.getFileSystem(settings);
        try {
            return switch (look) {
                case "EXISTS" -> files.exists(path);
                case "GLOB" -> files.globStatus(new Path(path, "*.csv")).length > 0;
                case "LISTING" ->
                    Stream.of(files.listStatus(path.getParent()))
                            .anyMatch(each -> each.getPath().getName().equals(path.getName()));
                case "FILE_CONTEXT" ->
                    FileContext.getFileContext(settings).util().exists(path);
                case "JAVA_IO" -> new File(name).exists();
                default -> throw new IllegalArgumentException(look);
            };
        } catch (FileNotFoundException e) {
            return false;
        }
    }

    /** Runs a job without reducers, and returns the lines that it wrote. */
    static List<String> run(Configuration settings, String inputs, String output) throws Exception {
        Job job = Job.getInstance(settings);
        job.setJarByClass(Ledger.class);
        job.setNumReduceTasks(0);
        FileInputFormat.addInputPaths(job, inputs);
        FileOutputFormat.setOutputPath(job, new Path(output));
        if (!job.waitForCompletion(false)) {
            throw new IOException(job.getStatus().getFailureInfo());
        }
        FileSystem files = FileSystem.get(settings);
        List<String> lines = new ArrayList<>();
        for (FileStatus part : files.globStatus(new Path(output, "part-*"))) {
            try (InputStream content = files.open(part.getPath())) {
                lines.addAll(new String(content.readAllBytes(), UTF_8).lines().toList());
            }
        }
        return lines;
    }
}
