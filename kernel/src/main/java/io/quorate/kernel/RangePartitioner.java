package io.quorate.kernel;

import io.quorate.api.Bytes;
import io.quorate.api.Partitioner;
import java.util.Arrays;
import java.util.List;

/** Cuts the keys into ranges that hold equal shares of a sample. */
final class RangePartitioner implements Partitioner {
    /** The smallest key of each partition but the first. */
    private final byte[][] bounds;

    private final long[] prefixes;

    RangePartitioner(List<byte[]> sortedSample, int partitions) {
        bounds = new byte[sortedSample.isEmpty() ? 0 : partitions - 1][];
        prefixes = new long[bounds.length];
        for (int index = 0; index < bounds.length; index++) {
            bounds[index] = sortedSample.get((int) ((index + 1L) * sortedSample.size() / partitions));
            prefixes[index] = Records.prefix(bounds[index], 0, bounds[index].length);
        }
    }

    @Override
    public int partition(Bytes key, int partitions) {
        long prefix = Records.prefix(key.array(), key.offset(), key.length());
        int low = 0;
        int high = bounds.length;
        while (low < high) {
            int middle = (low + high) >>> 1;
            int order = prefix == prefixes[middle]
                    ? compare(key, bounds[middle])
                    : Long.compareUnsigned(prefix, prefixes[middle]);
            if (order < 0) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }

    private static int compare(Bytes key, byte[] bound) {
        return Arrays.compareUnsigned(key.array(), key.offset(), key.offset() + key.length(), bound, 0, bound.length);
    }
}
