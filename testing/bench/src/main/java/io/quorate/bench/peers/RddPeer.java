package io.quorate.bench.peers;

import com.esotericsoftware.kryo.Kryo;
import com.esotericsoftware.kryo.KryoSerializable;
import com.esotericsoftware.kryo.io.Input;
import com.esotericsoftware.kryo.io.Output;
import com.google.common.collect.AbstractIterator;
import io.quorate.api.Bytes;
import io.quorate.api.BytesBuilder;
import io.quorate.api.Combiner;
import io.quorate.api.Format;
import io.quorate.api.Mapper;
import io.quorate.api.Reducer;
import io.quorate.bench.data.Workload;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.lib.input.TextInputFormat;
import org.apache.spark.Partitioner;
import org.apache.spark.TaskContext;
import org.apache.spark.api.java.JavaPairRDD;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.api.java.function.Function2;
import scala.Tuple2;

/** Spark's RDDs, of byte records under Kryo. Rounds group by hashing wherever the job needs no order. */
final class RddPeer implements Peer {
    private final JavaSparkContext spark;

    /** A reduce task's work, which emits its pairs. */
    interface Reduction {
        void emitTo(Emitter emitter) throws Exception;
    }

    RddPeer(Path scratch) {
        spark = start(scratch);
    }

    static JavaSparkContext start(Path scratch) {
        return new JavaSparkContext(Sparks.settings(scratch)
                .set("spark.kryo.referenceTracking", "false")
                .registerKryoClasses(new Class<?>[] {Key.class}));
    }

    static JavaPairRDD<LongWritable, Text> lines(JavaSparkContext spark, Path input) {
        Configuration reading = new Configuration(spark.hadoopConfiguration());
        reading.setLong("mapreduce.input.fileinputformat.split.minsize", 128 << 20);
        return spark.newAPIHadoopFile(input.toString(), TextInputFormat.class, LongWritable.class, Text.class, reading);
    }

    @Override
    public void run(PeerJob job, Path input, Path output) throws IOException {
        JavaPairRDD<Key, byte[]> pairs = lines(spark, input)
                .mapPartitionsToPair(lines -> new Mapped(job.plan().mapper().get(), lines));
        Partitions first = new Partitions(job, 0);
        String folder = Files.createDirectories(output).toString();
        Merge merge = new Merge(job);
        pairs = job.name().equals(Workload.SORT)
                ? pairs.repartitionAndSortWithinPartitions(first)
                : pairs.combineByKey(value -> value, merge, merge, first, job.combinesInMaps(), null);
        if (job.plan().rounds().size() == 1) {
            pairs.foreachPartition(rest -> write(job, folder, reduction(job, 0, rest, List::of)));
        } else {
            net(job, folder, pairs.mapPartitionsToPair(rest -> collect(reduction(job, 0, rest, List::of))));
        }
    }

    @Override
    public void tidy() throws InterruptedException {
        Sparks.tidy();
    }

    /** The second round of a settlement by payment, which adds up the partial totals of each set. */
    static void net(PeerJob job, String folder, JavaPairRDD<Key, byte[]> totals) {
        totals.groupByKey(new Partitions(job, 1))
                .foreachPartition(rest -> write(job, folder, reduction(job, 1, rest, values -> values)));
    }

    static Iterator<Tuple2<Key, byte[]>> collect(Reduction reduction) throws Exception {
        List<Tuple2<Key, byte[]>> pairs = new ArrayList<>();
        reduction.emitTo((key, value) -> pairs.add(pair(key, value)));
        return pairs.iterator();
    }

