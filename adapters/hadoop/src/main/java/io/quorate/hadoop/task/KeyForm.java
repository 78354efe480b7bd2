package io.quorate.hadoop.task;

import io.quorate.api.Bytes;
import io.quorate.api.BytesBuilder;
import java.io.IOException;
import org.apache.hadoop.io.DataOutputBuffer;
import org.apache.hadoop.io.IntWritable;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.NullWritable;
import org.apache.hadoop.io.RawComparator;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.io.WritableUtils;

/**
 * How a serialised key travels. The kernel sorts by bytes alone, and for the common keys there is a form in which that
 * is Hadoop's order too. All others are sorted again before the reducer.
 */
enum KeyForm {
    /** Without the length that precedes it. */
    TEXT,
    /** With the sign inverted. */
    NUMBER,
    EMPTY,
    UNORDERED;

    static KeyForm of(Class<?> keyClass, RawComparator<?> comparator) {
        Class<?> order = comparator.getClass();
        if (keyClass == Text.class && order == Text.Comparator.class) {
            return TEXT;
        }
        if ((keyClass == IntWritable.class && order == IntWritable.Comparator.class)
                || (keyClass == LongWritable.class && order == LongWritable.Comparator.class)) {
            return NUMBER;
        }
        return keyClass == NullWritable.class ? EMPTY : UNORDERED;
    }

    void append(Bytes serialised, BytesBuilder target) {
        int start = 0;
        if (this == TEXT) {
            start = WritableUtils.decodeVIntSize(serialised.byteAt(0));
        } else if (this == NUMBER) {
            target.append(serialised.byteAt(start++) ^ 0x80);
        }
        target.append(serialised.array(), serialised.offset() + start, serialised.length() - start);
    }

    /** The reverse, for what follows so many bytes of the key. */
    void restore(Bytes key, int prefixBytes, DataOutputBuffer target) throws IOException {
        int start = prefixBytes;
        target.reset();
        if (this == TEXT) {
            WritableUtils.writeVInt(target, key.length() - start);
        } else if (this == NUMBER) {
            target.write(key.byteAt(start++) ^ 0x80);
        }
        target.write(key.array(), key.offset() + start, key.length() - start);
    }
}
