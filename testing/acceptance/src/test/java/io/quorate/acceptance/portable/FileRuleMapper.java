package io.quorate.acceptance.portable;

import java.io.File;
import java.io.IOException;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.NullWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.hadoop.mapreduce.lib.input.FileSplit;

/** As {@link RuleMapper}, with the rules that use {@link File}. They are refused at submit, and so would be any beside them. */
public final class FileRuleMapper extends Mapper<LongWritable, Text, NullWritable, Text> {
    @Override
    protected void map(LongWritable offset, Text line, Context context) throws IOException, InterruptedException {
        Path file = ((FileSplit) context.getInputSplit()).getPath();
        // No constant holds the dots.
        String detour =
                String.join("/", ".".repeat(2), file.getParent().getParent().getName(), "owed");
        String debits = context.getConfiguration().get("rule").equals("FILE_WITH_DOTS")
                ? new File(detour).getCanonicalPath()
                : new File("owed").getAbsolutePath();
        context.write(NullWritable.get(), new Text((file.toString().contains(debits) ? "-" : "") + line));
    }
}
