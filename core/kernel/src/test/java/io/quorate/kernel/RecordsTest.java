package io.quorate.kernel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;

class RecordsTest {
    @Test
    void theFirstDifferenceDecidesWhichIsLessAsUnsignedBytes() {
        for (int length = Long.BYTES; length <= 50; length++) {
            for (int place = 0; place < length; place++) {
                for (int lesser : new int[] {0, 0x7F, 0xFE}) {
                    byte[] left = new byte[3 + length];
                    byte[] right = new byte[5 + length];
                    Arrays.fill(left, 3 + place, left.length, (byte) -1);
                    left[3 + place] = (byte) lesser;
                    right[5 + place] = (byte) (lesser + 1);
                    assertThat(Records.maskIfLess(left, 3, right, 5, length)).isEqualTo(-1);
                    assertThat(Records.maskIfLess(right, 5, left, 3, length)).isZero();
                    assertThat(Records.maskIfLess(left, 3, left, 3, length)).isZero();
                }
            }
        }
    }

    @Test
    void findsTheFirstDifferenceAtEveryPlaceAndLooksAtNoneBeyondTheLength() {
        for (int length = 0; length <= 42; length++) {
            for (int room : new int[] {0, 1, 7, 40}) {
                for (int place = 0; place <= length + room; place++) {
                    byte[] left = new byte[3 + length + room];
                    byte[] right = new byte[5 + length + room + 1];
                    right[5 + place] = (byte) (1 << (place % 8));
                    int expected = Math.min(place, length);
                    assertThat(Records.commonBytes(left, 3, right, 5, length)).isEqualTo(expected);
                    assertThat(Records.commonBytes(right, 5, left, 3, length)).isEqualTo(expected);
                }
            }
        }
    }
}
