package io.quorate.acceptance.portable;

import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.InputSplit;
import org.apache.hadoop.mapreduce.RecordReader;
import org.apache.hadoop.mapreduce.TaskAttemptContext;
import org.apache.hadoop.mapreduce.lib.input.LineRecordReader;
import org.apache.hadoop.mapreduce.lib.input.TextInputFormat;

/** Negates a file if the text of its split holds the setting {@code sign}. It never asks for a path. */
public final class SigningInputFormat extends TextInputFormat {
    @Override
    public RecordReader<LongWritable, Text> createRecordReader(InputSplit split, TaskAttemptContext context) {
        String sign = split.toString().contains(context.getConfiguration().get("sign")) ? "-" : "";
        return new LineRecordReader() {
            @Override
            public Text getCurrentValue() {
                return new Text(sign + super.getCurrentValue());
            }
        };
    }
}
