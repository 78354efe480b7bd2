package io.quorate.kernel;

import io.quorate.api.Bytes;
import io.quorate.api.Partitioner;
import java.util.Arrays;
import java.util.List;

/** Cuts the keys into ranges that hold equal shares of a sample. */
final class RangePartitioner implements Partitioner {
    /** The smallest key of each partition but the first. */
    private final byte[][] bounds;

    /** The first 63 bits of each bound, so that subtracting them cannot overflow. */
    private final long[] prefixes;

    RangePartitioner(List<byte[]> sortedSample, int partitions) {
        bounds = new byte[sortedSample.isEmpty() ? 0 : partitions - 1][];
        prefixes = new long[bounds.length];
        for (int index = 0; index < bounds.length; index++) {
            bounds[index] = sortedSample.get((int) ((index + 1L) * sortedSample.size() / partitions));
            prefixes[index] = Records.prefix(bounds[index], 0, bounds[index].length) >>> 1;
        }
    }

    @Override
    public int partition(Bytes key, int partitions) {
        long prefix = Records.prefix(key.array(), key.offset(), key.length()) >>> 1;
        int below = countPrefixesBelow(prefix);
        return below < prefixes.length && prefixes[below] == prefix ? searchBounds(key, below) : below;
    }

    /** A binary search without branches, each of which would be mispredicted half of the time. */
    private int countPrefixesBelow(long prefix) {
        int low = 0;
        for (int left = prefixes.length; left > 0; left /= 2) {
            int step = (left + 1) / 2;
            low += step & (int) ((prefixes[low + step - 1] - prefix) >> 63);
        }
        return low;
    }

    private int searchBounds(Bytes key, int first) {
        int low = first;
        int high = bounds.length;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (compare(key, bounds[middle]) < 0) {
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
