package io.quorate.kernel;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.api.Bytes;
import io.quorate.api.BytesBuilder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StripeRangesTest {
    /** Mostly zeros, so that keys often differ only late, or only in their length. */
    private static byte[] draw(Random random) {
        byte[] key = new byte[random.nextInt(21)];
        for (int index = 0; index < key.length; index++) {
            key[index] = random.nextInt(12) > 0 ? 0 : new byte[] {1, 127, -128, -1}[random.nextInt(4)];
        }
        return key;
    }

    @Test
    void placesEveryKeyAsAPlainComparisonDoes() {
        Random random = new Random(1);
        for (int trial = 0; trial < 2000; trial++) {
            List<byte[]> starts = Stream.generate(() -> draw(random))
                    .limit(trial % 10)
                    .sorted(Arrays::compareUnsigned)
                    .toList();
            StripeRanges ranges = new StripeRanges(starts);
            for (byte[] key : Stream.concat(
                            starts.stream(), Stream.generate(() -> draw(random)).limit(50))
                    .toList()) {
                long expected = starts.stream()
                        .filter(start -> Arrays.compareUnsigned(start, key) <= 0)
                        .count();
                Bytes amidOthers = new Bytes()
                        .viewPart(new BytesBuilder().append(-1).append(key).appendLong(-1), 1, key.length + 1);
                assertThat(ranges.stripeOf(amidOthers)).isEqualTo(expected);
                assertThat(IntStream.range(0, ranges.count()).filter(stripe -> ranges.holds(stripe, Bytes.of(key))))
                        .containsExactly((int) expected);
            }
        }
    }

    /** In percent of 10,000 keys, of which one repeats. */
    private static int[] shares(int hotPercent, int hotFrom) {
        List<byte[]> sample = new ArrayList<>();
        for (int index = 0; index < 10_000; index++) {
            boolean hot = index >= 100 * hotFrom && index < 100 * (hotFrom + hotPercent);
            sample.add(
                    new BytesBuilder().appendLong(hot ? 100 * hotFrom : index).toArray());
        }
        StripeRanges ranges = new StripeRanges(StripeCuts.of(sample, 6));
        int[] keys = new int[6];
        sample.forEach(key -> keys[ranges.stripeOf(Bytes.of(key))]++);
        return Arrays.stream(keys).map(count -> (count + 50) / 100).toArray();
    }

    @ParameterizedTest
    @CsvSource({"30, 0, 15", "30, 28, 15", "30, 42, 15", "30, 70, 15", "20, 33, 17"})
    void givesAHotKeyAStripeToItselfAndSharesTheRestEvenly(int hotPercent, int hotFrom, int largestOther) {
        int[] shares = shares(hotPercent, hotFrom);
        Arrays.sort(shares);
        assertThat(shares[5]).isEqualTo(hotPercent);
        assertThat(shares[4]).isLessThanOrEqualTo(largestOther);
    }

    @Test
    void withoutAHotKeyAllStripesAreEqual() {
        assertThat(Arrays.stream(shares(0, 0))).allMatch(share -> share == 16 || share == 17);
    }
}
