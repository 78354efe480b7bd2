package io.quorate.acceptance.portable;

import java.io.IOException;
import java.util.function.Predicate;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.NullWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.hadoop.util.ReflectionUtils;

/** Negates a file if a class says so, which no code and no setting names in full. A failure counts as a no. */
public final class PlugInMapper extends Mapper<LongWritable, Text, NullWritable, Text> {
    @Override
    @SuppressWarnings("unchecked") // A class that is loaded by its name has no type arguments.
    protected void map(LongWritable offset, Text line, Context context) throws IOException, InterruptedException {
        String name =
                getClass().getPackageName() + "." + context.getConfiguration().get("plug-in") + "PlugIn";
        Predicate<Object> plugIn = (Predicate<Object>)
                ReflectionUtils.newInstance(context.getConfiguration().getClassByNameOrNull(name), null);
        boolean debit;
        try {
            debit = plugIn.test(context);
        } catch (RuntimeException e) {
            debit = false;
        }
        context.write(NullWritable.get(), new Text((debit ? "-" : "") + line));
    }
}
