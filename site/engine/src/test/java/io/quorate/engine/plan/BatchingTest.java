package io.quorate.engine.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.protocol.wire.Specification;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BatchingTest {
    @Test
    void largeMapsScanAloneButReadSetAsideRecordsTogetherAtTheirHolder() {
        Batching batching = new Batching(Specification.newBuilder()
                .setSplitBytes(128 << 20)
                .setStripes(6)
                .addPartitions(22)
                .build());
        List<Integer> maps = IntStream.range(0, 400).boxed().toList();
        assertThat(batching.cut(maps, 8)).hasSameSizeAs(maps);

        List<List<Integer>> batches = batching.cutAtHolders(maps, 8, map -> "executor " + map % 2);
        assertThat(batches.get(0)).containsExactly(0, 2, 4, 6);
        assertThat(batches.get(batches.size() - 1)).containsExactly(399);
        assertThat(batches.stream().flatMap(List::stream).sorted()).isEqualTo(maps);
    }
}
