package io.quorate.acceptance.portable;

import java.io.IOException;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.NullWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.hadoop.mapreduce.lib.input.FileSplit;

/** Negates a file that its {@link PathRule} takes for a debit. */
public final class RuleMapper extends Mapper<LongWritable, Text, NullWritable, Text> {
    @Override
    protected void map(LongWritable offset, Text line, Context context) throws IOException, InterruptedException {
        boolean debit = PathRule.valueOf(context.getConfiguration().get("rule"))
                .isDebit(((FileSplit) context.getInputSplit()).getPath(), context.getConfiguration());
        context.write(NullWritable.get(), new Text((debit ? "-" : "") + line));
    }
}
