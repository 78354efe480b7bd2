package io.quorate.jobs;

import io.quorate.api.Bytes;
import io.quorate.api.Partitioner;
import io.quorate.api.SampledPartitioner;
import java.util.List;

/**
 * Keeps a light netting set in one partition, and spreads a heavy one over as many as its share of a sample deserves.
 * Sets are hashed into buckets, and the buckets are laid end to end over the partitions, each as wide as its weight.
 */
final class HeavySets implements SampledPartitioner {
    private static final int BUCKET_BITS = 16;
    private static final int SET_OFFSET = 16;
    private static final long ODD_MULTIPLIER = 0x9E3779B97F4A7C15L;

    @Override
    public int partition(Bytes key, int partitions) {
        return HASH.partition(key, partitions);
    }

    @Override
    public Partitioner fit(List<Bytes> sample, int partitions) {
        int[] starts = new int[(1 << BUCKET_BITS) + 1];
        for (int index = 0; index < sample.size(); index++) {
            Bytes key = sample.get(index);
            // A line that was sent many times leaves each map as one record, so it weighs as one.
            if (key.length() > SET_OFFSET && (index == 0 || !key.equals(sample.get(index - 1)))) {
                starts[bucket(key) + 1]++;
            }
        }
        for (int bucket = 1; bucket < starts.length; bucket++) {
            starts[bucket] += starts[bucket - 1];
        }
        long partitionsPerKey = ((long) partitions << 32) / (starts[starts.length - 1] + 1);
        return (key, unused) -> {
            if (key.length() <= SET_OFFSET) {
                return 0;
            }
            int bucket = bucket(key);
            long fraction = (key.longAt(0) * ODD_MULTIPLIER) >>> 32;
            long place = starts[bucket] + ((fraction * (starts[bucket + 1] - starts[bucket])) >>> 32);
            return (int) ((place * partitionsPerKey) >>> 32);
        };
    }

    private static int bucket(Bytes key) {
        long product = key.longAt(SET_OFFSET) * ODD_MULTIPLIER + key.longAt(SET_OFFSET + Long.BYTES);
        return (int) (((product ^ product >>> 32) * ODD_MULTIPLIER) >>> (Long.SIZE - BUCKET_BITS));
    }
}
