package io.quorate.bench.peers;

import io.quorate.api.BatchMapper;
import io.quorate.api.Bytes;
import io.quorate.api.BytesBuilder;
import io.quorate.api.Partitioner;
import io.quorate.api.Reducer;
import io.quorate.api.Values;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.Text;
import org.apache.spark.HashPartitioner;
import org.apache.spark.api.java.JavaPairRDD;
import org.apache.spark.api.java.JavaSparkContext;
import scala.Tuple2;

/**
 * The settlement job as a Spark expert would write it for speed. Spark shuffles one block of packed records for each
 * map and partition, so it never sees a single record. The price is that nothing can spill: a partition must fit in
 * memory, and a line that is sent millions of times is not combined.
 */
final class PackedPeer implements Peer {
    private static final int KEY_BYTES = 32;
    private static final int RECORD_BYTES = KEY_BYTES + Long.BYTES;
    /** A partition is grouped in this many buckets, by its keys' first byte, so that each bucket fits in the cache. */
    private static final int BUCKETS = 256;

    private static final int BATCH_LINES = 256;
    private static final int NONE = -1;

    private final JavaSparkContext spark;

    PackedPeer(Path scratch) {
        spark = RddPeer.start(scratch);
    }

    @Override
    public void run(PeerJob job, Path input, Path output) throws IOException {
        String folder = Files.createDirectories(output).toString();
        JavaPairRDD<Integer, byte[]> blocks = RddPeer.lines(spark, input)
                .mapPartitionsToPair(lines -> pack(job, lines))
                .partitionBy(new HashPartitioner(job.partitions()));
        if (job.bySet()) {
            blocks.foreachPartition(rest -> RddPeer.write(job, folder, emitter -> match(job, rest, emitter)));
        } else {
            RddPeer.net(
                    job,
                    folder,
                    blocks.mapPartitionsToPair(rest -> RddPeer.collect(emitter -> match(job, rest, emitter))));
        }
    }

    @Override
    public void tidy() throws InterruptedException {
        Sparks.tidy();
    }

    private static Iterator<Tuple2<Integer, byte[]>> pack(PeerJob job, Iterator<Tuple2<LongWritable, Text>> lines)
            throws Exception {
        Partitioner partitioner = job.plan().rounds().get(0).partitioner();
        BytesBuilder[] open = newBuilders(job.partitions());
        List<Tuple2<Integer, byte[]>> blocks = new ArrayList<>();
        Emitter emitter = (key, value) ->
                open[partitioner.partition(key, open.length)].append(key).append(value);
        BatchMapper mapper = (BatchMapper) job.plan().mapper().get();
        mapInBatches(mapper, lines, emitter);
        mapper.finish(emitter);
        for (int partition = 0; partition < open.length; partition++) {
            if (open[partition].length() > 0) {
                blocks.add(new Tuple2<>(partition, open[partition].toArray()));
            }
        }
        return blocks.iterator();
    }

    private static void mapInBatches(BatchMapper mapper, Iterator<Tuple2<LongWritable, Text>> lines, Emitter emitter)
            throws Exception {
        BytesBuilder batch = new BytesBuilder();
        int[] starts = new int[BATCH_LINES + 1];
        while (lines.hasNext()) {
            int count = 0;
            for (batch.clear(); count < BATCH_LINES && lines.hasNext(); count++) {
                Text text = lines.next()._2();
                starts[count + 1] = batch.append(text.getBytes(), 0, text.getLength())
                        .append((byte) '\n')
                        .length();
            }
            boolean[] left = new boolean[count];
            mapper.mapBatch(batch, starts, count, left, emitter);
            for (int line = 0; line < count; line++) {
                if (left[line]) {
                    mapper.map(new Bytes().viewPart(batch, starts[line], starts[line + 1] - 1), emitter);
                }
            }
        }
    }

    private static void match(PeerJob job, Iterator<Tuple2<Integer, byte[]>> blocks, Emitter emitter) throws Exception {
        Reducer reducer = job.plan().rounds().get(0).reducer().get();
        BytesBuilder[] buckets = newBuilders(BUCKETS);
        while (blocks.hasNext()) {
            byte[] block = blocks.next()._2();
            for (int at = 0; at < block.length; at += RECORD_BYTES) {
                buckets[block[at] & 0xFF].append(block, at, RECORD_BYTES);
            }
        }
        for (BytesBuilder bucket : buckets) {
            new Groups(bucket).reduceEach(reducer, emitter);
        }
        reducer.finish(emitter);
    }

    private static BytesBuilder[] newBuilders(int count) {
        BytesBuilder[] builders = new BytesBuilder[count];
        Arrays.setAll(builders, unused -> new BytesBuilder());
        return builders;
    }

    /** A hash table over one bucket's records, in which the records of a key form a linked list. */
    private static final class Groups implements Values {
        private final byte[] records;
        private final int[] heads;
        private final int[] next;
        private final Bytes value = new Bytes();
        private int cursor = NONE;

        Groups(Bytes bucket) {
            records = bucket.array();
            next = new int[bucket.length() / RECORD_BYTES];
            heads = new int[Integer.highestOneBit(next.length + 1) * 4];
            Arrays.fill(heads, NONE);
            for (int record = 0; record < next.length; record++) {
                int slot = (int) (bucket.longAt(record * RECORD_BYTES) >>> 24) & (heads.length - 1);
                while (heads[slot] != NONE && !haveSameKey(heads[slot], record)) {
                    slot = (slot + 1) & (heads.length - 1);
                }
                next[record] = heads[slot];
                heads[slot] = record;
            }
        }

        private boolean haveSameKey(int one, int other) {
            int from = one * RECORD_BYTES;
            int otherFrom = other * RECORD_BYTES;
            return Arrays.equals(records, from, from + KEY_BYTES, records, otherFrom, otherFrom + KEY_BYTES);
        }

        void reduceEach(Reducer reducer, Emitter emitter) throws Exception {
            Bytes key = new Bytes();
            for (int head : heads) {
                if (head != NONE) {
                    cursor = head;
                    reducer.reduce(key.view(records, head * RECORD_BYTES, KEY_BYTES), this, emitter);
                }
            }
        }

        @Override
        public boolean next() {
            if (cursor == NONE) {
                return false;
            }
            value.view(records, cursor * RECORD_BYTES + KEY_BYTES, Long.BYTES);
            cursor = next[cursor];
            return true;
        }

        @Override
        public Bytes value() {
            return value;
        }
    }
}
