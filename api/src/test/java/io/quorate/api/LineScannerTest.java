package io.quorate.api;

import static io.quorate.api.LineScanner.NUMBERS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LineScannerTest {
    private final LineScanner scanner = new LineScanner();

    @Test
    void readsTheLinesThatMatchEveryStep() {
        Bytes whole = Bytes.of("..25,EUR,a\n025,EUR,a\n12345,EUR,a\n7,EUR,a,\n9999,USD,");
        long[] numbers = new long[5 * NUMBERS];

        scanner.start(new Bytes().viewPart(whole, 2, whole.length()), new int[] {0, 9, 19, 31, 40, 50}, 5);
        scanner.read(Picture.of("####,AAA").number(10, 0, 1, 2, 3).number(36, 5, 6, 7), numbers);
        scanner.requireInRest((byte) ',', 1);

        assertThat(IntStream.range(0, 5).filter(scanner::matches)).containsExactly(0, 4);
        assertThat(numbers)
                .startsWith(25, Long.parseLong("EUR", 36), 0)
                .endsWith(9999, Long.parseLong("USD", 36), 0, 0, 0, 0, 0, 0);
    }

    @Test
    void refusesLinesOutsideTheText() {
        Bytes text = new Bytes().view(new byte[1000], 100, 10);
        for (int[] starts : new int[][] {{-1, 5}, {0, 12}, {5, 5}, {0, Integer.MIN_VALUE}, {0}}) {
            assertThatThrownBy(() -> scanner.start(text, starts, 1)).isInstanceOf(IndexOutOfBoundsException.class);
        }
    }

    @Test
    void saysWhatIsWrongWithAPicture() {
        assertThatThrownBy(() -> Picture.of("9".repeat(65))).hasMessageContaining("over 64");
        assertThatThrownBy(() -> Picture.of("#,#")).hasMessageContaining("several runs");
        assertThatThrownBy(() -> Picture.of("9€")).hasMessageContaining("ASCII");
        assertThatThrownBy(() -> Picture.of("9,").number(10, 1)).hasMessageContaining("at each place");
        assertThatThrownBy(() -> Picture.of("9").number(37, 0)).hasMessageContaining("radix");
        assertThatThrownBy(() -> Picture.of("9").number(10, new int[9])).hasMessageContaining("eight digits");
    }
}
