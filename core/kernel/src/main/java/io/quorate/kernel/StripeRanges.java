package io.quorate.kernel;

import io.quorate.api.Bytes;
import java.util.Arrays;
import java.util.List;

/**
 * The ranges of stripe keys that are a job's stripes. Every pair of a map is looked up here, so a key's first
 * sixteen bytes and its length are compared without a branch, as three numbers whose differences cannot overflow:
 *
 * <pre>| bytes 0 to 6 | bytes 7 to 13 | bytes 14 and 15, then the length up to 17 |</pre>
 */
final class StripeRanges {
    private static final int SHORT_BYTES = 2 * Long.BYTES;

    /** The smallest key of a stripe. */
    private record Bound(long start, long middle, long end, Bytes key) {
        static final Bound ABOVE_ALL = new Bound(1L << 56, 0, 0, new Bytes());

        static Bound of(Bytes key) {
            return new Bound(high(key) >>> 8, middleOf(high(key), low(key)), endOf(low(key), key), key);
        }

        /** All ones if the key with these numbers is below the bound, and otherwise zero. */
        int isAbove(long keyStart, long keyMiddle, long keyEnd, Bytes other) {
            if (other.length() > SHORT_BYTES && keyStart == start) {
                return other.compareTo(key) >> 31;
            }
            return (int) isAbove(keyStart, keyMiddle, keyEnd);
        }

        long isAbove(long keyStart, long keyMiddle, long keyEnd) {
            return (keyStart - start + ((keyMiddle - middle + ((keyEnd - end) >> 63)) >> 63)) >> 63;
        }
    }

    private final int count;
    /** By stripe, and filled up to a power of two for the search. Equal ones leave a stripe empty. */
    private final Bound[] bounds;
    /** The first eight bytes of each bound, with the sign bit flipped so that they compare as signed numbers. */
    private final long[] heads;

    /** @param starts the smallest key of each stripe but the first */
    StripeRanges(List<byte[]> starts) {
        count = starts.size() + 1;
        bounds = new Bound[2 * Integer.highestOneBit(count)];
        Arrays.fill(bounds, Bound.ABOVE_ALL);
        heads = new long[count + 1];
        heads[count] = Long.MAX_VALUE;
        for (int stripe = 0; stripe < count; stripe++) {
            bounds[stripe] = Bound.of(stripe == 0 ? new Bytes() : Bytes.of(starts.get(stripe - 1)));
            heads[stripe] = high(bounds[stripe].key()) + Long.MIN_VALUE;
        }
    }

    int count() {
        return count;
    }

    int stripeOf(Bytes key) {
        long high = high(key);
        long low = low(key);
        long middle = middleOf(high, low);
        long end = endOf(low, key);
        int stripe = 0;
        for (int step = bounds.length >> 1; step > 0; step >>= 1) {
            stripe += step & ~bounds[stripe + step].isAbove(high >>> 8, middle, end, key);
        }
        return stripe;
    }

    /** Asked for every emitted pair. Most keys are told from both bounds by their first eight bytes. */
    boolean holds(int stripe, Bytes key) {
        long high = high(key);
        return (high + Long.MIN_VALUE > heads[stripe] && high + Long.MIN_VALUE < heads[stripe + 1])
                || isBetweenBounds(stripe, key, high);
    }

    private boolean isBetweenBounds(int stripe, Bytes key, long high) {
        long low = low(key);
        long middle = middleOf(high, low);
        long end = endOf(low, key);
        return bounds[stripe].isAbove(high >>> 8, middle, end, key)
                != bounds[stripe + 1].isAbove(high >>> 8, middle, end, key);
    }

    private static long high(Bytes key) {
        return key.length() >= SHORT_BYTES ? key.longAt(0) : Records.prefix(key.array(), key.offset(), key.length());
    }

    private static long low(Bytes key) {
        int rest = key.length() - Long.BYTES;
        if (rest >= Long.BYTES) {
            return key.longAt(Long.BYTES);
        }
        return rest > 0 ? Records.prefix(key.array(), key.offset() + Long.BYTES, rest) : 0;
    }

    private static long middleOf(long high, long low) {
        return (high & 0xFF) << 48 | low >>> 16;
    }

    private static long endOf(long low, Bytes key) {
        return (low & 0xFFFF) << 8 | Math.min(key.length(), SHORT_BYTES + 1);
    }

    /** Finds the stripes of many keys of one or two words, bound after bound, in a loop that the compiler vectorises. */
    final class BatchSearch {
        private long[] starts = {};
        private long[] middles = {};
        private long[] ends = {};
        private long[] stripes = {};

        /** The result lasts until the next call. */
        long[] stripesOf(long[] words, int first, int stride, int keys, int keyBytes) {
            if (stripes.length < keys) {
                starts = new long[keys];
                middles = new long[keys];
                ends = new long[keys];
                stripes = new long[keys];
            }
            for (int key = 0, at = first; key < keys; key++, at += stride) {
                long low = keyBytes > Long.BYTES ? words[at + 1] : 0;
                starts[key] = words[at] >>> 8;
                middles[key] = middleOf(words[at], low);
                ends[key] = (low & 0xFFFF) << 8 | keyBytes;
            }
            Arrays.fill(stripes, count - 1);
            for (int stripe = 1; stripe < count; stripe++) {
                lowerThoseBelow(bounds[stripe], keys);
            }
            return stripes;
        }

        private void lowerThoseBelow(Bound bound, int keys) {
            long start = bound.start();
            long middle = bound.middle();
            long end = bound.end();
            for (int key = 0; key < keys; key++) {
                // The borrows of a subtraction. AVX2 has no shift that would keep their sign.
                stripes[key] -=
                        (starts[key] - start - ((middles[key] - middle - ((ends[key] - end) >>> 63)) >>> 63)) >>> 63;
            }
        }
    }
}
