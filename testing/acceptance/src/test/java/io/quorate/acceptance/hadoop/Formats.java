package io.quorate.acceptance.hadoop;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.util.zip.GZIPInputStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.io.compress.CompressionCodecFactory;
import org.apache.hadoop.mapreduce.InputSplit;
import org.apache.hadoop.mapreduce.RecordReader;
import org.apache.hadoop.mapreduce.TaskAttemptContext;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.mapreduce.lib.input.FileSplit;

/** Input formats of a job's own, for {@link CopyLines}. Each makes one record of a split. */
public final class Formats {
    private Formats() {}

    /** Decompresses for itself, and skips a file that it cannot read. */
    public static final class Gunzipping extends OneRecord {
        @Override
        String read(InputStream file, FileSplit split, Configuration settings) {
            try {
                return new String(new GZIPInputStream(file).readAllBytes(), UTF_8);
            } catch (IOException e) {
                return "skipped";
            }
        }
    }

    /** Asks for Hadoop's codec only when the first record is read. */
    public static final class WithCodec extends OneRecord {
        @Override
        String read(InputStream file, FileSplit split, Configuration settings) throws IOException {
            var codec = new CompressionCodecFactory(settings).getCodec(split.getPath());
            return new String(codec.createInputStream(file).readAllBytes(), UTF_8);
        }
    }

    /** Measures whole files. */
    public static final class Lengths extends OneRecord {
        @Override
        String read(InputStream file, FileSplit split, Configuration settings) throws IOException {
            return String.valueOf(file.readAllBytes().length);
        }
    }

    /** Has records of five bytes, and counts on splits that start at one. */
    public static final class Aligned extends OneRecord {
        @Override
        protected long computeSplitSize(long block, long least, long most) {
            return super.computeSplitSize(block, least, most) / 5 * 5;
        }

        @Override
        String read(InputStream file, FileSplit split, Configuration settings) {
            return split.getStart() % 5 == 0 ? "aligned" : "torn";
        }
    }

    abstract static class OneRecord extends FileInputFormat<Text, Text> {
        abstract String read(InputStream file, FileSplit split, Configuration settings) throws IOException;

        @Override
        public RecordReader<Text, Text> createRecordReader(InputSplit given, TaskAttemptContext context) {
            return new RecordReader<>() {
                private final Text record = new Text();
                private boolean done;

                @Override
                public void initialize(InputSplit split, TaskAttemptContext unused) {}

                @Override
                public boolean nextKeyValue() throws IOException {
                    if (done) {
                        return false;
                    }
                    FileSplit split = (FileSplit) given;
                    Configuration settings = context.getConfiguration();
                    try (InputStream file =
                            split.getPath().getFileSystem(settings).open(split.getPath())) {
                        record.set(read(file, split, settings));
                    }
                    done = true;
                    return true;
                }

                @Override
                public Text getCurrentKey() {
                    return record;
                }

                @Override
                public Text getCurrentValue() {
                    return record;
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
}
