package io.quorate.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UnitsTest {
    @Test
    void readsSizesTimesAndBandwidths() {
        assertThat(Stream.of("4096", "64M", "8GiB", "1.5k", "2mb").map(Units::bytes))
                .containsExactly(4096L, 64L << 20, 8L << 30, 1536L, 2L << 20);
        assertThat(Stream.of("80ms", "90s", "5m", "0", "2d").map(Units::millis))
                .containsExactly(80L, 90_000L, 300_000L, 0L, 172_800_000L);
        assertThat(Units.bitsPerSecond("200Mbit")).isEqualTo(200_000_000L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "0", "-1", "8i", "8 G", "9999999999T", "5s"})
    void aBadSizeIsQuotedBack(String text) {
        assertThatThrownBy(() -> Units.bytes(text))
                .isInstanceOf(Units.BadQuantity.class)
                .hasMessageStartingWith("'" + text + "' is");
    }

    @ParameterizedTest
    @ValueSource(strings = {"5", "5M", "0s", "soon"})
    void aTimeNeedsItsUnit(String text) {
        assertThatThrownBy(() -> Units.positiveMillis(text)).isInstanceOf(Units.BadQuantity.class);
    }

    @Test
    void describesSizesInTheUnitsThatItReads() {
        assertThat(Stream.of(0L, 1023L, 1536L, 8L << 30).map(Units::describeBytes))
                .containsExactly("0 B", "1023 B", "1.5 KiB", "8.0 GiB");
    }
}
