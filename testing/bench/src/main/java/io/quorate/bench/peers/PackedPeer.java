package io.quorate.bench.peers;

import io.quorate.api.BatchMapper;
import io.quorate.api.BatchReducer;
import io.quorate.api.Bytes;
import io.quorate.api.PairWidth;
import io.quorate.api.simd.LoopChoice;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.spark.HashPartitioner;
import org.apache.spark.api.java.JavaPairRDD;
import org.apache.spark.api.java.JavaSparkContext;
import scala.Tuple2;

/**
 * The settlement job as a Spark expert would write it for speed. It reads the files itself, and Spark shuffles blocks of
 * packed records, so it never sees a single line or record. The price is that nothing can spill: a partition must fit in
 * memory, and a line that is sent millions of times is not combined.
 */
final class PackedPeer implements Peer {
    /** Two of the payment, of which the first is scrambled, and two of the netting set. */
    private static final int KEY_WORDS = 4;

    private static final int WORDS = KEY_WORDS + 1;
    private static final int BLOCK_WORDS = 1_024 * WORDS;

    /** A partition is grouped in this many buckets, by its keys' first byte, so that each bucket fits in the cache. */
    private static final int BUCKETS = 256;

    private static final int NONE = -1;

    /** Each core uses its buckets again, so that they seldom grow. */
    private static final ThreadLocal<Records[]> THREAD_BUCKETS = ThreadLocal.withInitial(() -> newRecords(BUCKETS));

    private final JavaSparkContext spark;

    PackedPeer(Path scratch) {
        spark = RddPeer.start(scratch);
        LoopChoice.choose();
    }

    @Override
    public void run(PeerJob job, Path input, Path output) throws IOException {
        String folder = Files.createDirectories(output).toString();
        List<TextSplit> splits = TextSplit.in(input);
        // Kryo cannot write records, so they travel in the closure.
        List<Integer> maps = IntStream.range(0, splits.size()).boxed().toList();
        JavaPairRDD<Integer, byte[]> blocks = spark.parallelize(maps, maps.size())
                .flatMapToPair(map -> new Packer(job).pack(splits.get(map)))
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

    private static void match(PeerJob job, Iterator<Tuple2<Integer, byte[]>> blocks, Emitter emitter) throws Exception {
        BatchReducer reducer =
                (BatchReducer) job.plan().rounds().get(0).reducer().get();
        Records[] buckets = THREAD_BUCKETS.get();
        for (Records bucket : buckets) {
            bucket.length = 0;
        }
        long[] words = new long[BLOCK_WORDS];
        while (blocks.hasNext()) {
            LongBuffer block = wordsOf(blocks.next()._2());
            block.get(words, 0, block.limit());
            for (int at = 0; at < block.limit(); at += WORDS) {
                buckets[(int) (words[at] >>> 56)].add(words, at);
            }
        }
        Records grouped = new Records();
        for (Records bucket : buckets) {
            if (bucket.length > 0) {
                bucket.groupInto(grouped);
                reducer.reduceBatch(grouped.words, grouped.length / WORDS, emitter);
            }
        }
        reducer.finish(emitter);
    }

    private static LongBuffer wordsOf(byte[] block) {
        return ByteBuffer.wrap(block).order(ByteOrder.nativeOrder()).asLongBuffer();
    }

    private static Records[] newRecords(int count) {
        Records[] all = new Records[count];
        Arrays.setAll(all, unused -> new Records());
        return all;
    }

    /** Deals one map's records into blocks. */
    private static final class Packer implements Emitter {
        private final PeerJob job;
        private final Records[] open;
        private final List<Tuple2<Integer, byte[]>> blocks = new ArrayList<>();

        Packer(PeerJob job) {
            this.job = job;
            this.open = newRecords(job.partitions());
        }

        Iterator<Tuple2<Integer, byte[]>> pack(TextSplit split) throws Exception {
            split.map((BatchMapper) job.plan().mapper().get(), this);
            for (int partition = 0; partition < open.length; partition++) {
                close(partition);
            }
            return blocks.iterator();
        }

        @Override
        public void emit(Bytes key, Bytes value) {
            add(new long[] {key.longAt(0), key.longAt(8), key.longAt(16), key.longAt(24), value.longAt(0)}, 0);
        }

        @Override
        public void emitAll(PairWidth width, long[] words, int pairs) {
            for (int at = 0; at < pairs * WORDS; at += WORDS) {
                add(words, at);
            }
        }

        private void add(long[] words, int at) {
            long hash = job.bySet() ? stir(stir(words[at + 2]) + words[at + 3]) : words[at];
            int partition = (int) (((stir(hash) >>> 32) * open.length) >>> 32);
            open[partition].add(words, at);
            if (open[partition].length == BLOCK_WORDS) {
                close(partition);
            }
        }

        private static long stir(long word) {
            return (word ^ word >>> 32) * 0x9E3779B97F4A7C15L;
        }

        private void close(int partition) {
            Records records = open[partition];
            byte[] block = new byte[records.length * Long.BYTES];
            wordsOf(block).put(records.words, 0, records.length);
            blocks.add(new Tuple2<>(partition, block));
            records.length = 0;
        }
    }

    private static final class Records {
        private long[] words = new long[BLOCK_WORDS];
        private int length;

        void add(long[] from, int at) {
            if (length == words.length) {
                words = Arrays.copyOf(words, 2 * length);
            }
            System.arraycopy(from, at, words, length, WORDS);
            length += WORDS;
        }

        /** Puts the records of each key side by side, which is all the order that matching needs. */
        void groupInto(Records grouped) {
            int[] next = new int[length / WORDS];
            int[] heads = new int[Integer.highestOneBit(next.length + 1) * 4];
            Arrays.fill(heads, NONE);
            for (int record = 0; record < next.length; record++) {
                int slot = (int) (words[record * WORDS] >>> 24) & (heads.length - 1);
                while (heads[slot] != NONE && !haveSameKey(heads[slot] * WORDS, record * WORDS)) {
                    slot = (slot + 1) & (heads.length - 1);
                }
                next[record] = heads[slot];
                heads[slot] = record;
            }
            int keys = 0;
            for (int head : heads) {
                // Without a branch, which would be mispredicted at every other slot.
                heads[keys] = head;
                keys += ~head >>> 31;
            }
            grouped.length = 0;
            for (int key = 0; key < keys; key++) {
                for (int record = heads[key]; record != NONE; record = next[record]) {
                    grouped.add(words, record * WORDS);
                }
            }
        }

        private boolean haveSameKey(int one, int other) {
            return Arrays.equals(words, one, one + KEY_WORDS, words, other, other + KEY_WORDS);
        }
    }
}
