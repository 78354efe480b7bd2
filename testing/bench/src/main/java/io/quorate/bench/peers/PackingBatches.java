package io.quorate.bench.peers;

import io.quorate.api.BatchMapper;
import io.quorate.api.Bytes;
import io.quorate.api.BytesBuilder;
import io.quorate.api.PairWidth;
import io.quorate.api.Partitioner;
import java.util.Iterator;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.Text;
import scala.Tuple2;

/** Gathers Spark's lines into batches for settlement's mapper, and packs its words straight into a {@link PackedPeer}'s blocks. */
final class PackingBatches implements Emitter {
    private static final int LINES = 128;

    private final Partitioner partitioner;
    private final BytesBuilder[] blocks;
    private final Emitter singlePairs;
    private final BytesBuilder payment = new BytesBuilder();

    PackingBatches(Partitioner partitioner, BytesBuilder[] blocks, Emitter singlePairs) {
        this.partitioner = partitioner;
        this.blocks = blocks;
        this.singlePairs = singlePairs;
    }

    void mapAll(BatchMapper mapper, Iterator<Tuple2<LongWritable, Text>> lines) throws Exception {
        BytesBuilder text = new BytesBuilder();
        int[] starts = new int[LINES + 1];
        while (lines.hasNext()) {
            text.clear();
            int count = 0;
            while (count < LINES && lines.hasNext()) {
                Text line = lines.next()._2();
                starts[++count] = text.append(line.getBytes(), 0, line.getLength())
                        .append('\n')
                        .length();
            }
            boolean[] left = new boolean[count];
            mapper.mapBatch(text, starts, count, left, this);
            for (int line = 0; line < count; line++) {
                if (left[line]) {
                    mapper.map(new Bytes().viewPart(text, starts[line], starts[line + 1] - 1), this);
                }
            }
        }
    }

    @Override
    public void emit(Bytes key, Bytes value) {
        singlePairs.emit(key, value);
    }

    @Override
    public void emitAll(PairWidth width, long[] words, int pairs) {
        for (int at = 0; at < pairs * width.words(); at += width.words()) {
            payment.clear()
                    .appendLong(words[at])
                    .appendLong(words[at + 1])
                    .appendLong(words[at + 2])
                    .appendLong(words[at + 3]);
            blocks[partitioner.partition(payment, blocks.length)]
                    .append(payment)
                    .appendLong(words[at + 4]);
        }
    }
}