    static void write(PeerJob job, String folder, Reduction reduction) throws Exception {
        Path file = Path.of(folder, "part-%05d".formatted(TaskContext.getPartitionId()));
        Format format = job.plan().format();
        try (OutputStream part = new BufferedOutputStream(Files.newOutputStream(file), 128 << 10)) {
            reduction.emitTo((key, value) -> {
                try {
                    format.write(key, value, part);
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            });
        }
    }

    private interface ValuesOf<V> {
        Iterable<byte[]> in(V grouped);
    }

    private static <V> Reduction reduction(
            PeerJob job, int round, Iterator<Tuple2<Key, V>> rest, ValuesOf<V> valuesOf) {
        return emitter -> {
            Reducer reducer = job.plan().rounds().get(round).reducer().get();
            IteratedValues<byte[]> values = IteratedValues.ofArrays();
            Bytes key = new Bytes();
            while (rest.hasNext()) {
                Tuple2<Key, V> next = rest.next();
                reducer.reduce(next._1().in(key), values.of(valuesOf.in(next._2())), emitter);
            }
            reducer.finish(emitter);
        };
    }

    private static Tuple2<Key, byte[]> pair(Bytes key, Bytes value) {
        return new Tuple2<>(new Key(key), value.toArray());
    }

    /** An array with equality and order. */
    public static final class Key implements KryoSerializable, Comparable<Key> {
        private byte[] bytes;

        public Key() {}

        Key(Bytes key) {
            bytes = key.toArray();
        }

        Bytes in(Bytes view) {
            return view.view(bytes, 0, bytes.length);
        }

        @Override
        public void write(Kryo kryo, Output output) {
            output.writeVarInt(bytes.length, true);
            output.writeBytes(bytes);
        }

        @Override
        public void read(Kryo kryo, Input input) {
            bytes = input.readBytes(input.readVarInt(true));
        }

        @Override
        public int compareTo(Key other) {
            return Arrays.compareUnsigned(bytes, other.bytes);
        }

        @Override
        public boolean equals(Object object) {
            return object instanceof Key other && Arrays.equals(bytes, other.bytes);
        }

        @Override
        public int hashCode() {
            return Bytes.of(bytes).hashCode();
        }
    }

    /** Spark gives each task a copy of its own, as it does of {@link Merge}. */
    private static final class Partitions extends Partitioner {
        private final PeerJob job;
        private final int round;
        private final int count;
        private transient io.quorate.api.Partitioner partitioner;

        Partitions(PeerJob job, int round) {
            this.job = job;
            this.round = round;
            this.count = job.partitionsOf(round);
        }

        @Override
        public int numPartitions() {
            return count;
        }

        @Override
        public int getPartition(Object key) {
            if (partitioner == null) {
                partitioner = job.plan().rounds().get(round).partitioner();
            }
            return partitioner.partition(Bytes.of(((Key) key).bytes), count);
        }
    }

    private static final class Merge implements Function2<byte[], byte[], byte[]> {
        private final PeerJob job;
        private transient Combiner combiner;
        private transient IteratedValues<byte[]> values;
        private transient BytesBuilder combined;

        Merge(PeerJob job) {
            this.job = job;
        }

        @Override
        public byte[] call(byte[] first, byte[] second) throws Exception {
            if (combiner == null) {
                combiner = job.plan().rounds().get(0).combiner().orElseThrow().get();
                values = IteratedValues.ofArrays();
                combined = new BytesBuilder();
            }
            // The built-in jobs' combiners do not look at the key.
            combiner.combine(new Bytes(), values.of(List.of(first, second)), combined.clear());
            return combined.toArray();
        }
    }

    private static final class Mapped extends AbstractIterator<Tuple2<Key, byte[]>> {
        private final Mapper mapper;
        private final Iterator<Tuple2<LongWritable, Text>> lines;
        private final Queue<Tuple2<Key, byte[]>> emitted = new ArrayDeque<>();
        private final Emitter emitter = (key, value) -> emitted.add(pair(key, value));
        private final Bytes line = new Bytes();
        private boolean finished;

        Mapped(Mapper mapper, Iterator<Tuple2<LongWritable, Text>> lines) {
            this.mapper = mapper;
            this.lines = lines;
        }

        @Override
        protected Tuple2<Key, byte[]> computeNext() {
            try {
                while (emitted.isEmpty() && !finished) {
                    if (lines.hasNext()) {
                        Text text = lines.next()._2();
                        mapper.map(line.view(text.getBytes(), 0, text.getLength()), emitter);
                    } else {
                        mapper.finish(emitter);
                        finished = true;
                    }
                }
            } catch (Exception e) {
                throw new IllegalStateException(e);
            }
            return emitted.isEmpty() ? endOfData() : emitted.remove();
        }
    }
}
