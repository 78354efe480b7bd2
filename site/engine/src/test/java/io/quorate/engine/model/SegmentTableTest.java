package io.quorate.engine.model;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.kernel.Digest;
import java.io.IOException;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class SegmentTableTest {
    @Test
    void anOutputMustHaveExactlyTheSegmentsThatWereDigested() throws IOException {
        Digest any = Digest.of(new byte[32], 0);
        SegmentTable table = new SegmentTable(new TreeMap<>(Map.of(1, any, 3, any)));

        table.requireAllIn(BitSet.valueOf(new long[] {0b1010}));
        for (long stored : new long[] {0, 0b0010, 0b0110, 0b1011}) {
            assertThatThrownBy(() -> table.requireAllIn(BitSet.valueOf(new long[] {stored})))
                    .isInstanceOf(IOException.class);
        }
    }
}
