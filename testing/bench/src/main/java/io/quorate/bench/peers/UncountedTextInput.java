package io.quorate.bench.peers;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.List;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.io.Writable;
import org.apache.hadoop.mapreduce.InputSplit;
import org.apache.hadoop.mapreduce.JobContext;
import org.apache.hadoop.mapreduce.RecordReader;
import org.apache.hadoop.mapreduce.TaskAttemptContext;
import org.apache.hadoop.mapreduce.lib.input.FileSplit;
import org.apache.hadoop.mapreduce.lib.input.LineRecordReader;
import org.apache.hadoop.mapreduce.lib.input.TextInputFormat;

/**
 * Text whose splits Hadoop does not recognise as files. For those it adds up the file system's statistics at every
 * record, under a lock that all the local runner's tasks share and a cluster's would not.
 */
public final class UncountedTextInput extends TextInputFormat {
    @Override
    public List<InputSplit> getSplits(JobContext job) throws IOException {
        return super.getSplits(job).stream()
                .<InputSplit>map(split -> new Split((FileSplit) split))
                .toList();
    }

    @Override
    public RecordReader<LongWritable, Text> createRecordReader(InputSplit unused, TaskAttemptContext context) {
        return new LineRecordReader() {
            @Override
            public void initialize(InputSplit split, TaskAttemptContext task) throws IOException {
                super.initialize(((Split) split).file, task);
            }
        };
    }

    static final class Split extends InputSplit implements Writable {
        private final FileSplit file;

        Split() {
            this(new FileSplit());
        }

        private Split(FileSplit file) {
            this.file = file;
        }

        @Override
        public long getLength() {
            return file.getLength();
        }

        @Override
        public String[] getLocations() throws IOException {
            return file.getLocations();
        }

        @Override
        public void write(DataOutput out) throws IOException {
            file.write(out);
        }

        @Override
        public void readFields(DataInput in) throws IOException {
            file.readFields(in);
        }
    }
}
