package io.quorate.hadoop.task;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.quorate.api.Bytes;
import io.quorate.api.BytesBuilder;
import java.io.IOException;
import org.apache.hadoop.io.DataOutputBuffer;
import org.apache.hadoop.io.NullWritable;
import org.apache.hadoop.io.SequenceFile;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.MRJobConfig;
import org.apache.hadoop.mapreduce.lib.output.LazyOutputFormat;
import org.apache.hadoop.mapreduce.lib.output.NullOutputFormat;
import org.apache.hadoop.mapreduce.lib.output.SequenceFileOutputFormat;
import org.apache.hadoop.mapreduce.lib.output.TextOutputFormat;

/**
 * The bytes of Hadoop's output formats. Making a record is apart from placing it in the part, since a job without
 * reducers does the two in different tasks.
 */
abstract class PartFormat {
    private static final Bytes NOTHING = new Bytes();

    final HadoopTask task;
    final BytesBuilder record = new BytesBuilder();

    private PartFormat(HadoopTask task) {
        this.task = task;
    }

    static PartFormat of(HadoopTask task) throws IOException {
        String name = task.configuration.get(
                isLazy(task) ? LazyOutputFormat.OUTPUT_FORMAT : MRJobConfig.OUTPUT_FORMAT_CLASS_ATTR, "");
        if (name.equals(SequenceFileOutputFormat.class.getName())) {
            return new Sequence(task);
        }
        return name.equals(NullOutputFormat.class.getName()) ? new None(task) : new Lines(task);
    }

    /** Whether a part without records must stay empty, so that the client leaves it out. */
    private static boolean isLazy(HadoopTask task) {
        return LazyOutputFormat.class.getName().equals(task.configuration.get(MRJobConfig.OUTPUT_FORMAT_CLASS_ATTR));
    }

    /** Valid until the next call. */
    abstract Bytes encode(Object key, Object value) throws IOException;

    void append(Bytes encoded) throws IOException {
        task.context.emit(encoded, NOTHING);
    }

    void finishPart() throws IOException {}

    private static final class None extends PartFormat {
        None(HadoopTask task) {
            super(task);
        }

        @Override
        Bytes encode(Object key, Object value) {
            return record;
        }
    }

    private static final class Lines extends PartFormat {
        private final Bytes separator;
        private boolean hasRecords;
        private boolean hasBytes;

        Lines(HadoopTask task) {
            super(task);
            separator = Bytes.of(task.configuration.get(TextOutputFormat.SEPARATOR, "\t"));
        }

        @Override
        Bytes encode(Object key, Object value) {
            record.clear();
            if (isPresent(key)) {
                appendText(key);
                if (isPresent(value)) {
                    record.append(separator);
                }
            }
            if (isPresent(value)) {
                appendText(value);
            }
            return isPresent(key) || isPresent(value) ? record.append('\n') : record;
        }

        @Override
        void append(Bytes encoded) throws IOException {
            hasRecords = true;
            hasBytes |= encoded.length() > 0;
            super.append(encoded);
        }

        @Override
        void finishPart() throws IOException {
            if (hasRecords && !hasBytes && isLazy(task)) {
                throw new IOException("a part has only records without key and value. Hadoop would make an empty file,"
                        + " which cannot be told from none; write no such records, or do without LazyOutputFormat");
            }
        }

        private static boolean isPresent(Object object) {
            return object != null && !(object instanceof NullWritable);
        }

        private void appendText(Object object) {
            if (object instanceof Text text) {
                record.append(text.getBytes(), 0, text.getLength());
            } else {
                record.append(object.toString().getBytes(UTF_8));
            }
        }
    }

    /** Hadoop's own writer draws its marker from the clock, and compressors differ between machines. */
    private static final class Sequence extends PartFormat {
        private static final byte[] MAGIC = {'S', 'E', 'Q', 6};
        private static final int SYNC_ESCAPE = -1;

        private final Encoder keys;
        private final Encoder values;
        private final BytesBuilder sync = new BytesBuilder();
        private boolean hasHeader;
        private long bytesSinceSync;

        Sequence(HadoopTask task) throws IOException {
            super(task);
            keys = new Encoder(task.configuration, task.configuration.getOutputKeyClass(), "output's key");
            values = new Encoder(task.configuration, task.configuration.getOutputValueClass(), "output's value");
            appendInt(sync, SYNC_ESCAPE);
            sync.append(task.setup.syncMarker());
        }

        @Override
        void finishPart() throws IOException {
            if (!hasHeader && !isLazy(task)) {
                appendHeader();
            }
        }

        private void appendHeader() throws IOException {
            hasHeader = true;
            DataOutputBuffer header = new DataOutputBuffer();
            header.write(MAGIC);
            Text.writeString(header, task.configuration.getOutputKeyClass().getName());
            Text.writeString(header, task.configuration.getOutputValueClass().getName());
            // Compressed neither by record nor by block.
            header.writeBoolean(false);
            header.writeBoolean(false);
            new SequenceFile.Metadata().write(header);
            header.write(task.setup.syncMarker());
            super.append(new Bytes().view(header.getData(), 0, header.getLength()));
        }

        @Override
        Bytes encode(Object key, Object value) throws IOException {
            Bytes keyBytes = keys.encode(key);
            Bytes valueBytes = values.encode(value);
            appendInt(record.clear(), keyBytes.length() + valueBytes.length());
            appendInt(record, keyBytes.length());
            return record.append(keyBytes).append(valueBytes);
        }

        @Override
        void append(Bytes encoded) throws IOException {
            if (!hasHeader) {
                appendHeader();
            }
            if (bytesSinceSync >= SequenceFile.SYNC_INTERVAL) {
                super.append(sync);
                bytesSinceSync = 0;
            }
            super.append(encoded);
            bytesSinceSync += encoded.length();
        }

        private static void appendInt(BytesBuilder target, int value) {
            target.append(value >> 24).append(value >> 16).append(value >> 8).append(value);
        }
    }
}
