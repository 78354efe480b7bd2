package io.quorate.kernel;

import io.quorate.api.Bytes;
import java.util.Arrays;
import java.util.List;

/**
 * The ranges of stripe keys that are a job's stripes. Every line of the input is looked up here, so a key's first
 * sixteen bytes and its length are compared without a branch, as three numbers whose differences cannot overflow:
 *
 * <pre>| bytes 0 to 6 | bytes 7 to 13 | bytes 14 and 15, then the length up to 17 |</pre>
 */
final class StripeRanges {
    private static final int SHORT_BYTES = 2 * Long.BYTES;
    private static final int NUMBERS = 3;

    /** The smallest key of each stripe but the first. Equal ones leave a stripe empty. */
    private final List<Bytes> bounds;

    private final long[] numbers;

    StripeRanges(List<byte[]> starts) {
        bounds = starts.stream().map(Bytes::of).toList();
        numbers = new long[NUMBERS * starts.size()];
        for (int index = 0; index < starts.size(); index++) {
            byte[] padded = Arrays.copyOf(starts.get(index), SHORT_BYTES);
            long high = Records.prefix(padded, 0, Long.BYTES);
            long low = Records.prefix(padded, Long.BYTES, Long.BYTES);
            numbers[NUMBERS * index] = high >>> 8;
            numbers[NUMBERS * index + 1] = middle(high, low);
            numbers[NUMBERS * index + 2] = end(low, starts.get(index).length);
        }
    }

    int count() {
        return bounds.size() + 1;
    }

    int stripeOf(Bytes key) {
        return search(key, 0, bounds.size());
    }

    boolean holds(int stripe, Bytes key) {
        return search(key, Math.max(0, stripe - 1), Math.min(bounds.size(), stripe + 1)) == stripe;
    }

    /** The key's stripe, or the nearest of those from {@code first} to {@code last}. */
    private int search(Bytes key, int first, int last) {
        int length = key.length();
        long high = Records.prefix(key.array(), key.offset(), length);
        long low =
                length > Long.BYTES ? Records.prefix(key.array(), key.offset() + Long.BYTES, length - Long.BYTES) : 0;
        long start = high >>> 8;
        long middle = middle(high, low);
        long end = end(low, length);
        int stripe = last;
        for (int index = NUMBERS * first; index < NUMBERS * last; index += NUMBERS) {
            long borrow = (middle - numbers[index + 1] + ((end - numbers[index + 2]) >> 63)) >> 63;
            stripe += (int) ((start - numbers[index] + borrow) >> 63);
        }
        // A long key has been taken for equal to the long bounds that start as it does.
        while (length > SHORT_BYTES
                && stripe > first
                && numbers[NUMBERS * (stripe - 1)] == start
                && key.compareTo(bounds.get(stripe - 1)) < 0) {
            stripe--;
        }
        return stripe;
    }

    private static long middle(long high, long low) {
        return (high & 0xFF) << 48 | low >>> 16;
    }

    private static long end(long low, int length) {
        return (low & 0xFFFF) << 8 | Math.min(length, SHORT_BYTES + 1);
    }
}
