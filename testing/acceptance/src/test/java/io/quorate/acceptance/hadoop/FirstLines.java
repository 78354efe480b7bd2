package io.quorate.acceptance.hadoop;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.util.List;
import java.util.zip.GZIPInputStream;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.InputSplit;
import org.apache.hadoop.mapreduce.JobContext;
import org.apache.hadoop.mapreduce.RecordReader;
import org.apache.hadoop.mapreduce.TaskAttemptContext;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.mapreduce.lib.input.FileSplit;
import org.apache.hadoop.util.LineReader;

/** A format with splits and a reader of its own. It reads each file's first line in the way that the setting {@code reader} names. */
public final class FirstLines extends FileInputFormat<LongWritable, Text> {
    @Override
    public List<InputSplit> getSplits(JobContext job) throws IOException {
        return List.copyOf(super.getSplits(job));
    }

    @Override
    public RecordReader<LongWritable, Text> createRecordReader(InputSplit split, TaskAttemptContext context) {
        return new RecordReader<>() {
            private final Text line = new Text();
            private boolean isRead;

            @Override
            public void initialize(InputSplit same, TaskAttemptContext attempt) {}

            @Override
            public boolean nextKeyValue() throws IOException {
                if (isRead) {
                    return false;
                }
                isRead = true;
                Path path = ((FileSplit) split).getPath();
                String way = context.getConfiguration().get("reader");
                try (InputStream in =
                        path.getFileSystem(context.getConfiguration()).open(path)) {
                    switch (way) {
                        case "lines" -> new LineReader(in).readLine(line);
                        case "gunzip" ->
                            line.set(new BufferedReader(new InputStreamReader(new GZIPInputStream(in), UTF_8))
                                    .readLine());
                        default -> line.set(new BufferedReader(new InputStreamReader(in, way)).readLine());
                    }
                }
                return true;
            }

            @Override
            public LongWritable getCurrentKey() {
                return new LongWritable();
            }

            @Override
            public Text getCurrentValue() {
                return line;
            }

            @Override
            public float getProgress() {
                return 0;
            }

            @Override
            public void close() {}
        };
    }
}
