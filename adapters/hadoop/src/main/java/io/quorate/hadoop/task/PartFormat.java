package io.quorate.hadoop.task;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.quorate.api.Bytes;
import io.quorate.api.BytesBuilder;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.BiConsumer;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.io.DataOutputBuffer;
import org.apache.hadoop.io.LongWritable;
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
 *
 * <p>A format reads its settings when Hadoop would make its writer: before the task's {@code setup}, or, inside {@code
 * LazyOutputFormat}, at the first record.
 */
abstract class PartFormat {
    private static final Bytes NOTHING = new Bytes();

    final Configuration configuration;
    final BytesBuilder record = new BytesBuilder();

    /** Whether a part without records must stay empty, so that the client leaves it out. */
    final boolean isLazy;

    private final BiConsumer<Bytes, Bytes> part;

    private boolean hasRecords;
    private boolean hasBytes;

    private PartFormat(Configuration configuration, BiConsumer<Bytes, Bytes> part) {
        this.configuration = configuration;
        this.isLazy = isLazy(configuration);
        this.part = part;
    }

    static PartFormat of(HadoopTask task) {
        return of(task.configuration, task.setup.syncMarker(), task.kernel::emit);
    }

    /** @param part gets the part's bytes as keys */
    static PartFormat of(Configuration configuration, byte[] syncMarker, BiConsumer<Bytes, Bytes> part) {
        String name = configuration.get(
                isLazy(configuration) ? LazyOutputFormat.OUTPUT_FORMAT : MRJobConfig.OUTPUT_FORMAT_CLASS_ATTR, "");
        PartFormat format;
        if (name.equals(SequenceFileOutputFormat.class.getName())) {
            format = new Sequence(configuration, syncMarker, part);
        } else if (name.equals(NullOutputFormat.class.getName())) {
            format = new None(configuration, part);
        } else {
            format = new Lines(configuration, part);
        }
        if (!format.isLazy) {
            format.open();
        }
        return format;
    }

    private static boolean isLazy(Configuration configuration) {
        return LazyOutputFormat.class.getName().equals(configuration.get(MRJobConfig.OUTPUT_FORMAT_CLASS_ATTR));
    }

    /** Reads the format's settings, unless that is done. */
    void open() {}

    /** Whether the records that were encoded here may follow the header that a format with these settings writes. */
    boolean fitsHeaderOf(Configuration settings) {
        return true;
    }

    /** Valid until the next call. */
    abstract Bytes encode(Object key, Object value) throws IOException;

    void append(Bytes encoded) throws IOException {
        hasRecords = true;
        hasBytes |= encoded.length() > 0;
        part.accept(encoded, NOTHING);
    }

    /** The counter that tells of a lazy part which has records and no bytes, if this is one. */
    Optional<String> counterIfBlank(int number) {
        return isLazy && hasRecords && !hasBytes
                ? Optional.of(Description.BLANK_PART_COUNTER + String.format(Locale.ROOT, "%05d", number))
                : Optional.empty();
    }

    void finishPart() throws IOException {}

    private static final class None extends PartFormat {
        None(Configuration configuration, BiConsumer<Bytes, Bytes> part) {
            super(configuration, part);
        }

        @Override
        Bytes encode(Object key, Object value) {
            return record;
        }
    }

    private static final class Lines extends PartFormat {
        /** Null until the format is open. */
        private Bytes separator;

        Lines(Configuration configuration, BiConsumer<Bytes, Bytes> part) {
            super(configuration, part);
        }

        @Override
        void open() {
            if (separator == null) {
                separator = Bytes.of(configuration.get(TextOutputFormat.SEPARATOR, "\t"));
            }
        }

        @Override
        Bytes encode(Object key, Object value) {
            open();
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

        private final byte[] syncMarker;
        private final BytesBuilder sync = new BytesBuilder();

        /** The names of the key's class and the value's. Null until the format is open. */
        private List<String> classes;

        /** Null until a record is encoded, since only a task's JVM has the classes. */
        private Encoder keys;

        private Encoder values;
        private boolean hasHeader;
        private long bytesSinceSync;

        Sequence(Configuration configuration, byte[] syncMarker, BiConsumer<Bytes, Bytes> part) {
            super(configuration, part);
            this.syncMarker = syncMarker;
            appendInt(sync, SYNC_ESCAPE);
            sync.append(syncMarker);
        }

        @Override
        void open() {
            if (classes == null) {
                classes = classesIn(configuration);
            }
        }

        private static List<String> classesIn(Configuration settings) {
            return List.of(
                    settings.getTrimmed(MRJobConfig.OUTPUT_KEY_CLASS, LongWritable.class.getName()),
                    settings.getTrimmed(MRJobConfig.OUTPUT_VALUE_CLASS, Text.class.getName()));
        }

        @Override
        boolean fitsHeaderOf(Configuration settings) {
            return classes == null || classes.equals(classesIn(settings));
        }

        private Encoder encoderOf(String className, String role) throws IOException {
            try {
                return new Encoder(configuration, configuration.getClassByName(className), role);
            } catch (ClassNotFoundException e) {
                throw new IOException("the job's jars lack the class of the " + role + ", " + className, e);
            }
        }

        @Override
        void finishPart() throws IOException {
            if (!hasHeader && !isLazy) {
                appendHeader();
            }
        }

        private void appendHeader() throws IOException {
            open();
            hasHeader = true;
            DataOutputBuffer header = new DataOutputBuffer();
            header.write(MAGIC);
            Text.writeString(header, classes.get(0));
            Text.writeString(header, classes.get(1));
            // Compressed neither by record nor by block.
            header.writeBoolean(false);
            header.writeBoolean(false);
            new SequenceFile.Metadata().write(header);
            header.write(syncMarker);
            super.append(new Bytes().view(header.getData(), 0, header.getLength()));
        }

        @Override
        Bytes encode(Object key, Object value) throws IOException {
            if (values == null) {
                open();
                keys = encoderOf(classes.get(0), "output's key");
                values = encoderOf(classes.get(1), "output's value");
            }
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
