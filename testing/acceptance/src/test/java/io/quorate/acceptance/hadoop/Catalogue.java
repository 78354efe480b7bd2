package io.quorate.acceptance.hadoop;

import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.UUID;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.conf.Configured;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.IntWritable;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.SequenceFile;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Counter;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.TaskCounter;
import org.apache.hadoop.mapreduce.lib.chain.ChainMapper;
import org.apache.hadoop.mapreduce.lib.chain.ChainReducer;
import org.apache.hadoop.mapreduce.lib.fieldsel.FieldSelectionHelper;
import org.apache.hadoop.mapreduce.lib.fieldsel.FieldSelectionMapper;
import org.apache.hadoop.mapreduce.lib.fieldsel.FieldSelectionReducer;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.mapreduce.lib.input.KeyValueTextInputFormat;
import org.apache.hadoop.mapreduce.lib.input.MultipleInputs;
import org.apache.hadoop.mapreduce.lib.input.SequenceFileInputFormat;
import org.apache.hadoop.mapreduce.lib.input.TextInputFormat;
import org.apache.hadoop.mapreduce.lib.map.InverseMapper;
import org.apache.hadoop.mapreduce.lib.map.RegexMapper;
import org.apache.hadoop.mapreduce.lib.map.TokenCounterMapper;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;
import org.apache.hadoop.mapreduce.lib.output.SequenceFileOutputFormat;
import org.apache.hadoop.mapreduce.lib.reduce.IntSumReducer;
import org.apache.hadoop.mapreduce.lib.reduce.LongSumReducer;
import org.apache.hadoop.util.Tool;
import org.apache.hadoop.util.ToolRunner;

/**
 * An ordinary Hadoop driver, which knows nothing of Quorate: {@code Catalogue INPUT OUTPUT STOP-WORDS JOB...}. It
 * prints each job's counters, and its time on stderr. The input is what {@link Shop} writes.
 */
public final class Catalogue extends Configured implements Tool {
    public static final List<String> JOBS = List.of(
            "tokens", "regex", "fields", "chained", "secondary", "join", "ranking", "filter", "gzip", "sequence");

    private static final List<TaskCounter> COMPARABLE_COUNTERS =
            List.of(TaskCounter.MAP_INPUT_RECORDS, TaskCounter.REDUCE_INPUT_GROUPS, TaskCounter.REDUCE_OUTPUT_RECORDS);

    private Path input;
    private URI stopWords;

    public static void main(String[] arguments) throws Exception {
        System.exit(ToolRunner.run(new Catalogue(), arguments));
    }

    @Override
    public int run(String[] arguments) throws Exception {
        input = new Path(arguments[0]);
        stopWords = new URI(arguments[2]);
        for (String name : List.of(arguments).subList(3, arguments.length)) {
            long startNanos = System.nanoTime();
            Path output = new Path(arguments[1], name);
            Path between = new Path(getConf().get("between", arguments[1] + "/temporary-" + UUID.randomUUID()));
            Job job = switch (name) {
                case "tokens" -> tokens("sales");
                case "gzip" -> tokens("packed");
                case "regex" -> regex();
                case "fields" -> fields();
                case "chained" -> chained();
                case "secondary" -> SecondarySort.configure(job("sales"));
                case "join" -> join();
                case "ranking" -> ranking(between);
                case "filter" -> filter(job("sales"));
                case "sequence" -> sequence(between);
                default -> Misfits.configure(name, job("customers"));
            };
            complete(job, output);
            between.getFileSystem(getConf()).delete(between, true);
            for (TaskCounter counter : COMPARABLE_COUNTERS) {
                System.out.println(name + " " + counter + " "
                        + job.getCounters().findCounter(counter).getValue());
            }
            for (Counter counter : job.getCounters().getGroup(StopWordFilter.Lines.class.getName())) {
                System.out.println(name + " " + counter.getName() + " " + counter.getValue());
            }
            System.err.println("time " + name + " " + (System.nanoTime() - startNanos) / 1_000_000);
        }
        return 0;
    }

    private static void complete(Job job, Path output) throws Exception {
        FileOutputFormat.setOutputPath(job, output);
        if (!job.waitForCompletion(false)) {
            // Not 1, so that a test can tell whose exit code it sees.
            System.exit(17);
        }
    }

