package io.quorate.acceptance.hadoop;

import java.io.IOException;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.hadoop.mapreduce.Reducer;

/** A reduce-side join: each customer's name, with the number and the sum of their sales. */
@SuppressWarnings("SameNameButDifferent") // Mapper and Reducer each have a Context.
public final class Join extends Reducer<Text, Text, Text, Text> {
    public static final class Customers extends Mapper<Text, Text, Text, Text> {
        @Override
        protected void map(Text customer, Text name, Context context) throws IOException, InterruptedException {
            context.write(customer, new Text("name " + name));
        }
    }

    public static final class Sales extends Mapper<LongWritable, Text, Text, Text> {
        @Override
        protected void map(LongWritable offset, Text line, Context context) throws IOException, InterruptedException {
            String[] fields = line.toString().split("\t", -1);
            context.write(new Text(fields[0]), new Text(fields[2]));
        }
    }

    @Override
    protected void reduce(Text customer, Iterable<Text> rows, Context context)
            throws IOException, InterruptedException {
        String name = "unknown";
        long sales = 0;
        long total = 0;
        for (Text row : rows) {
            String text = row.toString();
            if (text.startsWith("name ")) {
                name = text.substring("name ".length());
            } else {
                sales++;
                total += Long.parseLong(text);
            }
        }
        context.write(customer, new Text(name + "\t" + sales + "\t" + total));
    }
}
