package io.quorate.hadoop.task;

import io.quorate.api.Bytes;
import io.quorate.api.BytesBuilder;
import io.quorate.hadoop.pairs.KeyOrder;
import io.quorate.hadoop.pairs.Pairs;
import java.io.IOException;
import java.util.Arrays;
import java.util.function.BiConsumer;
import org.apache.hadoop.io.DataInputBuffer;
import org.apache.hadoop.io.DataOutputBuffer;
import org.apache.hadoop.io.RawComparator;
import org.apache.hadoop.mapred.RawKeyValueIterator;
import org.apache.hadoop.mapreduce.Counter;
import org.apache.hadoop.mapreduce.RecordWriter;
import org.apache.hadoop.mapreduce.Reducer;
import org.apache.hadoop.mapreduce.lib.reduce.WrappedReducer;
import org.apache.hadoop.mapreduce.task.ReduceContextImpl;
import org.apache.hadoop.util.Progress;

/** Turns a map's objects into pairs, {@code | partition (2, if there are several) | key |} and value, and back. */
final class Shuffle {
    private final HadoopTask task;
    private final int prefixBytes;
    private final RawComparator<?> comparator;
    private final KeyForm form;
    private final Encoder keys;
    private final Encoder values;
    private final BytesBuilder key = new BytesBuilder();

    Shuffle(HadoopTask task) throws IOException {
        this.task = task;
        prefixBytes = HadoopJob.prefixBytes(task.partitions);
        comparator = task.configuration.getOutputKeyComparator();
        form = KeyForm.of(task.configuration.getMapOutputKeyClass(), comparator);
        keys = new Encoder(task.configuration, task.configuration.getMapOutputKeyClass(), "map's key");
        values = new Encoder(task.configuration, task.configuration.getMapOutputValueClass(), "map's value");
    }

    void write(int partition, Object keyObject, Object value, BiConsumer<Bytes, Bytes> sink) throws IOException {
        key.clear();
        if (prefixBytes > 0) {
            key.append(partition >> 8).append(partition);
        }
        form.append(keys.encode(keyObject), key);
        sink.accept(key, values.encode(value));
    }

    boolean isInByteOrder() {
        return form != KeyForm.UNORDERED;
    }

    /** By partition, then as the job says. */
    KeyOrder order() {
        if (isInByteOrder()) {
            return KeyOrder.BYTES;
        }
        return (left, leftStart, leftLength, right, rightStart, rightLength) -> {
            int leftKey = leftStart + prefixBytes;
            int rightKey = rightStart + prefixBytes;
            int byPartition = Arrays.compareUnsigned(left, leftStart, leftKey, right, rightStart, rightKey);
            return byPartition != 0
                    ? byPartition
                    : comparator.compare(
                            left, leftKey, leftLength - prefixBytes, right, rightKey, rightLength - prefixBytes);
        };
    }

    /** Runs a reducer or a combiner with Hadoop's own grouping and reuse of objects. The counter of keys may be null. */
    @SuppressWarnings({"unchecked", "rawtypes"}) // The classes come from the configuration.
    void reduce(
            Class<?> type,
            Pairs pairs,
            RawComparator grouping,
            Counter keysRead,
            Counter valuesRead,
            RecordWriter<Object, Object> output)
            throws IOException, InterruptedException {
        ReduceContextImpl context = new ReduceContextImpl(
                task.configuration,
                task.id,
                new Input(pairs),
                keysRead,
                valuesRead,
                output,
                task.committer(),
                task,
                grouping,
                task.configuration.getMapOutputKeyClass(),
                task.configuration.getMapOutputValueClass());
        task.instantiate(Reducer.class, type).run(new WrappedReducer().getReducerContext(context));
    }

    private final class Input implements RawKeyValueIterator {
        private final Pairs pairs;
        private final DataOutputBuffer restored = new DataOutputBuffer();
        private final BytesBuilder lastKey = new BytesBuilder();
        private final DataInputBuffer keyInput = new DataInputBuffer();
        private final DataInputBuffer valueInput = new DataInputBuffer();

        Input(Pairs pairs) {
            this.pairs = pairs;
        }

        @Override
        public boolean next() throws IOException {
            synchronized (task) {
                task.requireOpen();
                if (!pairs.next()) {
                    return false;
                }
            }
            Bytes next = pairs.key();
            if (restored.getLength() == 0 || !next.equals(lastKey)) {
                lastKey.clear().append(next);
                form.restore(next, prefixBytes, restored);
            }
            keyInput.reset(restored.getData(), restored.getLength());
            Bytes value = pairs.value();
            valueInput.reset(value.array(), value.offset(), value.length());
            return true;
        }

        @Override
        public DataInputBuffer getKey() {
            return keyInput;
        }

        @Override
        public DataInputBuffer getValue() {
            return valueInput;
        }

        @Override
        public Progress getProgress() {
            return new Progress();
        }

        @Override
        public void close() {}
    }
}
