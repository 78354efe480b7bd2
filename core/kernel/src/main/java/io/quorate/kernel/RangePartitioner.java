package io.quorate.kernel;

import io.quorate.api.Bytes;
import io.quorate.api.Partitioner;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Cuts the keys into ranges that hold equal shares of a sample. */
final class RangePartitioner implements Partitioner {
    /** The smallest key of each partition but the first. */
    private final byte[][] bounds;

    /** The first 63 bits of each bound, so that subtracting them cannot overflow. */
    private final long[] prefixes;

    RangePartitioner(List<byte[]> bounds) {
        this.bounds = bounds.toArray(byte[][]::new);
        this.prefixes = bounds.stream()
                .mapToLong(bound -> Records.prefix(bound, 0, bound.length) >>> 1)
                .toArray();
    }

    static RangePartitioner cutting(List<byte[]> sortedSample, int partitions) {
        return new RangePartitioner(IntStream.range(1, sortedSample.isEmpty() ? 1 : partitions)
                .mapToObj(partition -> sortedSample.get((int) ((long) partition * sortedSample.size() / partitions)))
                .toList());
    }

    List<byte[]> bounds() {
        return List.of(bounds);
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
