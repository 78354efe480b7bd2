package io.quorate.acceptance.hadoop;

import java.io.IOException;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.MarkableIterator;
import org.apache.hadoop.mapreduce.Reducer;

/** Goes through its values and back, for which Hadoop spills them to the task's local disk. */
public final class ReadTwice extends Reducer<Text, Text, Text, Text> {
    @Override
    protected void reduce(Text key, Iterable<Text> values, Context context) throws IOException, InterruptedException {
        MarkableIterator<Text> iterator = new MarkableIterator<>(values.iterator());
        iterator.mark();
        while (iterator.hasNext()) {
            iterator.next();
        }
        iterator.reset();
        while (iterator.hasNext()) {
            context.write(key, iterator.next());
        }
    }
}
