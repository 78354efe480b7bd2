package io.quorate.engine.stages.spark;

import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.Serializable;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.apache.spark.serializer.DeserializationStream;
import org.apache.spark.serializer.SerializationStream;
import org.apache.spark.serializer.Serializer;
import org.apache.spark.serializer.SerializerInstance;
import scala.reflect.ClassTag;

/**
 * Writes pairs of a partition and a {@link ShuffleRecord}. The checksum covers the header only, since a piece has a
 * checksum of its own. A damaged header ends its block, and {@link InputCheck} then misses the block's end record.
 *
 * <pre>| run (8) | task (4) | partition (4) | length (4) | CRC32C (4) | bytes |</pre>
 */
@SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"}) // Spark's interface is for objects of any type.
final class RecordSerializer extends Serializer implements Serializable {
    private static final long serialVersionUID = 1;
    private static final int CHECKED_BYTES = 20;
    private static final int HEADER_BYTES = CHECKED_BYTES + Integer.BYTES;

    @Override
    public SerializerInstance newInstance() {
        return new Instance();
    }

    private static int checksum(ByteBuffer header) {
        CRC32C crc = new CRC32C();
        crc.update(header.array(), header.arrayOffset(), CHECKED_BYTES);
        return (int) crc.getValue();
    }

    /** Spark expects an IOException as it is, though Scala declares none: an EOFException ends a block. */
    private static <E extends Exception> UncheckedIOException undeclared(IOException exception) throws E {
        throw (E) exception;
    }

    private static final class Instance extends SerializerInstance {
        @Override
        public SerializationStream serializeStream(OutputStream out) {
            return new Writer(out);
        }

        @Override
        public DeserializationStream deserializeStream(InputStream in) {
            return new Reader(new DataInputStream(in));
        }

        @Override
        public <T> ByteBuffer serialize(T value, ClassTag<T> type) {
            throw new UnsupportedOperationException("a shuffle uses only streams");
        }

        @Override
        public <T> T deserialize(ByteBuffer bytes, ClassTag<T> type) {
            throw new UnsupportedOperationException("a shuffle uses only streams");
        }

        @Override
        public <T> T deserialize(ByteBuffer bytes, ClassLoader loader, ClassTag<T> type) {
            return deserialize(bytes, type);
        }
    }

    private static final class Writer extends SerializationStream {
        private final OutputStream out;
        private final ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);

        Writer(OutputStream out) {
            this.out = out;
        }

        /** The key is the partition, which the record holds too. */
        @Override
        public <T> SerializationStream writeKey(T key, ClassTag<T> type) {
            return this;
        }

        @Override
        public <T> SerializationStream writeObject(T value, ClassTag<T> type) {
            ShuffleRecord record = (ShuffleRecord) value;
            header.clear().putLong(record.run()).putInt(record.task()).putInt(record.partition());
            header.putInt(record.bytes().length).putInt(checksum(header));
            try {
                out.write(header.array());
                out.write(record.bytes());
            } catch (IOException e) {
                throw undeclared(e);
            }
            return this;
        }

        @Override
        public void flush() {
            try {
                out.flush();
            } catch (IOException e) {
                throw undeclared(e);
            }
        }

        @Override
        public void close() {
            try {
                out.close();
            } catch (IOException e) {
                throw undeclared(e);
            }
        }
    }

    private static final class Reader extends DeserializationStream {
        private final DataInputStream in;
        private final ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);

        Reader(DataInputStream in) {
            this.in = in;
        }

        @Override
        public <T> T readKey(ClassTag<T> type) {
            try {
                in.readFully(header.array());
                if (header.getInt(CHECKED_BYTES) != checksum(header)) {
                    throw new EOFException("a record's header fails its checksum");
                }
                return (T) Integer.valueOf(header.getInt(Long.BYTES + Integer.BYTES));
            } catch (IOException e) {
                throw undeclared(e);
            }
        }

        @Override
        public <T> T readObject(ClassTag<T> type) {
            ShuffleRecord record = new ShuffleRecord(
                    header.clear().getLong(), header.getInt(), header.getInt(), new byte[header.getInt()]);
            try {
                in.readFully(record.bytes());
                return (T) record;
            } catch (IOException e) {
                throw undeclared(e);
            }
        }

        @Override
        public void close() {
            try {
                in.close();
            } catch (IOException e) {
                throw undeclared(e);
            }
        }
    }
}
