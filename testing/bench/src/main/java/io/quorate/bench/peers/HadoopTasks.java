package io.quorate.bench.peers;

import io.quorate.api.Bytes;
import io.quorate.api.BytesBuilder;
import io.quorate.api.Combiner;
import io.quorate.api.Format;
import io.quorate.api.Round;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import org.apache.hadoop.conf.Configurable;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.hadoop.mapreduce.Partitioner;
import org.apache.hadoop.mapreduce.RecordWriter;
import org.apache.hadoop.mapreduce.Reducer;
import org.apache.hadoop.mapreduce.TaskAttemptContext;
import org.apache.hadoop.mapreduce.TaskInputOutputContext;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;

/** A job's parts as Hadoop's. Keys and values are {@link Text}, which Hadoop sorts without decoding it. */
final class HadoopTasks {
    static final String ROUND = "quorate.round";

    /** The local runner's tasks are threads of the submitter, which runs one job at a time. */
    static volatile PeerJob current;

    private HadoopTasks() {}

    static final class MapTask extends Mapper<LongWritable, Text, Text, Text> {
        @Override
        public void run(Mapper<LongWritable, Text, Text, Text>.Context task) throws IOException {
            io.quorate.api.Mapper mapper = current.plan().mapper().get();
            Emitter emitter = emitterOf(task);
            Bytes line = new Bytes();
            try {
                while (task.nextKeyValue()) {
                    mapper.map(view(task.getCurrentValue(), line), emitter);
                }
                mapper.finish(emitter);
            } catch (Exception e) {
                throw new IOException(e);
            }
        }
    }

    static final class CombineTask extends Reducer<Text, Text, Text, Text> {
        @Override
        public void run(Reducer<Text, Text, Text, Text>.Context task) throws IOException {
            Combiner combiner =
                    roundOf(task.getConfiguration()).combiner().orElseThrow().get();
            BytesBuilder combined = new BytesBuilder();
            reduceAll(task, (key, values, context) -> {
                combiner.combine(key, values, combined.clear());
                context.emit(key, combined);
            });
        }
    }

    static final class ReduceTask extends Reducer<Text, Text, Text, Text> {
        @Override
        public void run(Reducer<Text, Text, Text, Text>.Context task) throws IOException {
            reduceAll(task, roundOf(task.getConfiguration()).reducer().get());
        }
    }

    static final class Partitions extends Partitioner<Text, Text> implements Configurable {
        private final Bytes view = new Bytes();
        private Configuration settings;
        private io.quorate.api.Partitioner partitioner;

        @Override
        public int getPartition(Text key, Text value, int partitions) {
            return partitioner.partition(view(key, view), partitions);
        }

        @Override
        public void setConf(Configuration newSettings) {
            settings = newSettings;
            partitioner = roundOf(settings).partitioner();
        }

        @Override
        public Configuration getConf() {
            return settings;
        }
    }

    static final class PartOutput extends FileOutputFormat<Text, Text> {
        @Override
        public RecordWriter<Text, Text> getRecordWriter(TaskAttemptContext task) throws IOException {
            Path path = getDefaultWorkFile(task, "");
            OutputStream part = new BufferedOutputStream(
                    path.getFileSystem(task.getConfiguration()).create(path));
            Format format = current.plan().format();
            Bytes keyView = new Bytes();
            Bytes valueView = new Bytes();
            return new RecordWriter<>() {
                @Override
                public void write(Text key, Text value) throws IOException {
                    format.write(view(key, keyView), view(value, valueView), part);
                }

                @Override
                public void close(TaskAttemptContext unused) throws IOException {
                    part.close();
                }
            };
        }
    }

    private static void reduceAll(Reducer<Text, Text, Text, Text>.Context task, io.quorate.api.Reducer reducer)
            throws IOException {
        Emitter emitter = emitterOf(task);
        IteratedValues<Text> values = new IteratedValues<>(HadoopTasks::view);
        // Hadoop overwrites the key's object as the values are read, though with the same bytes.
        Bytes key = new Bytes();
        try {
            while (task.nextKey()) {
                reducer.reduce(view(task.getCurrentKey(), key), values.of(task.getValues()), emitter);
            }
            reducer.finish(emitter);
        } catch (Exception e) {
            throw new IOException(e);
        }
    }

    private static Emitter emitterOf(TaskInputOutputContext<?, ?, Text, Text> task) {
        Text keyText = new Text();
        Text valueText = new Text();
        return (key, value) -> {
            keyText.set(key.array(), key.offset(), key.length());
            valueText.set(value.array(), value.offset(), value.length());
            try {
                task.write(keyText, valueText);
            } catch (IOException | InterruptedException e) {
                throw new IllegalStateException(e);
            }
        };
    }

    private static Round roundOf(Configuration settings) {
        return current.plan().rounds().get(settings.getInt(ROUND, 0));
    }

    private static Bytes view(Text text, Bytes view) {
        return view.view(text.getBytes(), 0, text.getLength());
    }
}
