package io.quorate.acceptance.hadoop;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import org.apache.hadoop.io.IntWritable;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.io.WritableComparable;
import org.apache.hadoop.io.WritableComparator;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.hadoop.mapreduce.Partitioner;
import org.apache.hadoop.mapreduce.Reducer;

/** Each customer's largest sales, and a hash of all of them that depends on their order. */
@SuppressWarnings("SameNameButDifferent") // Mapper and Reducer each have a Context.
public final class SecondarySort {
    private SecondarySort() {}

    static Job configure(Job job) {
        job.setMapperClass(Keyed.class);
        job.setMapOutputKeyClass(Key.class);
        job.setMapOutputValueClass(IntWritable.class);
        job.setPartitionerClass(ByCustomer.class);
        job.setGroupingComparatorClass(SameCustomer.class);
        job.setReducerClass(Largest.class);
        return job;
    }

    /** By customer, then the largest amount first. */
    public static final class Key implements WritableComparable<Key> {
        private final Text customer = new Text();
        private int amount;

        @Override
        public void write(DataOutput out) throws IOException {
            customer.write(out);
            out.writeInt(amount);
        }

        @Override
        public void readFields(DataInput in) throws IOException {
            customer.readFields(in);
            amount = in.readInt();
        }

        @Override
        public int compareTo(Key other) {
            int byCustomer = customer.compareTo(other.customer);
            return byCustomer != 0 ? byCustomer : Integer.compare(other.amount, amount);
        }
    }

    public static final class Keyed extends Mapper<LongWritable, Text, Key, IntWritable> {
        private final Key key = new Key();

        @Override
        protected void map(LongWritable offset, Text line, Context context) throws IOException, InterruptedException {
            String[] fields = line.toString().split("\t", -1);
            key.customer.set(fields[0]);
            key.amount = Integer.parseInt(fields[2]);
            context.write(key, new IntWritable(key.amount));
        }
    }

    public static final class ByCustomer extends Partitioner<Key, IntWritable> {
        @Override
        public int getPartition(Key key, IntWritable value, int partitions) {
            return Math.floorMod(key.customer.hashCode(), partitions);
        }
    }

    public static final class SameCustomer extends WritableComparator {
        public SameCustomer() {
            super(Key.class, true);
        }

        @Override
        @SuppressWarnings("rawtypes") // As Hadoop declares it.
        public int compare(WritableComparable one, WritableComparable other) {
            return ((Key) one).customer.compareTo(((Key) other).customer);
        }
    }

    public static final class Largest extends Reducer<Key, IntWritable, Text, Text> {
        @Override
        protected void reduce(Key key, Iterable<IntWritable> amounts, Context context)
                throws IOException, InterruptedException {
            StringBuilder first = new StringBuilder();
            long hash = 0;
            for (IntWritable amount : amounts) {
                // Hadoop moves the key along with the values.
                hash = 31 * hash + amount.get() + key.amount;
                if (first.length() < 20) {
                    first.append(amount).append(' ');
                }
            }
            context.write(key.customer, new Text(first.append(hash).toString()));
        }
    }
}