    private Job job(String... folders) throws IOException {
        Job job = Job.getInstance(getConf(), "started at " + System.nanoTime());
        job.setJarByClass(Catalogue.class);
        job.setNumReduceTasks(getConf().getInt("reducers", 2));
        job.setOutputKeyClass(Text.class);
        job.setOutputValueClass(Text.class);
        for (String folder : folders) {
            FileInputFormat.addInputPath(job, new Path(input, folder));
        }
        return job;
    }

    private Job tokens(String folder) throws IOException {
        Job job = job(folder);
        job.setMapperClass(TokenCounterMapper.class);
        job.setCombinerClass(IntSumReducer.class);
        job.setReducerClass(IntSumReducer.class);
        job.setOutputValueClass(IntWritable.class);
        return job;
    }

    private Job regex() throws IOException {
        Job job = job("sales");
        job.getConfiguration().set(RegexMapper.PATTERN, "\\bw(\\d*7)\\b");
        job.getConfiguration().setInt(RegexMapper.GROUP, 1);
        job.setMapperClass(RegexMapper.class);
        job.setCombinerClass(LongSumReducer.class);
        job.setReducerClass(LongSumReducer.class);
        job.setOutputValueClass(LongWritable.class);
        return job;
    }

    private Job fields() throws IOException {
        Job job = job("sales");
        job.getConfiguration().set(FieldSelectionHelper.MAP_OUTPUT_KEY_VALUE_SPEC, "1,0:2");
        job.getConfiguration().set(FieldSelectionHelper.REDUCE_OUTPUT_KEY_VALUE_SPEC, "1:2,0");
        job.setMapperClass(FieldSelectionMapper.class);
        job.setReducerClass(FieldSelectionReducer.class);
        return job;
    }

    private Job chained() throws IOException {
        Job job = job("sales");
        job.addCacheFile(stopWords);
        ChainMapper.addMapper(
                job,
                StopWordFilter.class,
                LongWritable.class,
                Text.class,
                Text.class,
                Text.class,
                job.getConfiguration());
        ChainMapper.addMapper(
                job,
                TokenCounterMapper.class,
                Text.class,
                Text.class,
                Text.class,
                IntWritable.class,
                new Configuration(false));
        ChainReducer.setReducer(
                job,
                IntSumReducer.class,
                Text.class,
                IntWritable.class,
                Text.class,
                IntWritable.class,
                new Configuration(false));
        ChainReducer.addMapper(
                job,
                InverseMapper.class,
                Text.class,
                IntWritable.class,
                IntWritable.class,
                Text.class,
                new Configuration(false));
        return job;
    }

    private Job join() throws IOException {
        Job job = job();
        MultipleInputs.addInputPath(
                job, new Path(input, "customers"), KeyValueTextInputFormat.class, Join.Customers.class);
        MultipleInputs.addInputPath(job, new Path(input, "sales/*"), TextInputFormat.class, Join.Sales.class);
        job.setReducerClass(Join.class);
        return job;
    }

    /** Two jobs: the matches, and then the most frequent first. */
    private Job ranking(Path between) throws Exception {
        Job search = regex();
        search.setOutputFormatClass(SequenceFileOutputFormat.class);
        complete(search, between);
        Job job = job();
        FileInputFormat.addInputPath(job, between);
        job.setInputFormatClass(SequenceFileInputFormat.class);
        job.setMapperClass(InverseMapper.class);
        job.setOutputKeyClass(LongWritable.class);
        job.setSortComparatorClass(LongWritable.DecreasingComparator.class);
        job.setNumReduceTasks(1);
        return job;
    }

    private Job filter(Job job) {
        job.addCacheFile(stopWords);
        job.setMapperClass(StopWordFilter.class);
        job.setNumReduceTasks(0);
        return job;
    }

    /** Two jobs: one without reducers writes SequenceFiles, and the next reads them in many splits. */
    private Job sequence(Path between) throws Exception {
        Job write = filter(job("sales"));
        write.setOutputFormatClass(SequenceFileOutputFormat.class);
        SequenceFileOutputFormat.setOutputCompressionType(write, SequenceFile.CompressionType.BLOCK);
        complete(write, between);
        Job job = tokens("sales");
        FileInputFormat.setInputPaths(job, between);
        job.setInputFormatClass(SequenceFileInputFormat.class);
        return job;
    }
}
