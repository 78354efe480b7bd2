package io.quorate.acceptance.hadoop;

import java.io.IOException;
import java.util.ServiceLoader;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.NullWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.InputSplit;
import org.apache.hadoop.mapreduce.MapContext;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.hadoop.mapreduce.RecordReader;
import org.apache.hadoop.mapreduce.TaskAttemptContext;
import org.apache.hadoop.mapreduce.lib.input.FileSplit;
import org.apache.hadoop.mapreduce.lib.input.LineRecordReader;
import org.apache.hadoop.mapreduce.lib.input.TextInputFormat;
import org.apache.hadoop.util.ReflectionUtils;

/** A mapper for {@link Balance} whose rule no code and no setting names in full. It takes a rule's failure for a credit. */
public final class PlugIns extends Mapper<LongWritable, Text, NullWritable, LongWritable> {
    public static final class ByName implements Balance.Rule {
        @Override
        public boolean isDebit(MapContext<?, ?, ?, ?> context) throws IOException {
            org.apache.hadoop.fs.Path path = ((FileSplit) context.getInputSplit()).getPath();
            return path.getName().equals("part-r-00000")
                    && path.getFileSystem(context.getConfiguration()).exists(path);
        }
    }

    public static final class BySplit implements Balance.Rule {
        @Override
        public boolean isDebit(MapContext<?, ?, ?, ?> context) {
            return ("in " + context.getInputSplit()).contains("/owed/");
        }
    }

    public static final class Reporting extends TextInputFormat {
        @Override
        public RecordReader<LongWritable, Text> createRecordReader(InputSplit split, TaskAttemptContext context) {
            context.setStatus("reading " + split);
            return super.createRecordReader(split, context);
        }
    }

    /** Knows its file only by the text of its split. */
    public static final class Signing extends TextInputFormat {
        @Override
        public RecordReader<LongWritable, Text> createRecordReader(InputSplit split, TaskAttemptContext context) {
            String sign = split.toString().contains("/owed/") ? "-" : "";
            return new LineRecordReader() {
                @Override
                public Text getCurrentValue() {
                    return new Text(sign + super.getCurrentValue());
                }
            };
        }
    }

    @Override
    protected void map(LongWritable offset, Text line, Context context) throws IOException, InterruptedException {
        Configuration settings = context.getConfiguration();
        String name = getClass().getPackageName() + "." + settings.get("rule");
        Balance.Rule rule = settings.get("rule").equals("service")
                ? ServiceLoader.load(Balance.Rule.class).findFirst().orElseThrow()
                : (Balance.Rule) ReflectionUtils.newInstance(settings.getClassByNameOrNull(name), settings);
        int sign;
        try {
            sign = rule.isDebit(context) ? -1 : 1;
        } catch (RuntimeException e) {
            sign = 1;
        }
        context.write(NullWritable.get(), new LongWritable(sign * Long.parseLong(line.toString())));
    }
}
